package io.holdfast.engine.store;

import static io.holdfast.platform.DiskFile.BLOCK_SIZE;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A sliding view of a file that may be damaged: bytes that are absent or unreadable appear as zeros. It reads the device,
 * because the page cache would hide damage, and its read-ahead would delay the log's fsync. It blocks.
 */
final class FileWindow {
    private final Disk disk;
    private final ByteBuffer alignedBytes;
    private final UnsafeBuffer buffer;
    private String path = "";
    private long startOffset;
    private long endOffset;
    private long fileSize;
    private long unreadableBlockCount;
    private long badBlockCount;

    /** One read holds {@code size} bytes and the records that cross their ends. */
    FileWindow(Disk disk, int size) {
        this.disk = disk;
        this.alignedBytes =
                BufferUtil.allocateDirectAligned(BitUtil.align(size, BLOCK_SIZE) + 2 * BLOCK_SIZE, BLOCK_SIZE);
        this.buffer = new UnsafeBuffer(new byte[alignedBytes.capacity()]);
    }

    void selectFile(String newPath) {
        path = newPath;
        endOffset = 0;
        fileSize = 0;
    }

    UnsafeBuffer getBuffer() {
        return buffer;
    }

    /** Returns the size at the last read. */
    long getFileSize() {
        return fileSize;
    }

    /** Returns how many blocks have ever appeared as zeros because of an I/O error. */
    long getUnreadableBlockCount() {
        return unreadableBlockCount;
    }

    /** Leaves out the bad blocks, which failed repeatedly while a neighbor was readable. The other errors may be transient. */
    long getReadFailureCount() {
        return unreadableBlockCount - badBlockCount;
    }

    /** Tells whether {@link #readBytes} would return these bytes without reading the device. */
    boolean containsRange(long offset, int length) {
        return offset >= startOffset && offset + Math.max(length, RecordFormat.MAX_SIZE) <= endOffset;
    }

    /** Fills {@code target} from {@code offset} on, and returns its length. */
    int readBytes(ByteBuffer target, long offset) {
        int length = target.remaining();
        while (target.hasRemaining()) {
            int index = loadBytes(offset + length - target.remaining());
            target.put(buffer.byteArray(), index, Math.min(target.remaining(), buffer.capacity() - index));
        }
        return length;
    }

    /** Makes the buffer hold the size of a largest record from {@code offset} on, and returns its index there. */
    int loadBytes(long offset) {
        if (offset < startOffset || offset + RecordFormat.MAX_SIZE > endOffset) {
            startOffset = offset - offset % BLOCK_SIZE;
            endOffset = startOffset + buffer.capacity();
            buffer.setMemory(0, buffer.capacity(), (byte) 0);
            if (!tryRead(0, buffer.capacity())) {
                readEachBlock();
            }
        }
        return (int) (offset - startOffset);
    }

    private void readEachBlock() {
        IntArrayList failedIndexes = new IntArrayList();
        int readableIndex = -1;
        for (int index = 0; index < buffer.capacity(); index += BLOCK_SIZE) {
            if (!tryRead(index, BLOCK_SIZE)) {
                failedIndexes.addInt(index);
            } else if (startOffset + index < fileSize) {
                readableIndex = index;
            }
        }
        for (int index : failedIndexes) {
            if (!tryRead(index, BLOCK_SIZE)) {
                unreadableBlockCount++;
                badBlockCount += readableIndex >= 0 && tryRead(readableIndex, BLOCK_SIZE) ? 1 : 0;
            }
        }
    }

    private boolean tryRead(int index, int length) {
        try {
            if (disk.hasFile(path)) {
                readBlocks(index, length);
            }
            return true;
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    private void readBlocks(int index, int length) {
        try (DiskFile file = disk.openDirectFile(path)) {
            fileSize = file.getSize();
            int readLength = file.read(alignedBytes.clear().limit(length), startOffset + index);
            buffer.putBytes(index, alignedBytes, 0, readLength);
        }
    }
}
