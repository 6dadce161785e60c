package io.holdfast.gateway.session;

import io.holdfast.gateway.admission.SessionAdmission;

/**
 * Ends one connection of a suspended firm, for whose responses the storage budgets have no room. A connection that has logged on during the
 * suspension lasts until its first request, so that it can get a resend. See journal/decisions/firm-suspension.md.
 */
final class SuspensionLogout {
    static final String LOGOUT_TEXT = "Firm suspended: refused requests exceed the storage limit";

    /** Lets a ResendRequest arrive behind the discarded requests, and a drop copy get the reports of the cancelled orders. */
    private static final long MIN_DELAY_NS = 500_000_000L;

    /** The next connection gets the reports of the orders that are still open by then. */
    private static final long MAX_DELAY_NS = 5_000_000_000L;

    private final SessionAdmission admission;
    private final Connection connection;
    private State state;
    private long startNs;

    interface Connection {
        boolean hasUnansweredRequests();

        /** Tells whether the session has an order without a final report, which a leader can deliver now. */
        boolean awaitsFinalReports();

        /** Has the matchers cancel the session's open orders. */
        void appendSuspension();

        void logOutForSuspension();
    }

    private enum State {
        NOT_SUSPENDED,
        /** The suspension is older than the Logon, and no request has arrived. */
        READ_ONLY,
        /** The earlier requests may still add orders, which the suspension's record must follow. */
        AWAITING_RESPONSES,
        AWAITING_REPORTS,
        LOGGED_OUT
    }

    SuspensionLogout(SessionAdmission admission, Connection connection, long nowNs) {
        this.admission = admission;
        this.connection = connection;
        state = admission.isSuspended(nowNs) ? State.READ_ONLY : State.NOT_SUSPENDED;
    }

    /** Returns false if an application message must be discarded, without using its MsgSeqNum. */
    boolean admitApplicationMessage(long nowNs) {
        if (isAdmitting() && admission.isSuspended(nowNs)) {
            startLogout(nowNs);
        }
        return isAdmitting();
    }

    /** Must also be called after the connection's last response, before its closing record. */
    void pollSuspension(long nowNs) {
        if (isAdmitting() && !admission.isSuspended(nowNs)) {
            state = State.NOT_SUSPENDED;
        } else if (state == State.NOT_SUSPENDED) {
            startLogout(nowNs);
        }
        if (state == State.AWAITING_RESPONSES && !connection.hasUnansweredRequests()) {
            connection.appendSuspension();
            state = State.AWAITING_REPORTS;
        }
        if (state == State.AWAITING_REPORTS
                && nowNs - startNs >= (connection.awaitsFinalReports() ? MAX_DELAY_NS : MIN_DELAY_NS)) {
            state = State.LOGGED_OUT;
            connection.logOutForSuspension();
        }
    }

    private void startLogout(long nowNs) {
        startNs = nowNs;
        boolean needsRecord = state == State.NOT_SUSPENDED || connection.awaitsFinalReports();
        state = needsRecord ? State.AWAITING_RESPONSES : State.AWAITING_REPORTS;
    }

    private boolean isAdmitting() {
        return state == State.NOT_SUSPENDED || state == State.READ_ONLY;
    }
}
