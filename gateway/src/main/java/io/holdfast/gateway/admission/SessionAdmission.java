package io.holdfast.gateway.admission;

import io.holdfast.config.SessionLimits;
import io.holdfast.platform.TokenBucket;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;

/** One session's part in its firm's costs, and its own limits. It outlives the session's connections. */
public final class SessionAdmission {
    /** How many cancels may be read without credit before one of them has succeeded. */
    private static final int MAX_UNCONFIRMED_CANCEL_COUNT = 256;

    private static final int BYTES_PER_REPORT = 256;
    private static final long SECOND_NS = 1_000_000_000L;

    // The costs of protocol abuse, in pieces of garbled input.
    private static final int ABUSE_PER_SECOND = 2500;
    private static final int INVALID_MESSAGE_COST = 25;
    private static final int LOGON_COST = 100;

    private static final byte EXEC_TYPE_CANCELED = '4';
    private static final byte EXEC_TYPE_TRADE = 'F';

    private final int sessionId;
    private final VenueLimits venue;
    private final TokenBucket orderLimit = new TokenBucket(SECOND_NS);
    private final TokenBucket cancelLimit = new TokenBucket(SECOND_NS);
    private final TokenBucket abuse = new TokenBucket(ABUSE_PER_SECOND, 100 * SECOND_NS);
    private final RequestAllowance allowance = new RequestAllowance();
    private final RequestAllowance endingReplaces = new RequestAllowance();
    private final RequestAllowance reducingReplaces = new RequestAllowance();
    private FirmAccount firm;
    private long creditNs = Long.MIN_VALUE;
    private long inputDelayNs;

    /** The order of the request that was answered last. Its fills follow that answer directly. */
    private long takerOrderId;

    /** The TransactTime of that answer. In a later fill, the order is the maker. */
    private long takerTimeNs;

    private int takerFillCount;

    /** Cancels that were read without credit, less the cancels that have succeeded since. */
    private int unconfirmedCancelCount;

    private boolean isAtOrderLimit;
    private boolean isFlooding;

    public SessionAdmission(int sessionId, FirmAccount firm, VenueLimits venue) {
        this.sessionId = sessionId;
        this.firm = firm;
        this.venue = venue;
    }

    public void setFirm(FirmAccount firm) {
        this.firm = firm;
    }

    /** Tells whether the firm has paid for all that this session has caused. */
    public boolean hasCredit(long nowNs) {
        return nowNs >= creditNs;
    }

    public RequestAllowance getAllowance() {
        return allowance;
    }

    /** Tells whether a replace that ends its order may be stored at the critical storage level. */
    public boolean tryAdmitEndingReplace() {
        return endingReplaces.tryAdmitRequest();
    }

    /** The same for a replace that lowers its order's quantity, and so ends it if an unreported fill has reached that. */
    public boolean tryAdmitReducingReplace() {
        return reducingReplaces.tryAdmitRequest();
    }

    public boolean canCancelWithoutCredit() {
        return unconfirmedCancelCount < MAX_UNCONFIRMED_CANCEL_COUNT;
    }

    boolean isRestricted(long nowNs) {
        return venue.isRestricted(sessionId, nowNs);
    }

    /** Tells whether the connection has sent so much garbled or invalid input that it must get a Logout. */
    public boolean isFlooding() {
        return isFlooding;
    }

    /** A session that was logged out for flooding gets one Logon per second. */
    public boolean canLogOn(long nowNs) {
        return abuse.countTokens(nowNs) >= ABUSE_PER_SECOND;
    }

    public void onLogon(long nowNs) {
        isFlooding = false;
        abuse.takeTokens(LOGON_COST, nowNs);
    }

    /** Charges any message from the broker, which covers its first response. */
    public void onMessage(int length, long nowNs) {
        creditNs = firm.chargeReports(1 + length / BYTES_PER_REPORT, 0, inputDelayNs, nowNs);
    }

    /** Counts garbled input, or a message that gets a session-level Reject. */
    public void onInvalidInput(boolean isGarbled, long nowNs) {
        abuse.takeTokens(isGarbled ? 1 : INVALID_MESSAGE_COST, nowNs);
        isFlooding |= abuse.limitOverdraft(0, nowNs);
    }

    /** Charges the time that a page of a resend or of open orders has taken. */
    public void onPage(long durationNs, long nowNs) {
        waitUntil(firm.chargeGatewayTime(durationNs, nowNs));
    }

