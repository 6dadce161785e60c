package io.holdfast.engine.snapshot;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Compresses blocks of entries into a stream of frames, each an int32 length and one Zstandard frame. A frame may span
 * blocks but not parity groups, so each group loads by itself. A length of 0 ends the image. It belongs to one worker.
 */
final class FrameWriter {
    /** See journal/snapshot-compression.md. */
    private static final int COMPRESSION_LEVEL = 1;

    private final BlockWriter writer;
    private final SnapshotBlock outputBlock;
    private final ByteBuffer entries;
    private final ByteBuffer frame;

    FrameWriter(BlockWriter writer, int blockSize) {
        this.writer = writer;
        outputBlock = SnapshotBlock.allocateBlock(blockSize);
        entries = ByteBuffer.allocateDirect(blockSize);
        frame = ByteBuffer.allocateDirect(Integer.BYTES + (int) Zstd.compressBound(blockSize))
                .order(ByteOrder.LITTLE_ENDIAN);
    }

    void writeFrames(List<SnapshotBlock> blocks, boolean isLast) {
        try (ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL)) {
            for (SnapshotBlock block : blocks) {
                ByteBuffer payload = block.getAddedPayload();
                ByteBuffer source = payload.isDirect()
                        ? payload
                        : entries.clear().put(payload).flip();
                int length = compressor.compress(frame.clear().position(Integer.BYTES), source);
                appendFrame(frame.putInt(0, length).flip());
            }
        }
        if (isLast) {
            appendFrame(frame.clear().putInt(0).flip());
            writer.writeBlock(outputBlock, true);
        }
    }

    private void appendFrame(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            if (bytes.remaining() <= outputBlock.getFreeSize() + writer.getGroupCapacityAfterNextBlock()) {
                outputBlock.addBytes(bytes);
            }
            if (bytes.hasRemaining()) {
                writer.writeBlock(outputBlock, false);
                outputBlock.clear();
            }
        }
    }
}
