package io.holdfast.matcher.leader;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.TradingCalendar.AuctionWindow;
import io.holdfast.protocol.sbe.EndScheduledAuctionEncoder;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Ends a scheduled auction at a random time. Nobody can know that time in advance, because it enters the log only when it has come. */
final class RandomEndProposer implements LeaderTask {
    private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final EndScheduledAuctionEncoder command = new EndScheduledAuctionEncoder();
    private final RandomGenerator random;
    private final LongSupplier agreedTimeNs;
    private final Engine engine;
    private final CommandWriter writer;
    private long nextCheckNs;

    /** The scheduled end of the auction for which {@link #drawnEndNs} was drawn. */
    private long scheduledEndNs;

    private long drawnEndNs;

    RandomEndProposer(RandomGenerator random, LongSupplier agreedTimeNs, Engine engine, Proposer proposer) {
        this.random = random;
        this.agreedTimeNs = agreedTimeNs;
        this.engine = engine;
        writer = new CommandWriter(proposer);
        command.wrapAndApplyHeader(writer.buffer, 0, writer.header);
    }

    @Override
    public void restartTask(long nowNs) {
        nextCheckNs = nowNs;
        scheduledEndNs = 0;
    }

    @Override
    public void pollTask(long nowNs) {
        if (nowNs < nextCheckNs || writer.isCommandInFlight()) {
            return;
        }
        nextCheckNs = nowNs + CHECK_INTERVAL_NS;
        AuctionWindow auction = engine.getVenue().findAuctionAwaitingEnd();
        long epochNs = auction == null ? ReplicatedLog.NO_TIME : agreedTimeNs.getAsLong();
        if (auction == null || epochNs == ReplicatedLog.NO_TIME || epochNs >= auction.endNs()) {
            return;
        }
        if (auction.endNs() != scheduledEndNs) {
            // A new leader draws from the time that is left, so its election does not end the auction.
            scheduledEndNs = auction.endNs();
            drawnEndNs = random.nextLong(Math.max(epochNs, auction.earliestEndNs()), scheduledEndNs);
        }
        if (epochNs >= drawnEndNs) {
            command.scheduledEndNs(scheduledEndNs);
            writer.submitFixedCommand(EndScheduledAuctionEncoder.BLOCK_LENGTH);
        }
    }
}
