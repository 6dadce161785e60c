package io.holdfast.protocol;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A message of a {@link ResponseBlocks ResponseBlock}, and where its parts end. */
final class MessageParts {
    /** The padding lets the last part be accessed in whole words. */
    final UnsafeBuffer bytes = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH + Long.BYTES]);

    final int[] partEnds = new int[ResponseBlocks.MAX_PART_COUNT];
    int partCount;

    int getLength() {
        return getPartStart(partCount);
    }

    int getPartStart(int partIndex) {
        return partIndex == 0 ? 0 : partEnds[partIndex - 1];
    }

    int getPartLength(int partIndex) {
        return partIndex < partCount ? partEnds[partIndex] - getPartStart(partIndex) : 0;
    }

    /** Returns the 8 bytes at {@code offset} of a part, with zeros after its end. */
    long getWord(int partIndex, int offset) {
        int remainingLength = getPartLength(partIndex) - offset;
        return remainingLength <= 0
                ? 0
                : truncateWord(
                        bytes.getLong(getPartStart(partIndex) + offset, ByteOrder.LITTLE_ENDIAN), remainingLength);
    }

    void copyMessage(DirectBuffer message, MessageLayout layout) {
        partCount = layout.findPartEnds(message, partEnds);
        bytes.putBytes(0, message, 0, getLength());
    }

    /** Keeps the first {@code byteCount} bytes, which is at least 1. */
    static long truncateWord(long word, int byteCount) {
        return byteCount >= Long.BYTES ? word : word & ((1L << (byteCount * Byte.SIZE)) - 1);
    }
}
