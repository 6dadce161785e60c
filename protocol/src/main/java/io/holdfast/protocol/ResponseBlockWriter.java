package io.holdfast.protocol;

import static io.holdfast.protocol.ResponseBlocks.FLAGGED_WORD_COUNT;
import static io.holdfast.protocol.ResponseBlocks.MESSAGES_OFFSET;
import static io.holdfast.protocol.ResponseBlocks.NEW_LENGTH_FLAG;
import static io.holdfast.protocol.ResponseBlocks.SHORT_LENGTH_BITS;

import io.holdfast.protocol.sbe.BusinessRejectDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.ResponseBlockEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Collects PendingNotices and BusinessRejects in the format of {@link ResponseBlocks}. */
public final class ResponseBlockWriter {
    private static final MessageLayout[] LAYOUTS_BY_KIND = {
        new MessageLayout(BusinessRejectDecoder.class), new MessageLayout(PendingNoticeDecoder.class)
    };

    /** Has room for the message that exceeds the block. */
    private final UnsafeBuffer block = new UnsafeBuffer(new byte[3 * Messages.MAX_REQUEST_LENGTH]);

    private final MessageParts[] previousByKind = {new MessageParts(), new MessageParts()};
    private MessageParts current = new MessageParts();
    private int lastKind;
    private int length = MESSAGES_OFFSET;
    private int messageCount;

    public ResponseBlockWriter() {
        new ResponseBlockEncoder().wrapAndApplyHeader(block, 0, new MessageHeaderEncoder());
    }

    public int getMessageCount() {
        return messageCount;
    }

    /** Adds the message at the start of {@code message}. Returns false if it does not fit; the first one always does. */
    public boolean tryAddMessage(DirectBuffer message) {
        if (messageCount == ResponseBlocks.MAX_MESSAGE_COUNT || length > ResponseBlocks.MAX_LENGTH) {
            return false;
        }
        int kind = Messages.getTemplateId(message, 0) == PendingNoticeDecoder.TEMPLATE_ID ? 1 : 0;
        MessageParts previous = previousByKind[kind];
        current.copyMessage(message, LAYOUTS_BY_KIND[kind]);
        int endOffset = encodeMessage(kind, previous);
        if (endOffset > ResponseBlocks.MAX_LENGTH && messageCount > 0) {
            return false;
        }
        previousByKind[kind] = current;
        current = previous;
        lastKind = kind;
        length = endOffset;
        block.putByte(ResponseBlocks.COUNT_OFFSET, (byte) ++messageCount);
        block.putChar(MESSAGES_OFFSET - ResponseBlockEncoder.messagesHeaderLength(), (char) (length - MESSAGES_OFFSET));
        return true;
    }

    /** Returns the buffer that starts with the block, or with the message itself if there is only one. */
    public DirectBuffer getBody() {
        return messageCount == 1 ? previousByKind[lastKind].bytes : block;
    }

    public int getBodyLength() {
        return messageCount == 1 ? previousByKind[lastKind].getLength() : length;
    }

    public void clearBlock() {
        length = MESSAGES_OFFSET;
        messageCount = 0;
        for (MessageParts previous : previousByKind) {
            previous.partCount = 0;
        }
    }

    /** Returns the offset after the message. */
    private int encodeMessage(int kind, MessageParts previous) {
        int offset = length + 2;
        int changedParts = 0;
        for (int partIndex = 0; partIndex < current.partCount; partIndex++) {
            int endOffset = encodePart(partIndex, previous, offset);
            changedParts |= endOffset == offset ? 0 : 1 << partIndex;
            offset = endOffset;
        }
        block.putByte(length, (byte) (current.partCount * ResponseBlocks.KIND_COUNT + kind));
        block.putByte(length + 1, (byte) changedParts);
        return offset;
    }

    /** Returns the offset after the part, or {@code startOffset} if it equals that of {@code previous}. */
    private int encodePart(int partIndex, MessageParts previous, int startOffset) {
        int partLength = current.getPartLength(partIndex);
        int flags = partLength == previous.getPartLength(partIndex) ? 0 : NEW_LENGTH_FLAG;
        int offset = flags == 0 ? startOffset + 1 : encodeLength(partLength, startOffset + 1);
        boolean isChanged = flags != 0;
        for (int wordIndex = 0; wordIndex * Long.BYTES < partLength; wordIndex++) {
            int wordOffset = wordIndex * Long.BYTES;
            long word = current.getWord(partIndex, wordOffset);
            long difference =
                    MessageParts.truncateWord(word ^ previous.getWord(partIndex, wordOffset), partLength - wordOffset);
            isChanged |= difference != 0;
            if (wordIndex >= FLAGGED_WORD_COUNT) {
                offset = encodeWord(word, difference, offset);
            } else if (difference != 0) {
                flags |= 1 << wordIndex;
                offset = encodeWord(word, difference, offset);
            }
        }
        block.putByte(startOffset, (byte) flags);
        return isChanged ? offset : startOffset;
    }

    private int encodeLength(int partLength, int offset) {
        boolean isShort = partLength >> SHORT_LENGTH_BITS == 0;
        block.putByte(offset, (byte) (isShort ? partLength : partLength | 1 << SHORT_LENGTH_BITS));
        block.putByte(offset + 1, (byte) (partLength >> SHORT_LENGTH_BITS));
        return offset + (isShort ? 1 : 2);
    }

    private int encodeWord(long word, long difference, int maskOffset) {
        int offset = maskOffset + 1;
        int changedBytes = 0;
        for (long remaining = difference; remaining != 0; ) {
            int byteIndex = Long.numberOfTrailingZeros(remaining) / Byte.SIZE;
            changedBytes |= 1 << byteIndex;
            block.putByte(offset++, (byte) (word >>> (byteIndex * Byte.SIZE)));
            remaining &= ~(0xFFL << (byteIndex * Byte.SIZE));
        }
        block.putByte(maskOffset, (byte) changedBytes);
        return offset;
    }
}
