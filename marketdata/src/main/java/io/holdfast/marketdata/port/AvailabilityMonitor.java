package io.holdfast.marketdata.port;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Derives the {@link Availability} from the time up to which the feed is known to be complete. */
public final class AvailabilityMonitor {
    public static final long STALE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(750);

    /** Counted from when this loop notices the staleness, so that a learner that was paused gets time to catch up. */
    public static final long UNAVAILABLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private static final Logger LOG = LoggerFactory.getLogger(AvailabilityMonitor.class);

    private Availability availability = Availability.STALE;
    private long staleSinceNs;

    public AvailabilityMonitor(long nowNs) {
        staleSinceNs = nowNs;
    }

    public Availability getAvailability() {
        return availability;
    }

    /** Returns whether the availability has changed. */
    public boolean updateAvailability(long currentAsOfNs, long nowNs) {
        Availability previous = availability;
        if (currentAsOfNs > nowNs - STALE_TIMEOUT_NS) {
            availability = Availability.CURRENT;
        } else if (previous == Availability.CURRENT) {
            availability = Availability.STALE;
            staleSinceNs = nowNs;
        } else if (nowNs - staleSinceNs >= UNAVAILABLE_TIMEOUT_NS) {
            availability = Availability.UNAVAILABLE;
        }
        if (availability != previous) {
            LOG.info("market data is {}", availability);
        }
        return availability != previous;
    }
}
