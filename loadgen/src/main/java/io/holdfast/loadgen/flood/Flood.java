package io.holdfast.loadgen.flood;

import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** The ways in which one firm can cost the venue much. docs/load-testing.md describes each. */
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
    LOGONS,
    STATUS_REQUESTS,
    REPEATED_SWEEPS,
    REPLACES,
    ORDER_TABLE,
    LOGONS_WITH_ORDERS,
    DROP_COPIES,
    THROTTLED_CANCELS,
    HALTED_ORDERS,
    RESENT_ORDERS,
    RESEND_REQUESTS,
    /** Duplicates of finished orders, nearly each of which costs a read of the order history. */
    OLD_CL_ORD_IDS,
    RANDOM_REQUESTS;

    /** The deepest book that one buy order exceeds. */
    public static final int MAX_BOOK_DEPTH = Request.BUY_QUANTITY - 1;

    public static final int THROTTLED_ORDERS_PER_SECOND = 100;
    public static final int MASS_REQUEST_COUNT = 1024;

    private static final int THROTTLED_CANCELS_PER_SECOND = 5000;
    private static final int RANDOM_STEP_COUNT = 4;

    /** Returns a session of {@code firm} with the identity of {@code base}, and the policy that this flood needs. */
    public SessionDefinition createSession(SessionDefinition base, String firm, boolean isDropCopy) {
        return new SessionDefinition(
                base.senderCompId(),
                base.targetCompId(),
                firm,
                base.username(),
                base.passwordHash(),
                base.fixVersion(),
                /* enabled= */ true,
                isDropCopy,
                /* cancelOnDisconnect= */ false,
                /* resetAtEndOfDay= */ false,
                this == SELF_TRADE_SWEEP ? SelfTradePolicy.CANCEL_RESTING : SelfTradePolicy.ALLOW,
                new SessionLimits(
                        this == THROTTLED_ORDERS ? THROTTLED_ORDERS_PER_SECOND : 0,
                        this == THROTTLED_CANCELS ? THROTTLED_CANCELS_PER_SECOND : 0,
                        0,
                        0,
                        0),
                /* statusMessages= */ false);
    }

    /** Returns how many drop copies the firm has besides the sessions that send. */
    public int getDropCopyCount() {
        return this == DROP_COPIES ? 9 : 0;
    }

    /** The sessions of a flood that costs a gateway more than the matchers are all at the first gateway. */
    public int selectGateway(int sessionIndex, int gatewayCount) {
        return this == ORDER_TABLE || this == LOGONS_WITH_ORDERS || this == DROP_COPIES
                ? 0
                : sessionIndex % gatewayCount;
    }

    /** Tells whether the flood is one order, which may delay the other brokers for the time of its reports. */
    public boolean isSingleSweep() {
        return this == SWEEP || this == SELF_TRADE_SWEEP;
    }

    Step createPreparationStep(int bookDepth, int sessionCount) {
        int finishedCount = countFinishedOrders(bookDepth, sessionCount);
        return this == OLD_CL_ORD_IDS
                ? new Step(Request.IOC_BUY, finishedCount, Answer.CANCELED, finishedCount)
                : Step.placeOrders(getRestingOrderCount(bookDepth, sessionCount));
    }

    private static int countFinishedOrders(int bookDepth, int sessionCount) {
        return Math.ceilDiv(bookDepth * 2, sessionCount);
    }

    /** Returns how many orders of each session rest before the flood, where a deep book has {@code bookDepth}. */
    private int getRestingOrderCount(int bookDepth, int sessionCount) {
        return switch (this) {
            case FOK_ORDERS, SWEEP, SELF_TRADE_SWEEP, MASS_CANCELS -> bookDepth / sessionCount;
            case MASS_STATUS -> bookDepth * 2 / 5 / sessionCount;
            case LOGONS_WITH_ORDERS -> bookDepth * 2 / sessionCount;
            case RESEND_REQUESTS -> Request.RESEND_LENGTH;
            case STATUS_REQUESTS, REPLACES, RANDOM_REQUESTS -> 1;
            default -> 0;
        };
    }

    /** Returns the steps of each session, which repeat until the flood is stopped. */
    List<Step> listSteps(int bookDepth, int sessionCount, long seed) {
        int restingCount = getRestingOrderCount(bookDepth, sessionCount);
        return switch (this) {
            case FOK_ORDERS -> List.of(Step.sendForEver(Request.FOK_BUY));
            case MASS_STATUS -> List.of(Step.sendRequests(Request.MASS_STATUS, MASS_REQUEST_COUNT), Step.WAIT_FOR_EVER);
            case NEW_ORDERS, THROTTLED_ORDERS, ORDER_TABLE, DROP_COPIES, HALTED_ORDERS ->
                List.of(Step.sendForEver(Request.RESTING_SELL));
            case SWEEP, SELF_TRADE_SWEEP -> List.of(Step.sendRequests(Request.IOC_BUY, 1), Step.WAIT_FOR_EVER);
            // The buy order crosses the orders that are cancelled and not reported yet.
            case MASS_CANCELS ->
                List.of(
                        Step.sendRequests(Request.MASS_CANCEL, MASS_REQUEST_COUNT),
                        new Step(Request.IOC_BUY, 1, Answer.CANCELED, restingCount + 1),
                        Step.placeOrders(restingCount));
            case REFUSED_CANCELS -> List.of(Step.sendForEver(Request.CANCEL));
            case TEST_REQUESTS -> List.of(Step.sendForEver(Request.TEST_REQUEST));
            case LOGONS, LOGONS_WITH_ORDERS -> List.of(Step.sendForEver(Request.LOGOUT));
            case STATUS_REQUESTS -> List.of(Step.sendForEver(Request.STATUS));
            case REPEATED_SWEEPS ->
                List.of(Step.sendRequests(Request.RESTING_SELL, bookDepth / 25), Step.sendRequests(Request.IOC_BUY, 1));
            case REPLACES -> List.of(Step.sendForEver(Request.REPLACE));
            case THROTTLED_CANCELS ->
                List.of(
                        Step.sendRequests(Request.RESTING_SELL, bookDepth / 10),
                        Step.sendRequests(Request.CANCEL, bookDepth / 10));
            case RESENT_ORDERS ->
                List.of(
                        Step.sendRequests(Request.RESTING_SELL, 1),
                        Step.sendRequests(Request.LOGOUT, 1),
                        Step.sendRequests(Request.RESENT_SELL, bookDepth * 3L / 5),
                        Step.sendRequests(Request.MASS_CANCEL, 1));
            case RESEND_REQUESTS -> List.of(Step.sendForEver(Request.RESEND_REQUEST));
            case OLD_CL_ORD_IDS ->
                List.of(Step.sendRequests(Request.DUPLICATE_BUY, countFinishedOrders(bookDepth, sessionCount)));
            case RANDOM_REQUESTS -> drawSteps(new SplittableRandom(seed), bookDepth / sessionCount);
        };
    }

    /** The request counts are log-uniform, so that a loop often has one costly request among many that prepare it. */
    private static List<Step> drawSteps(SplittableRandom random, int maxRequestCount) {
        List<Request> requests = Stream.of(Request.values())
                .filter(request -> request != Request.RESENT_SELL && request != Request.DUPLICATE_BUY)
                .toList();
        return Stream.concat(
                        Stream.of(Request.RESTING_SELL),
                        random.ints(RANDOM_STEP_COUNT, 0, requests.size()).mapToObj(requests::get))
                .map(request -> Step.sendRequests(
                        request, request == Request.LOGOUT ? 1 : (long) Math.pow(maxRequestCount, random.nextDouble())))
                .toList();
    }
}
