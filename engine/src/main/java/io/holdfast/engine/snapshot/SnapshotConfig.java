package io.holdfast.engine.snapshot;

/**
 * Limits of the snapshot writer.
 *
 * @param blockSize the size of each write: a multiple of the disk block size that divides the chunk size
 * @param maxBacklogSize bytes of copied and unwritten pages at which applying waits; pacing stops at half of it
 */
public record SnapshotConfig(int blockSize, long bytesPerSecond, long maxBacklogSize) {}
