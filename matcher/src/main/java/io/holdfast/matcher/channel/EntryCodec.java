package io.holdfast.matcher.channel;

import com.github.luben.zstd.Zstd;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.platform.ZstdFrames;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The compressed form of a log entry, from cluster version 3: the int32 {@link #MARKER} in place of the first command's
 * length, and one Zstandard frame. A result is valid until the next call. See journal/decisions/outage-recovery.md.
 */
public final class EntryCodec {
    private static final int MARKER = -1;
    private static final int COMPRESSION_LEVEL = -1;

    private final ExpandableArrayBuffer input = new ExpandableArrayBuffer();
    private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
    private final UnsafeBuffer result = new UnsafeBuffer();

    public static boolean isCompressed(DirectBuffer buffer, int offset, int length) {
        return length > Integer.BYTES && buffer.getInt(offset) == MARKER;
    }

    /** Returns the compressed entry, or the entry itself if that is no longer. */
    public DirectBuffer compressEntry(DirectBuffer buffer, int offset, int length) {
        int maxFrameLength = (int) Zstd.compressBound(length);
        input.putBytes(0, buffer, offset, length);
        output.checkLimit(Integer.BYTES + maxFrameLength);
        output.putInt(0, MARKER);
        int frameLength = ZstdFrames.compressFrame(
                output.byteArray(), Integer.BYTES, input.byteArray(), 0, length, COMPRESSION_LEVEL);
        return Integer.BYTES + frameLength < length
                ? wrapResult(output, 0, Integer.BYTES + frameLength)
                : wrapResult(buffer, offset, length);
    }

    /** Returns the commands of an entry of either form. */
    public DirectBuffer expandEntry(DirectBuffer buffer, int offset, int length) {
        if (!isCompressed(buffer, offset, length)) {
            return wrapResult(buffer, offset, length);
        }
        int frameLength = length - Integer.BYTES;
        input.putBytes(0, buffer, offset + Integer.BYTES, frameLength);
        int maxLength = Math.clamp(
                Zstd.getFrameContentSize(input.byteArray(), 0, frameLength), 0, ReplicatedLog.MAX_ENTRY_LENGTH);
        output.checkLimit(maxLength);
        return wrapResult(
                output,
                0,
                ZstdFrames.decompressFrame(output.byteArray(), maxLength, input.byteArray(), 0, frameLength));
    }

    private DirectBuffer wrapResult(DirectBuffer buffer, int offset, int length) {
        result.wrap(buffer, length == 0 ? 0 : offset, length);
        return result;
    }
}
