package io.holdfast.admin;

import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommandResultEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ResultPageEncoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends replies to operators. A link that cannot take one is closed, so a reply is never lost silently. */
public final class OperatorReplies {
    private OperatorReplies() {}

    public static void sendResult(Link link, long commandId, CommandOutcome outcome) {
        sendResult(link, commandId, outcome, 0);
    }

    public static void sendResult(Link link, long commandId, CommandOutcome outcome, long affectedCount) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + CommandResultEncoder.BLOCK_LENGTH]);
        new CommandResultEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .commandId(commandId)
                .outcome(outcome)
                .affectedCount(affectedCount);
        sendReply(link, buffer, buffer.capacity());
    }

    /** Sends a last page whose items are {@code bytes}. */
    public static void sendBytes(Link link, long commandId, byte[] bytes) {
        sendPage(link, commandId, 0, new UnsafeBuffer(bytes), bytes.length);
    }

    /** Sends a last page with one item. */
    public static void sendItem(Link link, long commandId, byte[] item) {
        ExpandableArrayBuffer items = new ExpandableArrayBuffer();
        sendPage(link, commandId, 0, items, Messages.putItem(items, 0, new UnsafeBuffer(item), 0, item.length));
    }

    public static void sendPage(Link link, long commandId, long nextCursor, DirectBuffer items, int itemBytes) {
        ExpandableArrayBuffer page = new ExpandableArrayBuffer();
        int bodyLength = new ResultPageEncoder()
                .wrapAndApplyHeader(page, 0, new MessageHeaderEncoder())
                .commandId(commandId)
                .nextCursor(nextCursor)
                .putItems(items, 0, itemBytes)
                .encodedLength();
        sendReply(link, page, Messages.HEADER_LENGTH + bodyLength);
    }

    public static void sendReply(Link link, DirectBuffer buffer, int length) {
        if (!link.offer(buffer, 0, length)) {
            link.close("the send buffer is full");
        }
    }
}
