package io.holdfast.loadgen.flood;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;

/** The kinds of message that a {@link FloodBroker} counts. */
public enum Answer {
    ACCEPTED,
    FILL,
    CANCELED,
    REPLACED,
    STATUS,
    RESENT,
    /** A refusal that the matchers have stored: 150=8, or an OrderCancelReject. */
    REFUSAL,
    PENDING_NOTICE,
    BUSINESS_REJECT,
    SESSION_REJECT,
    HEARTBEAT,
    LOGON,
    LOGOUT,
    OTHER;

    static Answer classifyMessage(FixMessage message) {
        if (message.getFlag(Tags.POSS_DUP_FLAG)) {
            return RESENT;
        }
        return switch (message.getMsgType()) {
            case MsgTypes.EXECUTION_REPORT -> classifyReport(message.getChar(Tags.EXEC_TYPE));
            case MsgTypes.ORDER_CANCEL_REJECT -> REFUSAL;
            case MsgTypes.BUSINESS_MESSAGE_REJECT -> BUSINESS_REJECT;
            case MsgTypes.REJECT -> SESSION_REJECT;
            case MsgTypes.HEARTBEAT -> HEARTBEAT;
            case MsgTypes.LOGON -> LOGON;
            case MsgTypes.LOGOUT -> LOGOUT;
            default -> OTHER;
        };
    }

    private static Answer classifyReport(int execType) {
        return switch (execType) {
            case '0' -> ACCEPTED;
            case 'F' -> FILL;
            case '4' -> CANCELED;
            case '5' -> REPLACED;
            case 'I' -> STATUS;
            case '8' -> REFUSAL;
            case 'A', '6', 'E' -> PENDING_NOTICE;
            default -> OTHER;
        };
    }
}
