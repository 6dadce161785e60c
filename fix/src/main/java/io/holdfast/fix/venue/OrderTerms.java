package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.TermTags;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.TimeInForce;

/** Decides which of the {@link TermTags} of one request the engine gets. {@link OrderInstructions} refuses the other uses. */
final class OrderTerms {
    private static final byte POST_ONLY = '0' + TermTags.POST_ONLY;

    // 0 for a term that the engine does not get.
    private int execInst;
    private int minQuantity;
    private int maxFloor;
    private int expireDate;

    /** {@code isSupported} is false for a request that has no terms, and before cluster version 5. */
    void readTerms(FixMessage message, boolean isSupported) {
        execInst = 0;
        minQuantity = 0;
        maxFloor = 0;
        expireDate = isSupported && message.hasField(TermTags.EXPIRE_DATE) ? parseExpireDate(message) : 0;
        if (isSupported
                && (message.hasField(Tags.EXEC_INST)
                        || message.hasField(Tags.MIN_QTY)
                        || message.hasField(Tags.MAX_FLOOR))) {
            readPresentTerms(message);
        }
    }

    boolean hasTerm(int tag) {
        return getValue(tag) != 0;
    }

    boolean isHonouredExecInst(byte value) {
        return value == POST_ONLY && execInst != 0;
    }

    void addTerms(Attributes attributes) {
        attributes.addTerm(Tags.EXEC_INST, execInst);
        attributes.addTerm(Tags.MIN_QTY, minQuantity);
        attributes.addTerm(Tags.MAX_FLOOR, maxFloor);
        attributes.addTerm(TermTags.EXPIRE_DATE, expireDate);
    }

    private int getValue(int tag) {
        return switch (tag) {
            case Tags.MIN_QTY -> minQuantity;
            case Tags.MAX_FLOOR -> maxFloor;
            case TermTags.EXPIRE_DATE -> expireDate;
            default -> 0;
        };
    }

    private void readPresentTerms(FixMessage message) {
        boolean isReplace = message.getMsgType() == MsgTypes.ORDER_CANCEL_REPLACE_REQUEST;
        TimeInForce timeInForce = FieldValues.parseTimeInForce(message.getChar(Tags.TIME_IN_FORCE));
        long quantity = Math.min(message.getQuantity(Tags.ORDER_QTY), Integer.MAX_VALUE);
        if (timeInForce == TimeInForce.IMMEDIATE_OR_CANCEL) {
            long requestedMinimum = message.getQuantity(Tags.MIN_QTY);
            minQuantity =
                    !isReplace && requestedMinimum > 1 && requestedMinimum <= quantity ? (int) requestedMinimum : 0;
        } else if (timeInForce != TimeInForce.FILL_OR_KILL
                && timeInForce != TimeInForce.AT_THE_OPENING
                && timeInForce != TimeInForce.AT_THE_CLOSE
                && FieldValues.parseOrderType(message.getChar(Tags.ORD_TYPE)) == OrderType.LIMIT) {
            execInst = hasPostOnlyValue(message) ? TermTags.POST_ONLY : 0;
            // Only the engine knows whether the order of a replace hides any quantity.
            int requestedFloor = Math.clamp(message.getQuantity(Tags.MAX_FLOOR), 0, Integer.MAX_VALUE);
            maxFloor = isReplace || requestedFloor < quantity ? requestedFloor : 0;
        }
    }

    private static boolean hasPostOnlyValue(FixMessage message) {
        for (int index = 0; index < message.getLength(Tags.EXEC_INST); index++) {
            if (message.getBuffer().getByte(message.getOffset(Tags.EXEC_INST) + index) == POST_ONLY) {
                return true;
            }
        }
        return false;
    }

    /** A replace may leave out TimeInForce. */
    private static int parseExpireDate(FixMessage message) {
        boolean isGoodTillDate = message.hasField(Tags.TIME_IN_FORCE)
                ? message.getChar(Tags.TIME_IN_FORCE) == FieldValues.GOOD_TILL_DATE
                : message.getMsgType() == MsgTypes.ORDER_CANCEL_REPLACE_REQUEST;
        long date = message.getLong(TermTags.EXPIRE_DATE);
        return isGoodTillDate && TermTags.toEpochDay(date) != 0 ? (int) date : 0;
    }
}
