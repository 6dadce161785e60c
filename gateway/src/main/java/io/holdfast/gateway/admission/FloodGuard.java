package io.holdfast.gateway.admission;

import org.jspecify.annotations.Nullable;

/**
 * One session's allowance for messages that change no order. It is a token bucket in units of time: each message adds
 * to a debt that time repays, and the session is flooding when that debt passes {@link #MAX_DEBT_NS}.
 */
final class FloodGuard {
    static final long MAX_DEBT_NS = 100_000_000_000L;

    /** A session that was logged out logs on again once it has repaid this much, so a flood gets one Logon per second. */
    static final long LOGON_RESERVE_NS = 1_000_000_000L;

    private long debtNs;
    private long updateNs;
    private @Nullable Waste floodCause;

    void chargeWaste(Waste waste, long nowNs) {
        debtNs = computeDebtNs(nowNs) + waste.costNs;
        updateNs = nowNs;
        if (debtNs > MAX_DEBT_NS && floodCause == null) {
            floodCause = waste;
        }
    }

    /** Uses up the allowance at once. */
    void markFlooding(Waste cause, long nowNs) {
        debtNs = Math.max(computeDebtNs(nowNs), MAX_DEBT_NS);
        updateNs = nowNs;
        floodCause = cause;
    }

    /** Returns the waste that used up the allowance since the last Logon, or null. */
    @Nullable
    Waste getFloodCause() {
        return floodCause;
    }

    boolean canLogOn(long nowNs) {
        return floodCause == null || computeDebtNs(nowNs) <= MAX_DEBT_NS - LOGON_RESERVE_NS;
    }

    void onLogon(long nowNs) {
        floodCause = null;
        chargeWaste(Waste.LOGON, nowNs);
    }

    private long computeDebtNs(long nowNs) {
        return debtNs == 0 ? 0 : Math.max(0, debtNs - (nowNs - updateNs));
    }
}
