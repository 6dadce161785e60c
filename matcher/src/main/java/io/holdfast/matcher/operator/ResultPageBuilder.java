package io.holdfast.matcher.operator;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Collects the items of one ResultPage. */
final class ResultPageBuilder {
    static final int MAX_ITEM_BYTES = 60 * 1024;

    private final ExpandableArrayBuffer items = new ExpandableArrayBuffer();
    private final Link link;
    private final long commandId;
    private int itemBytes;

    ResultPageBuilder(Link link, long commandId) {
        this.link = link;
        this.commandId = commandId;
    }

    /** Adds the first {@code length} bytes of {@code item}, or returns false if the page is full. */
    boolean addItem(DirectBuffer item, int length) {
        if (itemBytes + Messages.LENGTH_PREFIX_SIZE + length > MAX_ITEM_BYTES) {
            return false;
        }
        itemBytes = Messages.putItem(items, itemBytes, item, 0, length);
        return true;
    }

    /** Sends the page. {@code nextCursor} is the first item not in it, and {@code endCursor} is one past the last item. */
    void sendPage(long nextCursor, long endCursor) {
        OperatorReplies.sendPage(link, commandId, nextCursor < endCursor ? nextCursor : 0, items, itemBytes);
    }
}
