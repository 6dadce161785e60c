package io.holdfast.gateway.admission;

/**
 * Bounds the requests that one session may have stored at the critical storage level, beyond its firm's reserve. Each
 * cancelled order returns one request, because the budgets reserve room for its cancel.
 */
public final class RequestAllowance {
    /** The limit for requests that may be futile. The cancels of open orders have as many again. */
    static final int UNCERTAIN_REQUEST_COUNT = 1000;

    private int usedCount;
    private long outageCancelCount;

    /** If true, a cancel must wait for the answers to earlier requests, which may return some of the allowance. */
    public boolean isUsedUp() {
        return usedCount >= UNCERTAIN_REQUEST_COUNT;
    }

    /** Admits a request of which only the matchers know whether it cancels an order or was executed before. */
    public boolean tryAdmitUncertainRequest() {
        return tryAdmitBelow(UNCERTAIN_REQUEST_COUNT);
    }

    /** In an outage no answer returns a request, so each of the session's {@code openOrderCount} orders adds one. */
    public boolean tryAdmitOpenOrderCancel(boolean isOutage, long openOrderCount) {
        outageCancelCount = isOutage ? outageCancelCount + 1 : 0;
        return (isOutage && outageCancelCount <= openOrderCount) || tryAdmitBelow(2 * UNCERTAIN_REQUEST_COUNT);
    }

    void onOrderCanceled() {
        usedCount = Math.max(0, usedCount - 1);
    }

    void restoreAllowance() {
        usedCount = 0;
        outageCancelCount = 0;
    }

    private boolean tryAdmitBelow(int maxCount) {
        boolean isAdmitted = usedCount < maxCount;
        usedCount += isAdmitted ? 1 : 0;
        return isAdmitted;
    }
}
