package io.holdfast.matcher.replica;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Withholds a learner's state while its reports contradict the latest checksum in the log. It has no vote. If the leader was the one
 * that differed, the matchers stop it, and the next leader's checksum ends the dispute.
 */
public final class LearnerChecksumGuard {
    private static final Logger LOG = LoggerFactory.getLogger(LearnerChecksumGuard.class);
    /** In log time. It exceeds the time for which a leader outlives a checksum that the majority rejects. */
    private static final long MAX_DISPUTE_NS = TimeUnit.SECONDS.toNanos(10);

    private final Replica replica;
    private final Consumer<String> stopNode;
    private boolean isMismatchPending;
    private long disputeStartNs;

    public LearnerChecksumGuard(Replica replica, Consumer<String> stopNode) {
        this.replica = replica;
        this.stopNode = stopNode;
    }

    public void onChecksumMismatch(long logIndex, long expected, long actual) {
        LOG.error("the report checksum after entry {} is {}, but the leader had {}", logIndex, actual, expected);
        isMismatchPending = true;
    }

    public void onCheckpointApplied(long logIndex) {
        if (!replica.isDisputed()) {
            disputeStartNs = replica.getLastEntryTimeNs();
        } else if (isMismatchPending && replica.getLastEntryTimeNs() - disputeStartNs > MAX_DISPUTE_NS) {
            stopNode.accept("the report checksum at entry " + logIndex
                    + " differs from the matchers'; keep a copy of the data directory, and start on an empty one");
        }
        replica.setDisputed(isMismatchPending);
        isMismatchPending = false;
    }
}
