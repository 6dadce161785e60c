package io.holdfast.fix.venue;

import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.sbe.ReportDecoder;
import org.jspecify.annotations.Nullable;

/**
 * The FIX text of those terms of a refused new order or replace that its report's fields cannot represent. The gateway stores them in
 * the attributes, and no broker gets them. A component is null if it was not stored.
 */
public record RefusedTerms(
        @Nullable String ordType,
        @Nullable String timeInForce,
        @Nullable String price,
        @Nullable String orderQty) {
    public static final RefusedTerms NONE = new RefusedTerms(null, null, null, null);

    public static RefusedTerms readTerms(ReportDecoder report) {
        StoredAttributes attributes = RegulatoryFieldWriter.wrapAttributes(report);
        return new RefusedTerms(
                findValue(attributes, Tags.ORD_TYPE),
                findValue(attributes, Tags.TIME_IN_FORCE),
                findValue(attributes, Tags.PRICE),
                findValue(attributes, Tags.ORDER_QTY));
    }

    static boolean isTermTag(int tag) {
        return tag == Tags.ORD_TYPE || tag == Tags.TIME_IN_FORCE || tag == Tags.PRICE || tag == Tags.ORDER_QTY;
    }

    private static @Nullable String findValue(StoredAttributes attributes, int tag) {
        return attributes.moveToEntry(tag) ? attributes.value.getString() : null;
    }
}
