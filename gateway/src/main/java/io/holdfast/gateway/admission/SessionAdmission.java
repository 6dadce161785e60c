package io.holdfast.gateway.admission;

import io.holdfast.config.SessionLimits;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;

/** What one session has used of the venue at this gateway. It outlives the session's connections. */
public final class SessionAdmission {
    /** A session that was logged out for flooding gets one Logon per second. */
    private static final long LOGON_RESERVE_NS = 1_000_000_000L;

    private static final byte EXEC_TYPE_TRADE = 'F';

    /** The taker's report and the maker's. */
    private static final int REPORTS_PER_TRADE = 2;

    private final int sessionId;
    private final StorageRestrictions restrictions;
    private final RateLimiter orderLimiter = new RateLimiter();
    private final RateLimiter cancelLimiter = new RateLimiter();
    private final WorkPacer pacer = new WorkPacer();
    private final MessageAllowance allowance = new MessageAllowance();
    private final MessageAllowance invalidInputAllowance = new MessageAllowance();

    /** The order of the request that was answered last. Its fills follow that answer directly. */
    private long takerOrderId;

    private boolean isAtOrderLimit;
    private boolean isFlooding;
    private long unseenAnswerCount;

    public SessionAdmission(int sessionId, StorageRestrictions restrictions) {
        this.sessionId = sessionId;
        this.restrictions = restrictions;
    }

    /**
     * Tells whether the session is within {@code workRate} reports per second, where 0 means no limit, and whether its
     * allowance covers a refusal of each of its {@code unansweredCount} requests.
     */
    public boolean canReadMessage(int workRate, int unansweredCount, int unansweredCancelCount, long nowNs) {
        // A restricted session has paid for all but its cancels on their arrival.
        int unpaidCount = restrictions.isRestricted(sessionId, nowNs) ? unansweredCancelCount : unansweredCount;
        return pacer.hasCredit(workRate, nowNs)
                && allowance.hasCredit(unpaidCount * getRefusedCancelCost(nowNs).durationNs, nowNs);
    }

    /** Tells whether the connection has sent so much garbled or invalid input that it must get a Logout. */
    public boolean isFlooding() {
        return isFlooding;
    }

    /** Tells whether a Logon may go to the matchers now. */
    public boolean canLogOn(long nowNs) {
        return allowance.hasCredit(0, nowNs) && invalidInputAllowance.hasCredit(LOGON_RESERVE_NS, nowNs);
    }

    /** Counts a Logon that goes to the matchers, whatever its outcome. */
    public void onLogon(long nowNs) {
        if (isFlooding) {
            invalidInputAllowance.chargeMessage(MessageCost.LOGON, nowNs);
        }
        isFlooding = false;
        unseenAnswerCount = 0;
        allowance.chargeMessage(MessageCost.LOGON, nowNs);
    }

    /** Counts any message from the broker. For a request, that covers its first report. */
    public void onMessage() {
        pacer.chargeWork(1);
    }

    public void onGarbledInput(long nowNs) {
        onMessage();
        chargeInvalidInput(MessageCost.GARBLED_INPUT, nowNs);
    }

    /** Counts a message that gets a session-level Reject. */
    public void onInvalidMessage(long nowNs) {
        chargeInvalidInput(MessageCost.SESSION_REPLY, nowNs);
    }

    /** Counts a valid message that the gateway answers by itself, which still takes a sequence record in the log. */
    public void onSessionReply(long nowNs) {
        allowance.chargeMessage(MessageCost.SESSION_REPLY, nowNs);
    }

    /** Tells whether the matchers may store the answer to a request, and if not, counts the gateway's refusal. */
    public boolean admitToStorage(RequestType type, long nowNs) {
        boolean hasStorage = isCancel(type) || !restrictions.isReserveUsedUp(nowNs);
        if (!hasStorage) {
            allowance.chargeMessage(MessageCost.REFUSAL, nowNs);
        }
        return hasStorage;
    }

    /** Charges a request to the limits, and returns the reason to refuse it, or NONE. A stale one has no rate limit. */
    public Reason admitRequest(RequestType type, boolean isStale, SessionLimits limits, long nowNs) {
        Reason refusal = findRefusal(type, isStale, limits, nowNs);
        if (!isCancel(type) && restrictions.isRestricted(sessionId, nowNs)) {
            allowance.chargeMessage(restrictions.countAnswer(), nowNs);
        } else if (refusal == Reason.THROTTLED) {
            allowance.chargeMessage(MessageCost.RATE_LIMIT_REFUSAL, nowNs);
        }
        return refusal;
    }

