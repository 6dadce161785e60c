package io.holdfast.matcher.leader;

import io.holdfast.config.TradingDay;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.engine.DayCloser;
import io.holdfast.engine.Engine;
import io.holdfast.engine.archive.ClosedDays;
import io.holdfast.platform.Clock;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.DefineVenueEncoder;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** This matcher's configured schedule of closes, in the form that the log holds. */
final class CloseSchedule {
    /** Puts the first anchor before the start of the current day. */
    private static final long ANCHOR_LOOKBACK_NS = TimeUnit.DAYS.toNanos(2);

    private final @Nullable TradingDay tradingDay;
    private final long fingerprint;
    private final Engine engine;
    private final LongSupplier agreedTimeNs;
    private final Clock clock;
    private final long processStartNs;
    private long dayStartNs = Long.MIN_VALUE;
    private long dayEndNs = DayCloser.NEVER;
    private long tradeEpochDay;

    CloseSchedule(@Nullable TradingDay tradingDay, Engine engine, LongSupplier agreedTimeNs, Clock clock) {
        this.clock = clock;
        this.processStartNs = clock.getNanoTime();
        this.tradingDay = tradingDay;
        this.fingerprint = tradingDay == null ? 0 : tradingDay.getFingerprint();
        this.engine = engine;
        this.agreedTimeNs = agreedTimeNs;
    }

    /** Also false once the log's anchors give another next close, as after a change of the time zone's rules. */
    boolean isInLog() {
        DayCloser closer = engine.getVenue().getDayCloser();
        if (tradingDay != null && dayStartNs != closer.getLastCloseTimeNs()) {
            dayStartNs = closer.getLastCloseTimeNs();
            dayEndNs = tradingDay.getNextCloseNs(dayStartNs);
            tradeEpochDay =
                    ClosedDays.toTradingDate(dayEndNs, tradingDay.timeZone()).toEpochDay();
        }
        return hasCommittedFingerprint()
                && closer.getNextCloseTimeNs() == dayEndNs
                && (tradingDay == null || !hasTradeDates() || closer.getTradeEpochDay(dayStartNs) == tradeEpochDay);
    }

    /**
     * Tells whether the log holds the settings of a matcher that started later, as in a rolling restart. A time in the
     * future is that of wrong clocks.
     */
    boolean isSuperseded() {
        long epochNs = agreedTimeNs.getAsLong();
        long committedNs = engine.getVenue().getDayCloser().getConfigTimeNs();
        return epochNs != ReplicatedLog.NO_TIME && committedNs > computeConfigTimeNs(epochNs) && committedNs <= epochNs;
    }

    /** Tells whether the log's schedule is this one, whatever its anchors. */
    boolean hasCommittedFingerprint() {
        return engine.getVenue().getDayCloser().getScheduleFingerprint() == fingerprint;
    }

    boolean isCommittedCloseDue() {
        long epochNs = agreedTimeNs.getAsLong();
        return epochNs != ReplicatedLog.NO_TIME
                && epochNs >= engine.getVenue().getDayCloser().getNextCloseTimeNs();
    }

    /** Returns false while there is no agreed time. */
    boolean tryEncodeSchedule(DefineVenueEncoder command) {
        long epochNs = agreedTimeNs.getAsLong();
        if (epochNs == ReplicatedLog.NO_TIME) {
            return false;
        }
        DayCloser closer = engine.getVenue().getDayCloser();
        long startNs = hasCommittedFingerprint() ? closer.getLastCloseTimeNs() : epochNs;
        int length = DefineVenueEncoder.closeAnchorsNsLength();
        long[] anchorsNs = tradingDay == null
                ? new long[length]
                : tradingDay.listCloseAnchorsNs(startNs - ANCHOR_LOOKBACK_NS, length);
        command.scheduleFingerprint(fingerprint)
                .configTimeNs(computeConfigTimeNs(epochNs))
                .closeDateShiftS(
                        tradingDay == null ? 0 : tradingDay.computeDateShiftS(tradingDay.getNextCloseNs(startNs)));
        for (int index = 0; index < length; index++) {
            command.closeAnchorsNs(index, anchorsNs[index]);
        }
        return true;
    }

    private boolean hasTradeDates() {
        return engine.getActiveVersion() >= ClusterVersion.V5;
    }

    private long computeConfigTimeNs(long epochNs) {
        return epochNs - (clock.getNanoTime() - processStartNs);
    }
}
