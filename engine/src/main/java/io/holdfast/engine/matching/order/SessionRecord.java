package io.holdfast.engine.matching.order;

/** The fields that every request reads about its session. They have four owners, and share one cache line. */
public final class SessionRecord {
    public static final String REGION_NAME = "matching.sessions";
    public static final int SIZE = 64;

    // Owned by SessionPolicies.
    public static final int FLAGS = 0;
    public static final int FIRM_ID = 4;
    public static final int SELF_TRADE_POLICY = 8;
    public static final int MAX_OPEN_ORDERS = 12;
    public static final int MAX_ORDER_QUANTITY = 16;
    public static final int MAX_ORDER_NOTIONAL = 24;

    // Owned by SessionOrders.
    static final int FIRST_ORDER = 32;
    static final int LAST_ORDER = 36;
    static final int ORDER_COUNT = 40;
    static final int LAST_FINISHED_ORDER = 44;

    // Owned by CancelBarriers.
    public static final int UNSWEPT_BARRIER = 48;

    // Owned by SelfTradeCancels.
    public static final int FIRST_SELF_TRADE_RUN = 56;
    public static final int LAST_SELF_TRADE_RUN = 60;

    private SessionRecord() {}
}
