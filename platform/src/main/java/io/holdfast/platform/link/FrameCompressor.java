package io.holdfast.platform.link;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.holdfast.platform.ZstdFrames;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Converts between whole {@link Frames} and the Zstandard data of a block. Blocks are independent, so the links of an event
 * loop share one instance. Each result is in {@link #getOutput} until the next call. See journal/decisions/link-compression.md.
 */
final class FrameCompressor {
    private static final int COMPRESSION_LEVEL = 1;

    private final ExpandableArrayBuffer input = new ExpandableArrayBuffer();
    private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();

    DirectBuffer getOutput() {
        return output;
    }

    /** Replaces the last {@code length} bytes of {@code queue}, which are whole frames, by a block if that is shorter. */
    void compressTail(SendQueue queue, int length) {
        int maxLength = (int) Zstd.compressBound(length);
        queue.copyTail(length, input);
        output.checkLimit(maxLength);
        int dataLength =
                ZstdFrames.compressFrame(output.byteArray(), 0, input.byteArray(), 0, length, COMPRESSION_LEVEL);
        if (Frames.PREFIX_LENGTH + dataLength < length && dataLength <= Frames.MAX_BLOCK_DATA_LENGTH) {
            queue.removeTail(length);
            queue.appendInt(Frames.encodePrefix(Frames.BLOCK_BASE + dataLength));
            queue.appendBytes(output, 0, dataLength);
        }
    }

    /** Returns the length of the block's frames, or {@link Frames#DAMAGED}. */
    int expandBlock(byte[] data, int offset, int length) {
        try {
            int maxLength = Math.clamp(Zstd.getFrameContentSize(data, offset, length), 0, Frames.MAX_EXPANDED_LENGTH);
            output.checkLimit(maxLength);
            return ZstdFrames.decompressFrame(output.byteArray(), maxLength, data, offset, length);
        } catch (ZstdException e) {
            return Frames.DAMAGED;
        }
    }
}
