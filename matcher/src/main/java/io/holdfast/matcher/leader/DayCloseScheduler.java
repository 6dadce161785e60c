package io.holdfast.matcher.leader;

import io.holdfast.config.TradingDay;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.engine.DayCloser;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.sbe.CloseDayEncoder;
import io.holdfast.protocol.sbe.TickEncoder;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Proposes a close that is due, which an idle log and cluster version 2 need; {@link DayCloser} decides. It waits until the
 * log holds its schedule, so that a new schedule applies only to later closes.
 */
final class DayCloseScheduler implements LeaderTask {
    private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Holds at least one close, even across a change of the UTC offset. */
    private static final long LOOKBACK_NS = TimeUnit.DAYS.toNanos(3);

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
        DayCloser closer = engine.getVenue().getDayCloser();
        if (nowNs < nextCheckNs
                || closer.getScheduleFingerprint() != tradingDay.getFingerprint()
                || writer.isCommandInFlight()) {
            return;
        }
        nextCheckNs = nowNs + CHECK_INTERVAL_NS;
        if (dayStartNs != closer.getLastCloseTimeNs()) {
            dayStartNs = closer.getLastCloseTimeNs();
            dayEndNs = tradingDay.getNextCloseNs(dayStartNs);
        }
        long epochNs = agreedTimeNs.getAsLong();
        if (epochNs != ReplicatedLog.NO_TIME && closer.isLastCloseInFuture(epochNs)) {
            new TickEncoder().wrapAndApplyHeader(writer.buffer, 0, writer.header);
            writer.submitFixedCommand(TickEncoder.BLOCK_LENGTH);
        }
        if (epochNs < dayEndNs) {
            return;
        }
        closeDay.wrapAndApplyHeader(writer.buffer, 0, writer.header).scheduledTimeNs(findLatestCloseNs(epochNs));
        writer.submitFixedCommand(CloseDayEncoder.BLOCK_LENGTH);
    }

    private long findLatestCloseNs(long epochNs) {
        long closeNs = epochNs - LOOKBACK_NS;
        while (tradingDay.getNextCloseNs(closeNs) <= epochNs) {
            closeNs = tradingDay.getNextCloseNs(closeNs);
        }
        return closeNs;
    }
}
