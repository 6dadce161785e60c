package io.holdfast.engine.store;

/**
 * Sizes of the report store, in bytes.
 *
 * @param segmentSize a multiple of the chunk size; it determines record positions, so all replicas must agree on it
 * @param tailSize how much of the newest data stays in memory
 * @param maxUnwrittenSize the backlog at which applying waits for the disk
 * @param writeSize the unit of writes, verification and repair, a multiple of the sizes of a disk block and of a compressed block
 */
public record StoreConfig(int segmentSize, int tailSize, int maxUnwrittenSize, int writeSize) {
    public StoreConfig {
        if (writeSize % CompressedSegment.getBlockSize(segmentSize) != 0) {
            throw new IllegalArgumentException("writeSize=" + writeSize
                    + " is no multiple of the compressed block size for segmentSize=" + segmentSize);
        }
    }
}
