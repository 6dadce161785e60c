package io.holdfast.protocol;

import io.holdfast.protocol.sbe.ResponseBlockDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The format of a ResponseBlock. Each message is stored as its difference from the block's previous message of the same kind,
 * so it is rebuilt byte for byte, and without the schema. A message has <em>parts</em>: its header, its fixed fields, and each
 * data field with its length.
 *
 * <table>
 *   <caption>One message</caption>
 *   <tr><td>uint8<td>Twice the number of parts, plus 1 for a PendingNotice
 *   <tr><td>uint8<td>One bit for each part that differs. Each such part follows:
 *   <tr><td>uint8<td>One bit for each of its first 7 words of 8 bytes that differs. Bit 7 says that its length differs.
 *   <tr><td>0 to 2 bytes<td>That length. Bit 7 of the first byte says that a second one has the higher bits.
 *   <tr><td>for each such or later word<td>One bit for each byte that differs, and then those bytes. The previous part is padded with zeros.
 * </table>
 */
public final class ResponseBlocks {
    public static final int MAX_MESSAGE_COUNT = 128;
    /** A length that a locator holds exactly, and that leaves room for the fields of a LateRun. */
    public static final int MAX_LENGTH = 1416;

    static final int COUNT_OFFSET = Messages.HEADER_LENGTH + ResponseBlockDecoder.messageCountEncodingOffset();
    static final int MESSAGES_OFFSET =
            Messages.HEADER_LENGTH + ResponseBlockDecoder.BLOCK_LENGTH + ResponseBlockDecoder.messagesHeaderLength();
    static final int KIND_COUNT = 2;
    static final int MAX_PART_COUNT = Byte.SIZE;
    static final int SHORT_LENGTH_BITS = 7;
    static final int FLAGGED_WORD_COUNT = 7;
    static final int NEW_LENGTH_FLAG = 1 << FLAGGED_WORD_COUNT;

    private ResponseBlocks() {}

    public static boolean isBlock(DirectBuffer buffer, int offset, int length) {
        return length >= MESSAGES_OFFSET && Messages.getTemplateId(buffer, offset) == ResponseBlockDecoder.TEMPLATE_ID;
    }

    /** Returns how many MsgSeqNums a local message with this body takes. */
    public static int countMessages(DirectBuffer buffer, int offset, int length) {
        return isBlock(buffer, offset, length)
                ? Math.clamp(Byte.toUnsignedInt(buffer.getByte(offset + COUNT_OFFSET)), 1, MAX_MESSAGE_COUNT)
                : 1;
    }

    /** Returns a copy of each message in {@code body}, which is a block or a single message. */
    public static List<DirectBuffer> splitMessages(DirectBuffer body) {
        ResponseBlockReader reader = new ResponseBlockReader();
        reader.wrapBody(body, 0, body.capacity());
        List<DirectBuffer> messages = new ArrayList<>();
        for (int index = 0; index < reader.getMessageCount(); index++) {
            DirectBuffer message = reader.readMessage(index);
            if (message == null) {
                throw new IllegalArgumentException("message " + index + " of a ResponseBlock is malformed");
            }
            byte[] bytes = new byte[message.capacity()];
            message.getBytes(0, bytes);
            messages.add(new UnsafeBuffer(bytes));
        }
        return messages;
    }
}
