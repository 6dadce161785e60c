package io.holdfast.matcher.leader;

import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.sbe.IndicateAuctionsEncoder;
import java.util.concurrent.TimeUnit;

/** Has the indicative price of each auction published about once a second, a range of instruments at a time. */
final class IndicationProposer implements LeaderTask {
    private static final int INSTRUMENTS_PER_COMMAND = 256;
    private static final long PASS_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private final IndicateAuctionsEncoder command = new IndicateAuctionsEncoder();
    private final Engine engine;
    private final CommandWriter writer;
    private int nextIndex;
    private long nextProposalNs;

    IndicationProposer(Engine engine, Proposer proposer) {
        this.engine = engine;
        writer = new CommandWriter(proposer);
        command.wrapAndApplyHeader(writer.buffer, 0, writer.header).indexCount(INSTRUMENTS_PER_COMMAND);
    }

    @Override
    public void restartTask(long nowNs) {
        nextIndex = 1;
        nextProposalNs = nowNs;
    }

    @Override
    public void pollTask(long nowNs) {
        if (nowNs < nextProposalNs || !engine.getVenue().hasRunningAuctions() || writer.isCommandInFlight()) {
            return;
        }
        command.firstIndex(nextIndex);
        if (writer.submitFixedCommand(IndicateAuctionsEncoder.BLOCK_LENGTH)) {
            int highestIndex = engine.getVenue().getHighestInstrumentIndex();
            nextIndex = nextIndex + INSTRUMENTS_PER_COMMAND > highestIndex ? 1 : nextIndex + INSTRUMENTS_PER_COMMAND;
            nextProposalNs = nowNs + PASS_DURATION_NS / Math.ceilDiv(highestIndex, INSTRUMENTS_PER_COMMAND);
        }
    }
}
