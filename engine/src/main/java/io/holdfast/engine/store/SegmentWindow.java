package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Like a {@link FileWindow}, but shows a {@link CompressedSegment} as the segment that it replaces. It blocks. */
final class SegmentWindow {
    private final int segmentSize;
    private final FileWindow plainBytes;
    private final FileWindowPair indexBytes;
    private final FileWindowPair blockBytes;
    private final CompressedSegment compressed;
    private final UnsafeBuffer content;
    private boolean isCompressed;
    private long contentOffset;
    private long contentEndOffset;

    SegmentWindow(Disk disk, StoreConfig config) {
        segmentSize = config.segmentSize();
        plainBytes = new FileWindow(disk, config.writeSize());
        indexBytes = new FileWindowPair(disk, 0);
        blockBytes = new FileWindowPair(disk, config.writeSize());
        compressed = new CompressedSegment(segmentSize);
        content = new UnsafeBuffer(new byte[CompressedSegment.getBlockSize(segmentSize) + RecordFormat.MAX_SIZE]);
    }

    void selectFile(String path, boolean isFileCompressed) {
        isCompressed = isFileCompressed;
        plainBytes.selectFile(path);
        indexBytes.selectFile(path);
        blockBytes.selectFile(path);
        compressed.selectFile(indexBytes::readBytes, blockBytes::readBytes);
        contentEndOffset = 0;
    }

    /** Lets the header of a file that was selected as compressed say otherwise. */
    void detectFormat(String finalPath) {
        isCompressed = isCompressed && SegmentFormat.hasCompressedContent(finalPath, readHeader());
    }

    /** Checks the header and the blocks of a part of a compressed file. */
    boolean areBlocksIntact(long segmentIndex, long offset, long endOffset) {
        return (offset > 0 || readHeader().equals(SegmentFormat.encodeCompressedHeader(segmentIndex, segmentSize)))
                && compressed.areBlocksIntact(offset, endOffset);
    }

    boolean isCompressed() {
        return isCompressed;
    }

    UnsafeBuffer getBuffer() {
        return isCompressed ? content : plainBytes.getBuffer();
    }

    /** Returns the size of the file itself at the last read. */
    long getFileSize() {
        return isCompressed ? indexBytes.getFileSize() : plainBytes.getFileSize();
    }

    long getReadFailureCount() {
        return plainBytes.getReadFailureCount() + indexBytes.getReadFailureCount() + blockBytes.getReadFailureCount();
    }

    /** See {@link FileWindow#loadBytes}. */
    int loadBytes(long offset) {
        if (!isCompressed) {
            return plainBytes.loadBytes(offset);
        }
        if (offset < contentOffset || offset + RecordFormat.MAX_SIZE > contentEndOffset) {
            // The window ends with a block, so that the next one starts in the block that is still decompressed.
            int blockSize = CompressedSegment.getBlockSize(segmentSize);
            contentOffset = offset;
            contentEndOffset = Math.ceilDiv(offset + RecordFormat.MAX_SIZE, blockSize) * blockSize;
            compressed.readContent(ByteBuffer.wrap(content.byteArray(), 0, (int) (contentEndOffset - offset)), offset);
        }
        return (int) (offset - contentOffset);
    }

    /** Fills {@code target} from an uncompressed file. */
    void readPlainBytes(byte[] target, long offset) {
        plainBytes.readBytes(ByteBuffer.wrap(target), offset);
    }

    private ByteBuffer readHeader() {
        ByteBuffer header = ByteBuffer.allocate(SegmentFormat.HEADER_SIZE);
        indexBytes.readBytes(header, 0);
        return header.flip();
    }
}
