package io.holdfast.consensus.storage;

/**
 * The root of a replica's durable state: the snapshot, and where the log starts.
 *
 * @param logId a random number in every batch, so that neither a payload nor an earlier log can pass for one
 * @param baseIndex the entry before the log's first, which lies at or after {@code startPosition}
 * @param hardState valid unless the log holds a batch
 * @param transferId names the downloaded files of {@code snapshot} until they are moved into the state directory
 */
record Checkpoint(
        long logId,
        int segmentBytes,
        long startPosition,
        long baseIndex,
        long baseTerm,
        HardState hardState,
        Snapshot snapshot,
        long transferId) {
    /** Returns the checkpoint of a log without segments. The first start replaces it before it writes a batch. */
    static Checkpoint ofUnusedLog(boolean isReplacement) {
        return new Checkpoint(0, 0, 0, 0, 0, new HardState(0, HardState.NO_VOTE, isReplacement), Snapshot.EMPTY, 0);
    }

    boolean isUnused() {
        return segmentBytes == 0;
    }
}
