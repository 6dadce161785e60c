package io.holdfast.protocol;

import static io.holdfast.protocol.ResponseBlocks.FLAGGED_WORD_COUNT;
import static io.holdfast.protocol.ResponseBlocks.KIND_COUNT;
import static io.holdfast.protocol.ResponseBlocks.NEW_LENGTH_FLAG;
import static io.holdfast.protocol.ResponseBlocks.SHORT_LENGTH_BITS;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Rebuilds the messages of a block in the format of {@link ResponseBlocks}. It reads nothing outside a malformed one. */
public final class ResponseBlockReader {
    private final UnsafeBuffer body = new UnsafeBuffer();
    private final UnsafeBuffer message = new UnsafeBuffer();
    private final MessageParts[] previousByKind = {new MessageParts(), new MessageParts()};
    private MessageParts current = new MessageParts();
    private int offset;
    private int readCount;
    private boolean isMalformed;

    /** Takes a ResponseBlock or any single message. */
    public void wrapBody(DirectBuffer buffer, int bodyOffset, int length) {
        body.wrap(buffer, bodyOffset, length);
        offset = ResponseBlocks.MESSAGES_OFFSET;
        readCount = 0;
        isMalformed = false;
        for (MessageParts previous : previousByKind) {
            previous.partCount = 0;
        }
    }

    public int getMessageCount() {
        return ResponseBlocks.countMessages(body, 0, body.capacity());
    }

    /** Returns null if the block is malformed. The result is valid until the next call, whose {@code index} must be higher. */
    public @Nullable DirectBuffer readMessage(int index) {
        if (!ResponseBlocks.isBlock(body, 0, body.capacity())) {
            return body;
        }
        for (; readCount <= index && !isMalformed; readCount++) {
            decodeMessage();
        }
        return isMalformed ? null : message;
    }

    private void decodeMessage() {
        int partCountAndKind = readByte();
        int changedParts = readByte();
        int kind = partCountAndKind % KIND_COUNT;
        MessageParts previous = previousByKind[kind];
        current.partCount = partCountAndKind / KIND_COUNT;
        isMalformed |= current.partCount > ResponseBlocks.MAX_PART_COUNT;
        for (int partIndex = 0; partIndex < current.partCount && !isMalformed; partIndex++) {
            decodePart(partIndex, previous, (changedParts >> partIndex & 1) != 0);
        }
        isMalformed = isMalformed || current.getLength() < Messages.HEADER_LENGTH;
        if (!isMalformed) {
            message.wrap(current.bytes, 0, current.getLength());
            previousByKind[kind] = current;
            current = previous;
        }
    }

    private void decodePart(int partIndex, MessageParts previous, boolean isChanged) {
        int flags = isChanged ? readByte() : 0;
        int partLength = (flags & NEW_LENGTH_FLAG) != 0 ? readLength() : previous.getPartLength(partIndex);
        int partStart = current.getPartStart(partIndex);
        current.partEnds[partIndex] = partStart + partLength;
        isMalformed |= partStart + partLength > Messages.MAX_REQUEST_LENGTH;
        for (int wordOffset = 0; wordOffset < partLength && !isMalformed; wordOffset += Long.BYTES) {
            long word = previous.getWord(partIndex, wordOffset);
            int wordIndex = wordOffset / Long.BYTES;
            boolean hasMask = wordIndex < FLAGGED_WORD_COUNT ? (flags >> wordIndex & 1) != 0 : isChanged;
            for (int changedBytes = hasMask ? readByte() : 0; changedBytes != 0; changedBytes &= changedBytes - 1) {
                int shift = Integer.numberOfTrailingZeros(changedBytes) * Byte.SIZE;
                word = (word & ~(0xFFL << shift)) | (long) readByte() << shift;
            }
            current.bytes.putLong(partStart + wordOffset, word, ByteOrder.LITTLE_ENDIAN);
        }
    }

    private int readLength() {
        int firstByte = readByte();
        return firstByte >> SHORT_LENGTH_BITS == 0
                ? firstByte
                : (firstByte ^ (1 << SHORT_LENGTH_BITS)) | readByte() << SHORT_LENGTH_BITS;
    }

    private int readByte() {
        isMalformed |= offset >= body.capacity();
        return isMalformed ? 0 : Byte.toUnsignedInt(body.getByte(offset++));
    }
}
