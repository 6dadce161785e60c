package io.holdfast.gateway.admission;

/**
 * Bounds the cancels and possible repeats that one session may have stored at the critical storage level, beyond its firm's
 * reserve. Each cancelled order returns one request, because the budgets reserve room for its cancel.
 */
public final class RequestAllowance {
    private static final int MAX_REQUEST_COUNT = 1000;

    private int usedCount;

    public boolean tryAdmitRequest() {
        boolean isAdmitted = usedCount < MAX_REQUEST_COUNT;
        usedCount += isAdmitted ? 1 : 0;
        return isAdmitted;
    }

    void onOrderCanceled() {
        usedCount = Math.max(0, usedCount - 1);
    }

    void restoreAllowance() {
        usedCount = 0;
    }
}
