package io.holdfast.engine.snapshot;

/**
 * The layout of the images, and the limits of their writer.
 *
 * @param blockSize the size of each write: a multiple of the disk block size that divides the chunk size
 * @param maxBacklogSize bytes of copied and unwritten pages at which applying waits; pacing stops at half of it
 */
public record SnapshotConfig(int blockSize, long bytesPerSecond, long maxBacklogSize, StateLayout layout) {
    public SnapshotConfig(int blockSize, long bytesPerSecond, long maxBacklogSize) {
        this(blockSize, bytesPerSecond, maxBacklogSize, StateLayout.CURRENT);
    }
}
