package io.holdfast.engine.matching;

/** The fields that every request reads about its session. They have four owners, and share one cache line. */
final class SessionRecord {
    static final String REGION_NAME = "matching.sessions";
    static final int SIZE = 64;

    // Owned by SessionPolicies.
    static final int FLAGS = 0;
    static final int FIRM_ID = 4;
    static final int SELF_TRADE_POLICY = 8;
    static final int MAX_OPEN_ORDERS = 12;
    static final int MAX_ORDER_QUANTITY = 16;
    static final int MAX_ORDER_NOTIONAL = 24;

    // Owned by SessionOrders.
    static final int FIRST_ORDER = 32;
    static final int LAST_ORDER = 36;
    static final int ORDER_COUNT = 40;
    static final int LAST_FINISHED_ORDER = 44;

    // Owned by CancelBarriers.
    static final int UNSWEPT_BARRIER = 48;

    // Owned by SelfTradeCancels.
    static final int FIRST_SELF_TRADE_RUN = 56;
    static final int LAST_SELF_TRADE_RUN = 60;

    private SessionRecord() {}
}