    /**
     * Tells whether the gateway's order table admits a new order. Until a new connection has loaded the session's open
     * orders, {@code hasCapacity} counts too few, so an earlier refusal stands.
     */
    public boolean admitOrder(boolean hasCapacity, boolean areOrdersLoaded) {
        isAtOrderLimit = !hasCapacity || (isAtOrderLimit && !areOrdersLoaded);
        return !isAtOrderLimit;
    }

    /**
     * Charges what a report on one of the session's own orders shows that the session has caused.
     * A bulk cancel is free, because each of its orders was charged when it was placed.
     */
    public void onReport(ReportDecoder report, long nowNs) {
        if (report.inboundSeqNum() > 0) {
            takerOrderId = report.orderId();
            onFirstAnswer(report, nowNs);
        } else if (report.execType() == EXEC_TYPE_TRADE) {
            pacer.chargeWork(report.orderId() == takerOrderId ? REPORTS_PER_TRADE : 0);
        } else if (report.requestType() == RequestType.MASS_STATUS || report.orderId() == takerOrderId) {
            pacer.chargeWork(1);
        }
    }

    /**
     * Counts a request whose report the gateway does not wait for, so that not reading hides no stored refusal. Up to
     * {@code openOrderCount} of them may be successful cancels.
     */
    public void onUnseenAnswer(long openOrderCount, long nowNs) {
        if (restrictions.isRestricted(sessionId, nowNs) && ++unseenAnswerCount > openOrderCount) {
            allowance.chargeMessage(getRefusedCancelCost(nowNs), nowNs);
        }
    }

    private Reason findRefusal(RequestType type, boolean isStale, SessionLimits limits, long nowNs) {
        if (isStale) {
            return type == RequestType.NEW_ORDER || type == RequestType.REPLACE ? Reason.RESENT_UNSEEN : Reason.NONE;
        }
        boolean isWithinLimit = isCancel(type)
                ? cancelLimiter.tryAcquire(limits.maxCancelsPerSecond(), nowNs)
                : orderLimiter.tryAcquire(limits.maxOrdersPerSecond(), nowNs);
        return isWithinLimit ? Reason.NONE : Reason.THROTTLED;
    }

    private MessageCost getRefusedCancelCost(long nowNs) {
        if (!restrictions.isRestricted(sessionId, nowNs)) {
            return MessageCost.REFUSAL;
        }
        return restrictions.isReserveUsedUp(nowNs)
                ? MessageCost.ANSWER_AT_STORAGE_LIMIT
                : MessageCost.RESTRICTED_ANSWER;
    }

    private void chargeInvalidInput(MessageCost cost, long nowNs) {
        invalidInputAllowance.chargeMessage(cost, nowNs);
        isFlooding |= !invalidInputAllowance.hasCredit(0, nowNs);
    }

    private void onFirstAnswer(ReportDecoder report, long nowNs) {
        unseenAnswerCount = Math.max(0, unseenAnswerCount - 1);
        if (report.kind() != ReportKind.EXECUTION
                && isCancel(report.requestType())
                && restrictions.isRestricted(sessionId, nowNs)) {
            // Only its answer shows whether a cancel has had an effect. A mass cancel's own report never has one.
            allowance.chargeMessage(getRefusedCancelCost(nowNs), nowNs);
        } else if (isRefusal(report) && !isChargedOnArrival(report)) {
            allowance.chargeMessage(MessageCost.REFUSAL, nowNs);
        }
    }

    /** The status of a finished order has the reason for which that order ended. */
    private static boolean isRefusal(ReportDecoder report) {
        return report.reason() != Reason.NONE
                && report.reason() != Reason.EXPIRED
                && (report.requestType() != RequestType.STATUS || report.orderId() == 0);
    }

    private static boolean isCancel(RequestType type) {
        return type == RequestType.CANCEL || type == RequestType.MASS_CANCEL;
    }

    /** The matchers throttle mass status requests by themselves. */
    private static boolean isChargedOnArrival(ReportDecoder report) {
        return report.reason() == Reason.THROTTLED && report.requestType() != RequestType.MASS_STATUS;
    }
}
