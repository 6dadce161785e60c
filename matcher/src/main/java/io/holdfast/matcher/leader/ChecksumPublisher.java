package io.holdfast.matcher.leader;

import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.sbe.VerifyChecksumEncoder;
import java.util.concurrent.TimeUnit;

/** Publishes the leader's report checksum once in each leadership, and then every second in which it has changed. */
final class ChecksumPublisher implements LeaderTask {
    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final VerifyChecksumEncoder verifyChecksum = new VerifyChecksumEncoder();
    private final Engine engine;
    private final Proposer proposer;
    private final CommandWriter writer;
    private long nextCheckNs;
    private boolean hasPublished;
    private long publishedChecksum;

    ChecksumPublisher(Engine engine, Proposer proposer) {
        this.engine = engine;
        this.proposer = proposer;
        writer = new CommandWriter(proposer);
        verifyChecksum.wrapAndApplyHeader(writer.buffer, 0, writer.header);
    }

    @Override
    public void restartTask(long nowNs) {
        nextCheckNs = nowNs + INTERVAL_NS;
        hasPublished = false;
    }

    /** The command must start its entry, which is how {@code ChecksumGuard} recognises a checkpoint. */
    @Override
    public void pollTask(long nowNs) {
        if (nowNs < nextCheckNs || !proposer.isEmpty()) {
            return;
        }
        nextCheckNs = nowNs + INTERVAL_NS;
        long checksum = engine.getChecksum();
        if (!hasPublished || checksum != publishedChecksum) {
            publishedChecksum = checksum;
            verifyChecksum.logIndex(engine.getAppliedIndex()).checksum(checksum);
            hasPublished = writer.submitFixedCommand(VerifyChecksumEncoder.BLOCK_LENGTH);
        }
    }
}
