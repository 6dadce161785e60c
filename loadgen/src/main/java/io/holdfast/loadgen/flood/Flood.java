package io.holdfast.loadgen.flood;

import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.List;

/** The ways in which one session tries to stop the venue. docs/load-testing.md describes each. */
public enum Flood {
    FOK_ORDERS,
    MASS_STATUS,
    NEW_ORDERS,
    THROTTLED_ORDERS,
    SWEEP,
    SELF_TRADE_SWEEP,
    MASS_CANCELS,
    REFUSED_CANCELS,
    TEST_REQUESTS,
    LOGONS;

    /** The deepest book that one buy order exceeds. */
    public static final int MAX_BOOK_DEPTH = Request.BUY_QUANTITY - 1;

    public static final int THROTTLED_ORDERS_PER_SECOND = 100;
    public static final int MASS_REQUEST_COUNT = 1024;

    /** Returns a session with the identity of {@code base}, a firm of its own, and the policy that this flood needs. */
    public SessionDefinition createSession(SessionDefinition base) {
        return new SessionDefinition(
                base.senderCompId(),
                base.targetCompId(),
                base.senderCompId(),
                base.username(),
                base.passwordHash(),
                base.fixVersion(),
                /* enabled= */ true,
                /* dropCopy= */ false,
                /* cancelOnDisconnect= */ false,
                /* resetAtEndOfDay= */ false,
                this == SELF_TRADE_SWEEP ? SelfTradePolicy.CANCEL_RESTING : SelfTradePolicy.ALLOW,
                this == THROTTLED_ORDERS
                        ? new SessionLimits(THROTTLED_ORDERS_PER_SECOND, 0, 0, 0, 0)
                        : SessionLimits.NONE,
                /* statusMessages= */ false);
    }

    /** Tells whether the flood is one order, which may delay the other brokers for the time of its reports. */
    public boolean isSingleSweep() {
        return this == SWEEP || this == SELF_TRADE_SWEEP;
    }

    /** Returns how many orders rest before the flood, where a deep book has {@code bookDepth}. */
    public int getRestingOrderCount(int bookDepth) {
        return switch (this) {
            case FOK_ORDERS, SWEEP, SELF_TRADE_SWEEP, MASS_CANCELS -> bookDepth;
            case MASS_STATUS -> bookDepth * 2 / 5;
            case NEW_ORDERS, THROTTLED_ORDERS, REFUSED_CANCELS, TEST_REQUESTS, LOGONS -> 0;
        };
    }

    /** Returns the steps, which repeat until the flood is stopped. */
    List<Step> listSteps(int bookDepth) {
        return switch (this) {
            case FOK_ORDERS -> List.of(Step.sendForEver(Request.FOK_BUY));
            case MASS_STATUS -> List.of(Step.sendRequests(Request.MASS_STATUS, MASS_REQUEST_COUNT), Step.WAIT_FOR_EVER);
            case NEW_ORDERS, THROTTLED_ORDERS -> List.of(Step.sendForEver(Request.RESTING_SELL));
            case SWEEP, SELF_TRADE_SWEEP -> List.of(Step.sendRequests(Request.IOC_BUY, 1), Step.WAIT_FOR_EVER);
            // The buy order crosses the orders that are cancelled and not reported yet.
            case MASS_CANCELS ->
                List.of(
                        Step.sendRequests(Request.MASS_CANCEL, MASS_REQUEST_COUNT),
                        new Step(Request.IOC_BUY, 1, Answer.CANCELED, bookDepth + 1),
                        Step.placeOrders(bookDepth));
            case REFUSED_CANCELS -> List.of(Step.sendForEver(Request.CANCEL_OF_UNKNOWN_ORDER));
            case TEST_REQUESTS -> List.of(Step.sendForEver(Request.TEST_REQUEST));
            case LOGONS -> List.of(new Step(Request.LOGOUT, 1, Answer.LOGON, 1));
        };
    }
}
