package io.holdfast.matcher.budget;

import static io.holdfast.engine.HistoryQueries.MAX_EVICTION_LEVEL;

import io.holdfast.engine.Engine;
import io.holdfast.engine.HistoryQueries;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SetEvictionLevelEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Trades memory for the engine's time: a leader defers evictions while its engine is busy, until too many finished orders wait or a
 * storage budget fills. See journal/decisions/eviction-cost.md.
 */
final class EvictionController {
    // The level falls to 0 between these shares of the time in which the engine applies entries.
    private static final double MIN_APPLY_SHARE = 0.25;
    private static final double MAX_APPLY_SHARE = 0.45;

    // It rises again between these counts of finished orders, of about 200 bytes each, and these fractions of a budget.
    private static final double MIN_FINISHED_ORDER_COUNT = 7_000_000;
    private static final double MAX_FINISHED_ORDER_COUNT = 11_000_000;
    private static final double MIN_USED_FRACTION = 0.5;
    private static final double MAX_USED_FRACTION = 0.65;

    /** Of a new sample in the moving average. */
    private static final double SAMPLE_WEIGHT = 0.3;

    private final UnsafeBuffer buffer =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + SetEvictionLevelEncoder.BLOCK_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SetEvictionLevelEncoder command = new SetEvictionLevelEncoder();
    private final Engine engine;
    private final HistoryQueries history;
    private final Proposer proposer;
    private long entryNumber;
    private long sampleNs;
    private long sampleApplyTimeNs;
    private double applyShare;

    EvictionController(Engine engine, Proposer proposer, long nowNs) {
        this.engine = engine;
        this.history = engine.getHistory();
        this.proposer = proposer;
        sampleNs = nowNs;
    }

    static int computeLevel(double applyShare, long finishedOrderCount, double usedFraction) {
        double affordableShare = 1 - computeRamp(applyShare, MIN_APPLY_SHARE, MAX_APPLY_SHARE);
        double requiredShare = Math.max(
                computeRamp((double) finishedOrderCount, MIN_FINISHED_ORDER_COUNT, MAX_FINISHED_ORDER_COUNT),
                computeRamp(usedFraction, MIN_USED_FRACTION, MAX_USED_FRACTION));
        return (int) Math.round(MAX_EVICTION_LEVEL * Math.max(affordableShare, requiredShare));
    }

    /** A follower samples too, so that it knows the load when it is elected. */
    void sampleLoad(long nowNs) {
        if (nowNs > sampleNs) {
            double share = (double) (engine.getApplyTimeNs() - sampleApplyTimeNs) / (double) (nowNs - sampleNs);
            applyShare += SAMPLE_WEIGHT * (Math.min(1, share) - applyShare);
            sampleNs = nowNs;
            sampleApplyTimeNs = engine.getApplyTimeNs();
        }
    }

    /** Only a leader may call it. A command that does not fit follows at the next call. */
    void proposeLevel(double usedFraction) {
        if (!history.hasEvictionStarted() || !proposer.isSettled(entryNumber)) {
            return;
        }
        int level = computeLevel(applyShare, history.countFinishedOrders(), usedFraction);
        if (level != history.getEvictionLevel()
                && proposer.appendCommand(
                        buffer,
                        0,
                        command.wrapAndApplyHeader(buffer, 0, header)
                                .level(level)
                                .limit())) {
            entryNumber = proposer.getGatheredEntryNumber();
        }
    }

    /** Returns 0 up to {@code start}, and rises to 1 at {@code end}. */
    private static double computeRamp(double value, double start, double end) {
        return Math.clamp((value - start) / (end - start), 0, 1);
    }
}
