package io.holdfast.loadgen.report;

import io.holdfast.loadgen.history.Outcome;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Accumulates the impact of one fault. Times count from the start of the timed phase. Any thread may add to it. */
final class FaultWindow {
    private final String name;
    private final long startNs;
    private final long endNs;
    private final AtomicLong worstWaitUs = new AtomicLong();
    private final Map<Outcome, LongAdder> inFlightCounts = new EnumMap<>(Outcome.class);

    FaultWindow(String name, long startNs, long endNs) {
        this.name = name;
        this.startNs = startNs;
        this.endNs = endNs;
        for (Outcome outcome : Outcome.values()) {
            inFlightCounts.put(outcome, new LongAdder());
        }
    }

    long getStartNs() {
        return startNs;
    }

    long getEndNs() {
        return endNs;
    }

    void addWait(long waitUs) {
        if (waitUs > worstWaitUs.get()) {
            worstWaitUs.accumulateAndGet(waitUs, Math::max);
        }
    }

    void addInFlightRequest(Outcome outcome) {
        getCounter(outcome).increment();
    }

    FaultImpact toImpact() {
        return new FaultImpact(
                name,
                startNs / 1_000_000,
                worstWaitUs.get(),
                inFlightCounts.values().stream().mapToLong(LongAdder::sum).sum(),
                getCounter(Outcome.ACCEPTED).sum(),
                getCounter(Outcome.REJECTED).sum(),
                getCounter(Outcome.BUSINESS_REJECTED).sum(),
                getCounter(Outcome.UNANSWERED).sum());
    }

    private LongAdder getCounter(Outcome outcome) {
        return Objects.requireNonNull(inFlightCounts.get(outcome));
    }
}
