package io.holdfast.fix.codec;

/** MsgType(35) values as ints: one character is its own value, and two are packed with the first in the high byte. */
public final class MsgTypes {
    /** A value that is empty, or longer than two characters and not user-defined. */
    public static final int INVALID = 0;

    public static final int HEARTBEAT = '0';
    public static final int TEST_REQUEST = '1';
    public static final int RESEND_REQUEST = '2';
    public static final int REJECT = '3';
    public static final int SEQUENCE_RESET = '4';
    public static final int LOGOUT = '5';
    public static final int LOGON = 'A';
    public static final int EXECUTION_REPORT = '8';
    public static final int ORDER_CANCEL_REJECT = '9';
    public static final int NEWS = 'B';
    public static final int NEW_ORDER_SINGLE = 'D';
    public static final int ORDER_CANCEL_REQUEST = 'F';
    public static final int ORDER_CANCEL_REPLACE_REQUEST = 'G';
    public static final int ORDER_STATUS_REQUEST = 'H';
    public static final int MARKET_DATA_REQUEST = 'V';
    public static final int MARKET_DATA_SNAPSHOT = 'W';
    public static final int MARKET_DATA_INCREMENTAL_REFRESH = 'X';
    public static final int MARKET_DATA_REQUEST_REJECT = 'Y';
    public static final int SECURITY_DEFINITION_REQUEST = 'c';
    public static final int SECURITY_DEFINITION = 'd';
    public static final int SECURITY_STATUS_REQUEST = 'e';
    public static final int SECURITY_STATUS = 'f';
    public static final int TRADING_SESSION_STATUS_REQUEST = 'g';
    public static final int TRADING_SESSION_STATUS = 'h';
    public static final int BUSINESS_MESSAGE_REJECT = 'j';
    public static final int ORDER_MASS_CANCEL_REQUEST = 'q';
    public static final int ORDER_MASS_CANCEL_REPORT = 'r';
    public static final int SECURITY_LIST_REQUEST = 'x';
    public static final int SECURITY_LIST = 'y';
    public static final int ORDER_MASS_STATUS_REQUEST = 'A' << Byte.SIZE | 'F';

    /** Every value that starts with U, which the standard leaves to bilateral agreement. */
    public static final int USER_DEFINED = 'U';

    /** Bounds what a BusinessMessageReject stores as RefMsgType(372). */
    static final int MAX_USER_DEFINED_LENGTH = 32;

    private MsgTypes() {}

    public static boolean isSessionMessage(int msgType) {
        return (msgType >= HEARTBEAT && msgType <= LOGOUT) || msgType == LOGON;
    }

    /** Packs a MsgType of one or two characters. */
    public static int parseText(String text) {
        return text.length() == 1 ? text.charAt(0) : text.charAt(0) << Byte.SIZE | text.charAt(1);
    }
}
