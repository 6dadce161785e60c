package io.holdfast.engine.store;

import static io.holdfast.engine.store.CompressedSegment.CHECKSUM_SIZE;
import static io.holdfast.engine.store.CompressedSegment.INDEX_COPY_COUNT;
import static io.holdfast.platform.DiskFile.BLOCK_SIZE;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.ZstdFrames;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;

/** Writes one {@link CompressedSegment} at a time, with direct writes. It blocks, and an instance belongs to one worker. */
final class CompressedSegmentWriter {
    private static final int COMPRESSION_LEVEL = 1;

    private final Disk disk;
    private final StoreConfig config;
    private final int blockSize;
    private final int firstBlockOffset;
    private final byte[] storedBlock;
    private final CRC32C crc = new CRC32C();

    /** The disk blocks that hold the index, which are written last. */
    private final ByteBuffer head;

    private final ByteBuffer output;

    CompressedSegmentWriter(Disk disk, StoreConfig config) {
        this.disk = disk;
        this.config = config;
        blockSize = CompressedSegment.getBlockSize(config.segmentSize());
        firstBlockOffset = CompressedSegment.getEntryOffset(config.segmentSize(), INDEX_COPY_COUNT, 0);
        storedBlock = new byte[CompressedSegment.getMaxStoredSize(config.segmentSize())];
        head = BufferUtil.allocateDirectAligned(BitUtil.align(firstBlockOffset, BLOCK_SIZE), BLOCK_SIZE)
                .order(ByteOrder.LITTLE_ENDIAN);
        output = BufferUtil.allocateDirectAligned(config.writeSize(), BLOCK_SIZE);
    }

    /** Replaces the file at {@code path}. */
    Output startFile(String path, long segmentIndex) {
        disk.deleteFile(path);
        head.clear()
                .put(SegmentFormat.encodeCompressedHeader(segmentIndex, config.segmentSize()))
                .position(firstBlockOffset);
        output.clear();
        return new Output(disk.openDirectFile(path));
    }

    /** Writes a whole file that has {@code records}, and zeros between them. Returns its length, which is {@code minLength} at least. */
    long writeRecords(String path, long segmentIndex, RecordSet records, long minLength) {
        try (Output file = startFile(path, segmentIndex)) {
            long segmentStart = segmentIndex * config.segmentSize();
            for (long start = segmentStart; start < segmentStart + config.segmentSize(); start += config.writeSize()) {
                file.appendSlice(records.encodeBlocks(
                        new PositionRange(start, start + config.writeSize()), config.segmentSize()));
            }
            return file.finishFile(minLength);
        }
    }

    /** The file that is being written. */
    final class Output implements AutoCloseable {
        private final DiskFile file;
        private int blockCount;
        private int length = firstBlockOffset;
        private long outputOffset = head.capacity();

        private Output(DiskFile file) {
            this.file = file;
        }

        /** {@code slice} holds the segment's next bytes, as whole blocks. */
        void appendSlice(byte[] slice) {
            for (int offset = 0; offset < slice.length; offset += blockSize) {
                int storedSize = CHECKSUM_SIZE
                        + ZstdFrames.compressFrame(
                                storedBlock, CHECKSUM_SIZE, slice, offset, blockSize, COMPRESSION_LEVEL);
                ByteBuffer.wrap(storedBlock)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(CompressedSegment.computeChecksum(crc, storedBlock, storedSize, blockCount));
                putIndexEntry();
                appendBytes(storedBlock, storedSize);
                blockCount++;
            }
        }

        /** Fills the file with zeros up to {@code minLength}, syncs it, and returns its length. */
        long finishFile(long minLength) {
            putIndexEntry();
            int paddingLength = (int) Math.max(0, minLength - length);
            appendBytes(new byte[paddingLength], paddingLength);
            flushOutput();
            file.write(head.clear(), 0);
            file.truncate(length);
            file.sync();
            return length;
        }

        @Override
        public void close() {
            file.close();
        }

        private void putIndexEntry() {
            for (int copyIndex = 0; copyIndex < INDEX_COPY_COUNT; copyIndex++) {
                head.putInt(CompressedSegment.getEntryOffset(config.segmentSize(), copyIndex, blockCount), length);
            }
        }

        private void appendBytes(byte[] bytes, int byteCount) {
            for (int offset = 0; offset < byteCount; ) {
                ByteBuffer target = head.hasRemaining() ? head : output;
                int count = Math.min(byteCount - offset, target.remaining());
                target.put(bytes, offset, count);
                offset += count;
                if (!output.hasRemaining()) {
                    flushOutput();
                }
            }
            length += byteCount;
        }

        private void flushOutput() {
            int byteCount = BitUtil.align(output.position(), BLOCK_SIZE);
            if (byteCount > 0) {
                file.write(output.position(0).limit(byteCount), outputOffset);
            }
            outputOffset += byteCount;
            output.clear();
        }
    }
}
