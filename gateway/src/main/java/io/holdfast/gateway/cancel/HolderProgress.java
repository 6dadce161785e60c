package io.holdfast.gateway.cancel;

import io.holdfast.cancel.CommitProgress;
import java.util.BitSet;

/** What one node's replies say about its held requests of one gateway. It can be done while later requests keep arriving. */
final class HolderProgress {
    private CommitProgress progress = CommitProgress.ALL_COMMITTED;
    private long progressNs;
    private long replyNs;

    /** Where the requests end that the node had at the query of {@link #targetQueryNs}. Negative if there is none. */
    private long targetPosition = CommitProgress.UNKNOWN_POSITION;

    private long targetQueryNs;
    private boolean hasBeenDone;
    private long doneQueryNs;

    void addReply(long queryNs, CommitProgress reply, long nowNs) {
        replyNs = nowNs;
        if (reply.position() != progress.position()) {
            progressNs = nowNs;
        }
        progress = reply;
        if (reply.isAllCommitted() || (targetPosition >= 0 && reply.position() >= targetPosition)) {
            hasBeenDone = true;
            doneQueryNs = reply.isAllCommitted() ? queryNs : targetQueryNs;
            clearTarget();
        }
        if (targetPosition < 0) {
            targetPosition = reply.endPosition();
            targetQueryNs = queryNs;
        }
    }

    /** Called for each new link, because the positions of a restarted node start again. */
    void clearTarget() {
        targetPosition = CommitProgress.UNKNOWN_POSITION;
    }

    /** Tells whether every request that the node had at {@code sinceNs} is committed. */
    boolean isDoneSince(long sinceNs) {
        return hasBeenDone && doneQueryNs - sinceNs >= 0;
    }

    boolean hasUncommittedRequests() {
        return !progress.isAllCommitted();
    }

    BitSet getDeferredSessionIds() {
        return progress.deferredSessionIds();
    }

    long getProgressNs() {
        return progressNs;
    }

    long getReplyNs() {
        return replyNs;
    }
}
