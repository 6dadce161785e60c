package io.holdfast.consensus.raft;

/** Times how long this replica takes to apply what one peer has applied. Unlike a ratio of delays, it also ranks two members that both lag. */
final class ApplyLead {
    private long targetIndex;
    private long targetNs;
    private long lastDurationNs;
    private long leadNs;

    void updateIndexes(long ownIndex, long peerIndex, long nowNs) {
        // A peer that has restarted may be below its earlier index.
        if (ownIndex >= Math.min(targetIndex, peerIndex)) {
            lastDurationNs = ownIndex < peerIndex && targetIndex > 0 ? nowNs - targetNs : 0;
            targetIndex = ownIndex < peerIndex ? peerIndex : 0;
            targetNs = nowNs;
        }
        leadNs = Math.max(lastDurationNs, nowNs - targetNs);
    }

    /** Returns 0 unless the peer is ahead. */
    long getLeadNs() {
        return leadNs;
    }
}
