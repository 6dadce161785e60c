package io.holdfast.engine.snapshot;

import com.github.luben.zstd.ZstdCompressCtx;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Some blocks of entries on their way to the disk. One thread uses it at a time. */
final class BlockBatch {
    /** See journal/decisions/snapshot-compression.md. */
    private static final int COMPRESSION_LEVEL = -1;

    /** How much a block's payload must stay below its capacity, because a frame can be longer than its content. */
    private static final int FRAME_OVERHEAD_BYTES = 64 + Integer.BYTES;

    final List<SnapshotBlock> blocks = new ArrayList<>();
    boolean isLast;
    boolean isReady;

    static int getFrameOverhead(int blockSize) {
        return FRAME_OVERHEAD_BYTES + blockSize / 256;
    }

    /** Replaces each block's payload by its frame: an int32 length and one Zstandard frame. */
    void compressBlocks(int blockSize) {
        try (Arena arena = Arena.ofConfined();
                ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL)) {
            ByteBuffer entries = arena.allocate(blockSize).asByteBuffer();
            ByteBuffer frame = arena.allocate(blockSize).asByteBuffer().order(ByteOrder.LITTLE_ENDIAN);
            for (SnapshotBlock block : blocks) {
                entries.clear().put(block.getAddedPayload()).flip();
                frame.putInt(0, compressor.compress(frame.clear().position(Integer.BYTES), entries));
                block.clear();
                block.addBytes(frame.flip());
                if (frame.hasRemaining()) {
                    throw new IllegalStateException(
                            "a frame of " + frame.limit() + " bytes exceeds blockSize " + blockSize);
                }
            }
        }
    }
}
