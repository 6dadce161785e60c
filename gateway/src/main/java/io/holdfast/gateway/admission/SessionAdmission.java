package io.holdfast.gateway.admission;

import io.holdfast.config.SessionLimits;
import io.holdfast.platform.TokenBucket;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;

/** One session's part in its firm's costs, and its own limits. It outlives the session's connections. */
public final class SessionAdmission {
    /** How many cancels may be read without credit before one of them has succeeded. */
    private static final int MAX_UNCONFIRMED_CANCEL_COUNT = 256;

    private static final int BYTES_PER_REPORT = 256;
    private static final long SECOND_NS = 1_000_000_000L;

    /** The wait after an answer that must be stored although the session's reserve is used up. */
    private static final long UNRESERVED_ANSWER_NS = SECOND_NS / 10;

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
    private final TokenBucket storedRefusals = new TokenBucket(100, 100 * SECOND_NS);
    private final TokenBucket unreservedReplaces = new TokenBucket(100, SECOND_NS / 10);
    private FirmAccount firm;
    private long creditNs = Long.MIN_VALUE;

    /** The order of the request that was answered last. Its fills follow that answer directly. */
    private long takerOrderId;

    private int takerFillCount;

    /** Cancels that were read without credit or during a restriction, less the cancels that have succeeded since. */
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
        creditNs = firm.chargeReports(1 + length / BYTES_PER_REPORT, 0, nowNs);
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
        if (report.inboundSeqNum() > 0) {
            takerOrderId = report.orderId();
            takerFillCount = 0;
        } else if (report.orderId() == takerOrderId || Messages.isQuery(report.requestType())) {
            // The taker pays for the maker's fill too.
            boolean isFill = report.execType() == EXEC_TYPE_TRADE;
            waitUntil(firm.chargeReports(isFill ? 2 : 1, isFill ? ++takerFillCount : 0, nowNs));
        }
    }

    /** Returns the reason to refuse a request that is no cancel, or NONE. A stale one has no rate limit. */
    public Reason admitRequest(RequestType type, boolean isStale, SessionLimits limits, long nowNs) {
        if (isStale && !Messages.isQuery(type)) {
            return Reason.RESENT_UNSEEN;
        }
        if (!isStale && !tryAcquire(orderLimit, limits.maxOrdersPerSecond(), nowNs)) {
            chargeStoredRefusal(nowNs);
            return Reason.THROTTLED;
        }
        if (isRestricted(nowNs)) {
            return Reason.STORAGE_BUDGET;
        }
        firm.restoreReserve();
        return Reason.NONE;
    }

    /** Returns the reason to refuse a cancel or mass cancel if it has no live order, or NONE. */
    public Reason admitCancel(boolean isStale, SessionLimits limits, long nowNs) {
        boolean isRestricted = isRestricted(nowNs);
        if (isRestricted || (!hasCredit(nowNs) && canCancelWithoutCredit())) {
            unconfirmedCancelCount++;
        }
        if (isRestricted) {
            return Reason.STORAGE_BUDGET;
        }
        return isStale || tryAcquire(cancelLimit, limits.maxCancelsPerSecond(), nowNs) ? Reason.NONE : Reason.THROTTLED;
    }

    /** Follows a STORAGE_BUDGET from {@link #admitCancel}. Each open order can have one successful cancel. */
    public void onRestrictedCancel(boolean mayCancelOrder, long openOrderCount, long nowNs) {
        if (!mayCancelOrder) {
            unconfirmedCancelCount--;
        } else if (unconfirmedCancelCount > openOrderCount + FirmAccount.RESERVED_ANSWER_COUNT) {
            onUnreservedAnswer(nowNs);
        }
    }

    /** Charges a refusal beyond the session's rate limit, or a refused cancel beyond its firm's reserve. */
    public void chargeStoredRefusal(long nowNs) {
        storedRefusals.takeTokens(1, nowNs);
        waitUntil(storedRefusals.getEmptyNs());
    }

    /** Charges a refused replace beyond the firm's reserve. The small burst keeps a replace flood within the budget. */
    public void chargeUnreservedReplace(long nowNs) {
        unreservedReplaces.takeTokens(1, nowNs);
        waitUntil(unreservedReplaces.getEmptyNs());
    }

    public void onUnreservedAnswer(long nowNs) {
        waitUntil(nowNs + UNRESERVED_ANSWER_NS);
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
