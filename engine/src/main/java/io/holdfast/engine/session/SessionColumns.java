package io.holdfast.engine.session;

/** The columns of a session's numbering row, as described in docs/sequence-numbers.md. */
final class SessionColumns {
    // Read or written by every order request, so they share one cache line.
    static final int EPOCH = 0;
    static final int OWNER_CLIENT_ID = 1;
    static final int CONNECTION = 2;
    static final int NEXT_INBOUND_SEQ_NUM = 3;

    static final int NUMBERED_REPORT_INDEX = 4;
    static final int NEXT_SEQ_NUM = 5;
    static final int POSS_RESEND_REPORT_INDEX = 6;
    static final int DELIVERED_REPORT_INDEX = 7;

    /** The owner may have sent numbers that no record describes. */
    static final int IS_UNTRUSTED = 8;
    /** A record contradicted the numbering, so the frontier stays where it is for the rest of the epoch. */
    static final int IS_FROZEN = 9;

    static final int IS_RESET_DUE = 10;
    /** An operator set NEXT_SEQ_NUM, which the next Logon reply takes. */
    static final int IS_REPLY_PRESET = 11;

    // The accepted Logon.
    static final int LOGON_ID = 12;
    static final int LOGON_SENDING_TIME_NS = 13;
    static final int REPLY_SEQ_NUM = 14;
    static final int REPLY_REPORT_INDEX = 15;
    static final int WAS_DELIVERY_UNCERTAIN = 16;

    // The latest refused Logon, until the same client's next accepted one.
    static final int REFUSED_OUTCOME = 17;
    static final int REFUSED_CLIENT_ID = 18;
    static final int REFUSED_LOGON_ID = 19;
    static final int REFUSED_SEQ_NUM = 20;

    /** A Logon at another gateway waits for the owner's last record. */
    static final int IS_HANDOVER_DUE = 21;

    /** The session is orphaned, and its owner has committed all that its journal held. */
    static final int IS_JOURNAL_REPLAYED = 22;

    /** The connection before the accepted Logon ended with the Logout of a drain or a move. */
    static final int WAS_MOVING = 23;

    static final int COLUMN_COUNT = 24;

    // Values of CONNECTION.
    static final long CLOSED = 0;
    static final long OPEN = 1;
    static final long ORPHANED = 2;

    private SessionColumns() {}
}
