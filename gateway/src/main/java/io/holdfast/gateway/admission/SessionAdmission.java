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

    private boolean isMessageExcess;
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

    /** Tells whether no further response to the firm may be stored, so that its sessions must be logged out. */
    public boolean isSuspended(long nowNs) {
        return venue.isSuspended(sessionId, nowNs) || firm.exceedsBacklogShare();
    }

    /** Counts the {@code recordBytes} that responses of the gateway itself have added to the record stream. */
    public void onGatewayResponse(int responseCount, int recordBytes) {
        firm.addBacklog(responseCount, recordBytes);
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

    public boolean isShedding() {
        return firm.isShedding();
    }

    /** Charges any message from the broker, which covers its first response, unless it is excess that {@code canShed}. */
    public void onMessage(int length, boolean canShed, long nowNs) {
        isMessageExcess = canShed && !firm.hasSpareCredit(nowNs);
        if (!isMessageExcess) {
            creditNs = firm.chargeReports(1 + length / BYTES_PER_REPORT, 0, inputDelayNs, nowNs);
        }
    }

    /** Tells whether the last message is to be rejected, because it exceeds the share of a firm that is shed. */
    public boolean isMessageExcess() {
        return isMessageExcess;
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
        return isRestricted(nowNs) && type != RequestType.STATUS ? Reason.STORAGE_BUDGET : Reason.NONE;
    }

    /** Returns the reason to refuse a cancel or mass cancel if it has no live order, or NONE. */
    public Reason admitCancel(boolean isStale, SessionLimits limits, long nowNs) {
        if (!hasCredit(nowNs) && canCancelWithoutCredit()) {
            unconfirmedCancelCount++;
        }
        return isStale || tryAcquire(cancelLimit, limits.maxCancelsPerSecond(), nowNs) ? Reason.NONE : Reason.THROTTLED;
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
