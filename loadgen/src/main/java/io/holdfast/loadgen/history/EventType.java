package io.holdfast.loadgen.history;

/** What an {@link Event} records. The ordinal is stored, so a change of order needs a new file version. */
public enum EventType {
    /** Index 0 of every history, so that 0 can mean "no event". */
    START(Category.CONNECTION),
    /** A Logon goes to the primary (code 0) or backup (code 1) address. */
    CONNECTED(Category.CONNECTION),
    /** The code is a {@link DisconnectReason}. */
    DISCONNECTED(Category.CONNECTION),
    /** The session did not finish a phase of the run within its timeout. */
    TIMED_OUT(Category.CONNECTION),
    GARBLED_INPUT(Category.CONNECTION),

    NEW_ORDER(Category.REQUEST),
    CANCEL(Category.REQUEST),
    REPLACE(Category.REQUEST),
    STATUS(Category.REQUEST),
    /** A NewOrderSingle that reuses the ClOrdID of an accepted order. */
    DUPLICATE_ORDER(Category.REQUEST),
    MASS_CANCEL(Category.REQUEST),
    MASS_STATUS(Category.REQUEST),

    /** The code is 1 if its HeartBtInt is invalid. */
    SENT_LOGON(Category.SENT_SESSION),
    SENT_HEARTBEAT(Category.SENT_SESSION),
    SENT_TEST_REQUEST(Category.SENT_SESSION),
    /** The code is 1 if it asks for a gap, and 0 if it asks again for messages already received. */
    SENT_RESEND_REQUEST(Category.SENT_SESSION),
    SENT_LOGOUT(Category.SENT_SESSION),

    LOGON(Category.RECEIVED_SESSION),
    HEARTBEAT(Category.RECEIVED_SESSION),
    TEST_REQUEST(Category.RECEIVED_SESSION),
    RESEND_REQUEST(Category.RECEIVED_SESSION),
    GAP_FILL(Category.RECEIVED_SESSION),
    LOGOUT(Category.RECEIVED_SESSION),
    /** A session-level Reject, a SequenceReset without GapFillFlag, or an unknown MsgType. */
    UNEXPECTED_MESSAGE(Category.RECEIVED_SESSION),

    EXECUTION_REPORT(Category.RECEIVED_APPLICATION),
    CANCEL_REJECT(Category.RECEIVED_APPLICATION),
    MASS_CANCEL_REPORT(Category.RECEIVED_APPLICATION),
    BUSINESS_REJECT(Category.RECEIVED_APPLICATION),
    /** The code is TradSesStatus(340), and the TransactTime is that of the next open or close, or 0. */
    TRADING_SESSION_STATUS(Category.RECEIVED_APPLICATION),
    SECURITY_STATUS(Category.RECEIVED_APPLICATION),
    /** A Logout has answered a Logon. The range begins at the MsgSeqNum for which the engine has counted it, or at 0. */
    LOGON_REFUSED(Category.CONNECTION);

    private enum Category {
        CONNECTION,
        REQUEST,
        SENT_SESSION,
        RECEIVED_SESSION,
        RECEIVED_APPLICATION
    }

    private final Category category;

    EventType(Category category) {
        this.category = category;
    }

    public boolean isRequest() {
        return category == Category.REQUEST;
    }

    /** Returns true for the requests that the rate counts and the latency covers. */
    public boolean isOrderRequest() {
        return this == NEW_ORDER || this == CANCEL || this == REPLACE;
    }

    public boolean isNewOrder() {
        return this == NEW_ORDER || this == DUPLICATE_ORDER;
    }

    public boolean isMarketStatus() {
        return this == TRADING_SESSION_STATUS || this == SECURITY_STATUS;
    }

    public boolean isSent() {
        return category == Category.REQUEST || category == Category.SENT_SESSION;
    }

    public boolean isReceived() {
        return category == Category.RECEIVED_SESSION || category == Category.RECEIVED_APPLICATION;
    }

    public boolean isReceivedApplicationMessage() {
        return category == Category.RECEIVED_APPLICATION;
    }
}
