package io.holdfast.matcher.leader;

import io.holdfast.config.TradingDay;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.platform.Clock;
import io.holdfast.protocol.sbe.CloseDayEncoder;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the trading day on schedule. Any number of closes that were missed during downtime become one. It waits until
 * the log holds its schedule, so that a new schedule applies only to later closes.
 */
final class DayCloseScheduler implements LeaderTask {
    private static final Logger LOG = LoggerFactory.getLogger(DayCloseScheduler.class);
    private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Holds at least one close, even across a change of the UTC offset. */
    private static final long LOOKBACK_NS = TimeUnit.DAYS.toNanos(3);

    private final CloseDayEncoder closeDay = new CloseDayEncoder();
    private final TradingDay tradingDay;
    private final Clock clock;
    private final Engine engine;
    private final CommandWriter writer;
    private long nextCheckNs;
    private long dayStartNs;
    private long dayEndNs;

    DayCloseScheduler(TradingDay tradingDay, Clock clock, Engine engine, Proposer proposer) {
        this.tradingDay = tradingDay;
        this.clock = clock;
        this.engine = engine;
        writer = new CommandWriter(proposer);
        closeDay.wrapAndApplyHeader(writer.buffer, 0, writer.header);
        // This also loads the time zone's rules, before the node can lead.
        dayEndNs = tradingDay.getNextCloseNs(dayStartNs);
    }

    @Override
    public void restartTask(long nowNs) {
        nextCheckNs = nowNs + CHECK_INTERVAL_NS;
    }

    @Override
    public void pollTask(long nowNs) {
        if (nowNs < nextCheckNs
                || engine.getScheduleFingerprint() != tradingDay.getFingerprint()
                || writer.isCommandInFlight()) {
            return;
        }
        nextCheckNs = nowNs + CHECK_INTERVAL_NS;
        if (dayStartNs != engine.getLastDayCloseTimeNs()) {
            dayStartNs = engine.getLastDayCloseTimeNs();
            dayEndNs = tradingDay.getNextCloseNs(dayStartNs);
        }
        long epochNs = clock.getEpochNanos();
        if (epochNs < dayEndNs) {
            return;
        }
        long closeNs = findLatestCloseNs(epochNs);
        closeDay.scheduledTimeNs(closeNs);
        if (writer.submitFixedCommand(CloseDayEncoder.BLOCK_LENGTH)) {
            LOG.info("closing the trading day that ended at {}", Instant.EPOCH.plusNanos(closeNs));
        }
    }

    private long findLatestCloseNs(long epochNs) {
        long closeNs = epochNs - LOOKBACK_NS;
        while (tradingDay.getNextCloseNs(closeNs) <= epochNs) {
            closeNs = tradingDay.getNextCloseNs(closeNs);
        }
        return closeNs;
    }
}
