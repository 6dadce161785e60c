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
        long startPosition,
        long baseIndex,
        long baseTerm,
        HardState hardState,
        Snapshot snapshot,
        long transferId) {}
