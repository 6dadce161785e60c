package io.holdfast.matcher.leader;

import io.holdfast.config.TradingDay;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.sbe.CloseDayEncoder;
import io.holdfast.protocol.sbe.TickEncoder;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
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

    /** Has a margin, because the log time may be seconds ahead of the agreed time. */
    private static final long MAX_CLOSE_LEAD_NS = 2 * Engine.MAX_DAY_CLOSE_LEAD_NS;

    private final CloseDayEncoder closeDay = new CloseDayEncoder();
    private final TradingDay tradingDay;
    private final LongSupplier agreedTimeNs;
    private final Engine engine;
    private final CommandWriter writer;
    private long nextCheckNs;
    private long dayStartNs;
    private long dayEndNs;

    DayCloseScheduler(TradingDay tradingDay, LongSupplier agreedTimeNs, Engine engine, Proposer proposer) {
        this.tradingDay = tradingDay;
        this.agreedTimeNs = agreedTimeNs;
        this.engine = engine;
        writer = new CommandWriter(proposer);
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
        long epochNs = agreedTimeNs.getAsLong();
        if (epochNs != ReplicatedLog.NO_TIME && dayStartNs - epochNs > MAX_CLOSE_LEAD_NS) {
            // A wrong clock dated the last close. Any entry moves it back to the present.
            new TickEncoder().wrapAndApplyHeader(writer.buffer, 0, writer.header);
            writer.submitFixedCommand(TickEncoder.BLOCK_LENGTH);
        }
        if (epochNs < dayEndNs) {
            return;
        }
        long closeNs = findLatestCloseNs(epochNs);
        closeDay.wrapAndApplyHeader(writer.buffer, 0, writer.header).scheduledTimeNs(closeNs);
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
