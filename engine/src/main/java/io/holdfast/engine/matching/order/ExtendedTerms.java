package io.holdfast.engine.matching.order;

import io.holdfast.engine.matching.table.Attributes;
import io.holdfast.protocol.TermTags;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.TimeInForce;

/**
 * The terms that few orders have, and for which the order's record has no room. An absent term is 0.
 *
 * @param timeInForce the encoded TimeInForce, if it is beyond the four that the order's record can hold
 * @param expireEpochDay ExpireDate(432), in days since 1970
 */
public record ExtendedTerms(boolean isPostOnly, int timeInForce, int maxFloor, int minQuantity, int expireEpochDay) {
    public static final ExtendedTerms NONE = new ExtendedTerms(false, 0, 0, 0, 0);

    ExtendedTerms withTimeInForce(TimeInForce newTimeInForce) {
        return new ExtendedTerms(isPostOnly, newTimeInForce.value(), maxFloor, minQuantity, expireEpochDay);
    }

    /** Returns the terms that a gateway has put in the attributes of {@code request}. */
    public static ExtendedTerms readTerms(Request request) {
        Attributes attributes = request.attributes;
        if (!attributes.hasTerms()) {
            return NONE;
        }
        boolean isLimit = request.orderType == OrderType.LIMIT;
        return new ExtendedTerms(
                isLimit && attributes.findTerm(TermTags.EXEC_INST) == TermTags.POST_ONLY,
                0,
                isLimit ? attributes.findTerm(TermTags.MAX_FLOOR) : 0,
                request.timeInForce == TimeInForce.IMMEDIATE_OR_CANCEL ? attributes.findTerm(TermTags.MIN_QTY) : 0,
                request.timeInForce == TimeInForce.GOOD_TILL_CANCEL || request.keepsTimeInForce
                        ? TermTags.toEpochDay(attributes.findTerm(TermTags.EXPIRE_DATE))
                        : 0);
    }
}
