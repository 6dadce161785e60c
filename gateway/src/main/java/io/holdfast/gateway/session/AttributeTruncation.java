package io.holdfast.gateway.session;

import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import org.agrona.MutableDirectBuffer;

/** Keeps the report of a cancel within the storage that the budgets reserve for it, which covers only its order's fields. */
final class AttributeTruncation {
    private static final int MAX_KEPT_LENGTH = 32;

    /** A separator, and the entry which records that fields were omitted. */
    private static final byte[] TRUNCATED_ATTRIBUTES = {
        AttributeFormat.SEPARATOR_TAG, 0, 0, AttributeFormat.TRUNCATION_TAG, 0, 0
    };

    private AttributeTruncation() {}

    /** Omits the attributes of the OrderRequest at {@code offset} unless they are short, and returns its new length. */
    static int truncateAttributes(MutableDirectBuffer buffer, int offset) {
        OrderRequestDecoder request =
                new OrderRequestDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        request.skipClOrdId();
        request.skipOrigClOrdId();
        request.skipSymbol();
        request.skipAccount();
        if (request.attributesLength() > MAX_KEPT_LENGTH) {
            OrderRequestEncoder editor = new OrderRequestEncoder().wrap(buffer, offset + Messages.HEADER_LENGTH);
            editor.limit(request.limit());
            editor.putAttributes(TRUNCATED_ATTRIBUTES, 0, TRUNCATED_ATTRIBUTES.length);
        }
        request.skipAttributes();
        return request.limit() - offset;
    }
}
