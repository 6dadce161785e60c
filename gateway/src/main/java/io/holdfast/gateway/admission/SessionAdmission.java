package io.holdfast.gateway.admission;

import io.holdfast.config.SessionLimits;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import org.jspecify.annotations.Nullable;

/** What one session has used of the venue at this gateway. It outlives the session's connections. */
public final class SessionAdmission {
    /** The cancels without an effect that a session may still store when the storage reserve is used up. */
    static final int MAX_WASTED_CANCEL_COUNT = 500;

    private static final byte EXEC_TYPE_TRADE = 'F';

    /** The taker's report and the maker's. */
    private static final int REPORTS_PER_TRADE = 2;

    private final int sessionId;
    private final StorageRestrictions restrictions;
    private final RateLimiter orderLimiter = new RateLimiter();
    private final RateLimiter cancelLimiter = new RateLimiter();
    private final WorkPacer pacer = new WorkPacer();
    private final FloodGuard guard = new FloodGuard();

    /** The order of the request that was answered last. Its fills follow that answer directly. */
    private long takerOrderId;

    private boolean isAtOrderLimit;
    private int wastedCancelCount;

    public SessionAdmission(int sessionId, StorageRestrictions restrictions) {
        this.sessionId = sessionId;
        this.restrictions = restrictions;
    }

    /** Tells whether the session is within {@code workRate} reports per second, where 0 means no limit. */
    public boolean canReadMessage(int workRate, long nowNs) {
        return pacer.hasCredit(workRate, nowNs);
    }

    /** Returns the Text of the Logout that a flooding session must get, or null if it is not flooding. */
    public @Nullable String getFloodText() {
        Waste cause = guard.getFloodCause();
        return cause == null ? null : cause.logoutText;
    }

    /** Tells whether a Logon may go to the matchers now. After a flood it has to wait. */
    public boolean canLogOn(long nowNs) {
        return guard.canLogOn(nowNs);
    }

    /** Counts a Logon that goes to the matchers, whatever its outcome. */
    public void onLogon(long nowNs) {
        guard.onLogon(nowNs);
    }

    /** Counts any message from the broker. For a request, that covers its first report. */
    public void onMessage() {
        pacer.chargeWork(1);
    }

    public void onGarbledInput(long nowNs) {
        onMessage();
        guard.chargeWaste(Waste.GARBLED_INPUT, nowNs);
    }

    /** Counts a message that the gateway answers by itself, which still takes a sequence record in the log. */
    public void onSessionReply(long nowNs) {
        guard.chargeWaste(Waste.SESSION_REPLY, nowNs);
    }

    /** Tells whether the matchers have room for the answer to a request. */
    public boolean hasStorageFor(RequestType type, long nowNs) {
        if (!restrictions.isReserveUsedUp(nowNs)) {
            wastedCancelCount = 0;
            return true;
        }
        return isCancel(type) && wastedCancelCount < MAX_WASTED_CANCEL_COUNT;
    }

    /** Returns {@link #hasStorageFor}. If not, the session is flooding, and the request must keep its MsgSeqNum. */
    public boolean checkStorage(RequestType type, long nowNs) {
        boolean hasStorage = hasStorageFor(type, nowNs);
        if (!hasStorage) {
            guard.markFlooding(Waste.ANSWER_AT_STORAGE_LIMIT, nowNs);
        }
        return hasStorage;
    }

    /** Charges a request to the limits, and returns the reason to refuse it, or NONE. A stale one has no rate limit. */
    public Reason admitRequest(RequestType type, boolean isStale, SessionLimits limits, long nowNs) {
        Reason refusal = findRefusal(type, isStale, limits, nowNs);
        if (!isCancel(type) && restrictions.isRestricted(sessionId, nowNs)) {
            guard.chargeWaste(restrictions.countAnswer(), nowNs);
        } else if (refusal == Reason.THROTTLED) {
            guard.chargeWaste(Waste.RATE_LIMIT_REFUSAL, nowNs);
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

    /** Counts a request whose report the gateway does not wait for, so that not reading hides no stored refusal. */
    public void onUnseenAnswer(long nowNs) {
        if (restrictions.isRestricted(sessionId, nowNs)) {
            chargeWastedCancel(nowNs);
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

    private void chargeWastedCancel(long nowNs) {
        wastedCancelCount++;
        guard.chargeWaste(Waste.RESTRICTED_ANSWER, nowNs);
    }

    private void onFirstAnswer(ReportDecoder report, long nowNs) {
        Reason reason = report.reason();
        if (report.kind() != ReportKind.EXECUTION
                && isCancel(report.requestType())
                && restrictions.isRestricted(sessionId, nowNs)) {
            // Only its answer shows whether a cancel has had an effect. A mass cancel's own report never has one.
            chargeWastedCancel(nowNs);
        } else if (reason != Reason.NONE && reason != Reason.EXPIRED && !isChargedOnArrival(report)) {
            guard.chargeWaste(Waste.REFUSAL, nowNs);
        }
    }

    private static boolean isCancel(RequestType type) {
        return type == RequestType.CANCEL || type == RequestType.MASS_CANCEL;
    }

    /** The matchers throttle mass status requests by themselves. */
    private static boolean isChargedOnArrival(ReportDecoder report) {
        return report.reason() == Reason.THROTTLED && report.requestType() != RequestType.MASS_STATUS;
    }
}
