package io.holdfast.gateway.session;

import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.SessionStateDecoder;

/** A Logout that the cluster demands, as for a scheduled reset. It follows the reports of the day's close. */
final class RequiredLogout {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private boolean isRequired;
    private long lastReportIndex = UNKNOWN;

    void onSessionState(SessionStateDecoder state) {
        if (state.logoutRequired() == Flag.TRUE) {
            isRequired = true;
            if (state.expiriesPending() != Flag.TRUE) {
                lastReportIndex = Math.min(lastReportIndex, state.lastReportIndex());
            }
        }
    }

    /** Tells whether the cluster must be asked again which report is the last. */
    boolean awaitsExpiries() {
        return isRequired && lastReportIndex == UNKNOWN;
    }

    boolean isDue(long sentReportIndex) {
        return sentReportIndex >= lastReportIndex;
    }
}
