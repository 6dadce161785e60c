package io.holdfast.consensus.storage;

import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;

/** The sizes that the log's buffers and files derive from. */
public record StorageLimits(int maxEntryLength, int cacheBytes, int segmentBytes) {
    /** A longer background read or write would delay the log's fsync in the disk's queue. */
    private static final int MAX_BACKGROUND_IO_BYTES = 128 * 1024;

    private static final int MIN_DIRECT_CACHE_BYTES = 1 << 20;

    public StorageLimits {
        if (!BitUtil.isPowerOfTwo(cacheBytes) || maxEntryLength <= 0 || cacheBytes / 16 < maxEntryLength) {
            throw new IllegalArgumentException("cacheBytes " + cacheBytes
                    + " must be a power of two and at least 16 times maxEntryLength " + maxEntryLength);
        }
        if (segmentBytes <= 0 || segmentBytes % (4 * DiskFile.BLOCK_SIZE) != 0) {
            throw new IllegalArgumentException("segmentBytes " + segmentBytes + " must be a multiple of 16384");
        }
    }

    /** Returns the longest write of the log, header and padding included. */
    int getMaxBatchBytes() {
        return alignToBlock(2 * maxEntryLength + DiskFile.BLOCK_SIZE);
    }

    /** Returns the most bytes of entries that a peer supplies at a time: the longest entry. */
    public int getMaxRepairBytes() {
        return Entries.HEADER_LENGTH + maxEntryLength;
    }

    /** Returns the size of one background read or write, a multiple of the block size. */
    public int getChunkBytes() {
        return Math.min(MAX_BACKGROUND_IO_BYTES, segmentBytes / 4);
    }

    /** Returns the size of one write of blank space. A disk's cost is mostly per write; see journal/measurements/matcher-rate.md. */
    int getBlankChunkBytes() {
        return Math.min(4 * MAX_BACKGROUND_IO_BYTES, segmentBytes / 4);
    }

    /** Returns a buffer that suits direct I/O. A small configuration uses the heap, which is cheaper to release. */
    public ByteBuffer allocateBuffer(int capacity) {
        return cacheBytes < MIN_DIRECT_CACHE_BYTES
                ? ByteBuffer.allocate(capacity)
                : BufferUtil.allocateDirectAligned(capacity, DiskFile.BLOCK_SIZE);
    }

    public static int alignToBlock(int length) {
        return BitUtil.align(length, DiskFile.BLOCK_SIZE);
    }
}
