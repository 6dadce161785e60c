package io.holdfast.matcher.leader;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.platform.Environment;
import io.holdfast.protocol.AuctionTimes;
import io.holdfast.protocol.sbe.UncrossAuctionsEncoder;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Proposes the uncross of the auctions whose end has come. After an outage it waits for the overdue cancels, as orders do. */
final class UncrossProposer implements LeaderTask {
    /** Bounds the entries while the log time is behind the agreed time. */
    private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Environment environment;
    private final LongSupplier agreedTimeNs;
    private final BooleanSupplier admitsOrders;
    private final Engine engine;

    /** While one entry is applied, the next commits. */
    private final CommandWriter[] writers = new CommandWriter[2];

    private int writerIndex;
    private long nextProposalNs;

    UncrossProposer(
            Environment environment,
            LongSupplier agreedTimeNs,
            BooleanSupplier admitsOrders,
            Engine engine,
            Proposer proposer) {
        this.environment = environment;
        this.agreedTimeNs = agreedTimeNs;
        this.admitsOrders = admitsOrders;
        this.engine = engine;
        for (int index = 0; index < writers.length; index++) {
            writers[index] = new CommandWriter(proposer);
            new UncrossAuctionsEncoder().wrapAndApplyHeader(writers[index].buffer, 0, writers[index].header);
        }
    }

    @Override
    public void restartTask(long nowNs) {
        nextProposalNs = nowNs;
    }

    @Override
    public void pollTask(long nowNs) {
        long endTimeNs = engine.getVenue().getNextAuctionEndNs();
        CommandWriter writer = writers[writerIndex];
        if (endTimeNs == AuctionTimes.NEVER || writer.isCommandInFlight() || !admitsOrders.getAsBoolean()) {
            return;
        }
        long epochNs = agreedTimeNs.getAsLong();
        if (endTimeNs != AuctionTimes.IMMEDIATELY && (epochNs == ReplicatedLog.NO_TIME || epochNs < endTimeNs)) {
            return;
        }
        if (nowNs < nextProposalNs) {
            environment.requestWakeUp(nextProposalNs);
        } else if (writer.submitFixedCommand(UncrossAuctionsEncoder.BLOCK_LENGTH)) {
            nextProposalNs = nowNs + MIN_INTERVAL_NS;
            writerIndex = (writerIndex + 1) % writers.length;
        }
    }
}