    /** Charges what a report shows that the session has caused. A bulk cancel's orders have paid when they were placed. */
    public void onReport(ReportDecoder report, long nowNs) {
        if (unconfirmedCancelCount > 0 && report.execType() == EXEC_TYPE_CANCELED) {
            unconfirmedCancelCount--;
        }
        if (report.execType() == EXEC_TYPE_CANCELED && report.kind() == ReportKind.EXECUTION) {
            allowance.onOrderCanceled();
        }
        if (report.inboundSeqNum() > 0) {
            takerOrderId = report.orderId();
            takerTimeNs = report.transactTimeNs();
            takerFillCount = 0;
        } else if ((report.orderId() == takerOrderId && report.transactTimeNs() == takerTimeNs)
                || Messages.isQuery(report.requestType())) {
            // The taker pays for the maker's fill too.
            boolean isFill = report.execType() == EXEC_TYPE_TRADE;
            waitUntil(firm.chargeReports(isFill ? 2 : 1, isFill ? ++takerFillCount : 0, inputDelayNs, nowNs));
        }
    }

    /** Keeps the tokens of the {@code inputDelayNs} for which the gateway has left the session's messages unread. */
    public void setInputDelayNs(long inputDelayNs) {
        this.inputDelayNs = inputDelayNs;
        orderLimit.setCapacityNs(SECOND_NS + inputDelayNs);
        cancelLimit.setCapacityNs(SECOND_NS + inputDelayNs);
    }

    /** Returns for how long the bucket of {@code max_orders_per_second} has refilled. It is full after one second. */
    public long getOrderRefillNs(long nowNs) {
        return orderLimit.countTokens(nowNs);
    }

    /** Takes the tokens that the session has used at another gateway. That gateway's clock can make {@code refillNs} negative. */
    public void limitOrderRefill(long refillNs, long nowNs) {
        if (refillNs < SECOND_NS) {
            orderLimit.setEmptyNs(Math.max(orderLimit.getEmptyNs(), nowNs - Math.max(0, refillNs)));
        }
    }

    /** Returns the reason to refuse a request that is no cancel, or NONE. A stale one has no rate limit. */
    public Reason admitRequest(RequestType type, boolean isStale, SessionLimits limits, long nowNs) {
        if (isStale && !Messages.isQuery(type)) {
            return Reason.RESENT_UNSEEN;
        }
        if (!isStale && !tryAcquire(orderLimit, limits.maxOrdersPerSecond(), nowNs)) {
            return Reason.THROTTLED;
        }
        if (isRestricted(nowNs)) {
            return Reason.STORAGE_BUDGET;
        }
        firm.restoreReserve();
        endingReplaces.restoreAllowance();
        reducingReplaces.restoreAllowance();
        allowance.restoreAllowance();
        return Reason.NONE;
    }

    /** Returns the reason to refuse a cancel or mass cancel if it has no live order, or NONE. */
    public Reason admitCancel(boolean isStale, SessionLimits limits, long nowNs) {
        if (!hasCredit(nowNs) && canCancelWithoutCredit()) {
            unconfirmedCancelCount++;
        }
        if (isRestricted(nowNs)) {
            return Reason.STORAGE_BUDGET;
        }
        allowance.restoreAllowance();
        return isStale || tryAcquire(cancelLimit, limits.maxCancelsPerSecond(), nowNs) ? Reason.NONE : Reason.THROTTLED;
    }

    /** See {@link VenueLimits#isCritical}. */
    public boolean isStorageCritical() {
        return venue.isCritical();
    }

    /** Tells whether the session's cancels may take only the storage that the budgets reserve for their orders. */
    public boolean isStorageUsedUp(long nowNs) {
        return venue.isCritical() && isRestricted(nowNs) && !firm.hasReserve();
    }

    /** Tells whether an answer that changes no order may be stored. */
    public boolean tryReserveAnswer(long nowNs) {
        return !isRestricted(nowNs) || firm.tryReserveAnswer();
    }

    /** Until a new connection has loaded its open orders, {@code hasCapacity} counts too few, so a refusal stands. */
    public boolean admitOrder(boolean hasCapacity, boolean areOrdersLoaded) {
        isAtOrderLimit = !hasCapacity || (isAtOrderLimit && !areOrdersLoaded);
        return !isAtOrderLimit;
    }

    private void waitUntil(long timeNs) {
        creditNs = Math.max(creditNs, timeNs);
    }

    private static boolean tryAcquire(TokenBucket limit, int ratePerSecond, long nowNs) {
        if (ratePerSecond == 0) {
            return true;
        }
        long intervalNs = SECOND_NS / ratePerSecond;
        boolean hasToken = !limit.isOverdrawn(nowNs - intervalNs);
        limit.takeTime(hasToken ? intervalNs : 0, nowNs);
        return hasToken;
    }
}
