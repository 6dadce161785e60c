package io.holdfast.consensus.storage;

/**
 * The root of a replica's durable state: the snapshot, and where the log starts.
 *
 * @param logId a random number in every batch, so that neither a payload nor an earlier log can pass for one
 * @param baseIndex the entry before the first one at {@code startPosition}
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
    /** What {@link LogDirectory#format} writes. The first start replaces it before it writes a batch. */
    static final Checkpoint UNUSED =
            new Checkpoint(0, 0, 0, 0, 0, new HardState(0, HardState.NO_VOTE, false), Snapshot.EMPTY, 0);
}
