package io.holdfast.engine.matching;

import io.holdfast.engine.matching.bulk.SweepQueue;
import io.holdfast.engine.matching.bulk.WorkCredits;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.engine.memory.StateMemory;
import java.util.function.BooleanSupplier;

/**
 * Runs the sessions' cancel and status sweeps round-robin, a fixed quantum of orders at a time. A session may also run
 * steps in the foreground, where all other requests wait for them, as long as it has credit.
 */
final class SweepScheduler {
    private static final int FOREGROUND_BURST_QUANTA = 8;

    /** A step takes up to 1 µs, so one session's foreground steps get about 3% of the engine's time. */
    private static final long FOREGROUND_REFILL_INTERVAL_NS = 32_000;

    private final MatchingState state;
    private final SweepQueue queue;
    private final CancelSweeper cancelSweeper;
    private final MassStatusSweeper statusSweeper;
    private final WorkCredits foregroundCredits;
    private final ReportWriter reports;
    private final int quantum;

    SweepScheduler(StateMemory memory, MatchingState state, OrderCloser closer, ReportWriter reports, int quantum) {
        this.state = state;
        this.queue = state.sweepQueue;
        this.cancelSweeper = new CancelSweeper(memory, state, closer);
        this.statusSweeper = new MassStatusSweeper(memory, state, closer, reports);
        this.foregroundCredits =
                new WorkCredits(memory, "matching.foregroundCredits", FOREGROUND_REFILL_INTERVAL_NS, state.rules);
        this.reports = reports;
        this.quantum = quantum;
    }

    boolean hasWork() {
        return !queue.isEmpty();
    }

    boolean hasUnreportedCancels(int sessionId) {
        return cancelSweeper.hasWork(sessionId);
    }

    boolean hasUnreportedExpiries(int sessionId) {
        return cancelSweeper.hasUnreportedExpiries(sessionId);
    }

    /** Tells whether no pending sweep can reach an order that was closed on an earlier day, or close one. */
    boolean allowsReclaiming() {
        for (int sessionId = queue.getFirstSession();
                sessionId != SweepQueue.NO_SESSION;
                sessionId = queue.getNextSession(sessionId)) {
            if (cancelSweeper.hasUnreportedExpiries(sessionId)
                    || isClosed(cancelSweeper.getCursor(sessionId))
                    || isClosed(statusSweeper.getCursor(sessionId))
                    || isClosed(statusSweeper.getSelectedOrder(sessionId))) {
                return false;
            }
        }
        return true;
    }

    /** Tells whether no pending sweep can reach a closed order of the session. */
    boolean allowsEviction(int sessionId) {
        return !isClosed(cancelSweeper.getCursor(sessionId)) && !statusSweeper.pointsAtClosedOrder(sessionId);
    }

    /** Tells whether {@link #tryChargeStatusSteps} would succeed. */
    boolean hasStatusCredit(int sessionId) {
        return statusSweeper.hasCredit(sessionId);
    }

    void startMassStatus(Request request, int instrumentIndex) {
        statusSweeper.addJob(request, instrumentIndex);
        startSweep(request.sessionId);
    }

    /** See {@link MassStatusSweeper#tryChargeSteps}. */
    boolean tryChargeStatusSteps(int sessionId, int stepCount) {
        return statusSweeper.tryChargeSteps(sessionId, stepCount);
    }

    boolean hasStatusJobs(int sessionId) {
        return statusSweeper.hasWork(sessionId);
    }

    void refuseStatusJobs(int sessionId) {
        statusSweeper.refuseJobs(sessionId);
    }

    void abortMassStatus(int sessionId) {
        statusSweeper.abortJobs(sessionId);
    }

    /** Runs one quantum at once, so that a small session gets its whole answer before that of its next request. */
    void startSweep(int sessionId) {
        int maxStepCount = Math.clamp(getForegroundCredit(sessionId), 0, quantum);
        chargeForegroundSteps(sessionId, sweepSession(sessionId, maxStepCount));
        scheduleSweep(sessionId);
    }

    /**
     * Reports cancelled orders until the session is below its open-order limit. A step that closes an order is not charged.
     * Once the session has overdrawn its credit by two passes over its orders, the running one and the next, an index finds
     * them. Returns false if none is left then, or before cluster version 4 instead of using the index.
     */
    boolean trySweepForOpenOrderLimit(int sessionId) {
        if (!state.rules.isVersion2Active()) {
            startSweep(sessionId);
            return true;
        }
        return trySweepWhile(sessionId, sessionId, () -> state.isAtOpenOrderLimit(sessionId));
    }

    /**
     * Like {@link #trySweepForOpenOrderLimit}, for the firm's limit on open notional, to which any of its sessions may have
     * to contribute. It also returns false if none has cancelled orders to report.
     */
    boolean trySweepForFirmLimit(Request request) {
        int firmId = state.policies.getFirmId(request.sessionId);
        for (int sessionId = queue.getFirstSession();
                sessionId != SweepQueue.NO_SESSION;
                sessionId = queue.getNextSession(sessionId)) {
            if (state.policies.getFirmId(sessionId) == firmId
                    && cancelSweeper.hasWork(sessionId)
                    && trySweepWhile(request.sessionId, sessionId, () -> state.firms.exceedsLimit(request, 0))) {
                return true;
            }
        }
        return false;
    }

    private boolean trySweepWhile(int chargedSessionId, int sessionId, BooleanSupplier isLimited) {
        int orderCount = state.sessionOrders.getOrderCount(sessionId);
        if (getForegroundCredit(chargedSessionId) < -2L * orderCount) {
            return state.rules.isVersion4Active() && tryCloseIndexedOrders(sessionId, isLimited);
        }
        int stepCount = 0;
        for (; stepCount < quantum && cancelSweeper.hasWork(sessionId) && isLimited.getAsBoolean(); stepCount++) {
            cancelSweeper.sweepNextOrder(sessionId);
        }
        chargeForegroundSteps(
                chargedSessionId, stepCount - (orderCount - state.sessionOrders.getOrderCount(sessionId)));
        return true;
    }

    private boolean tryCloseIndexedOrders(int sessionId, BooleanSupplier isLimited) {
        int stepCount = 0;
        while (stepCount < quantum && isLimited.getAsBoolean() && cancelSweeper.tryCloseIndexedOrder(sessionId)) {
            stepCount++;
        }
        return stepCount != 0;
    }

    /** Returns false, and charges nothing, if the session has no credit. */
    boolean tryChargeForegroundStep(int sessionId) {
        boolean hasCredit = getForegroundCredit(sessionId) > 0;
        if (hasCredit) {
            chargeForegroundSteps(sessionId, 1);
        }
        return hasCredit;
    }

    /** Queues the session if it has work. */
    void scheduleSweep(int sessionId) {
        if (hasWork(sessionId)) {
            queue.addSession(sessionId);
        }
    }

    void runQuantum() {
        for (int remaining = quantum; remaining > 0 && hasWork(); ) {
            int sessionId = queue.takeFirstSession();
            remaining -= Math.max(1, sweepSession(sessionId, remaining));
            scheduleSweep(sessionId);
        }
    }

    private long getForegroundCredit(int sessionId) {
        return state.rules.isVersion2Active()
                ? foregroundCredits.getCredit(
                        sessionId, (long) FOREGROUND_BURST_QUANTA * quantum, reports.getTimestamp())
                : Long.MAX_VALUE;
    }

    private void chargeForegroundSteps(int sessionId, int stepCount) {
        if (state.rules.isVersion2Active()) {
            foregroundCredits.chargeWork(sessionId, stepCount, reports.getTimestamp());
        }
    }

    /** Returns how many steps it took. Cancels and status answers alternate, so that neither starves the other. */
    private int sweepSession(int sessionId, int maxStepCount) {
        int stepCount = 0;
        while (stepCount < maxStepCount && hasWork(sessionId)) {
            if (cancelSweeper.hasWork(sessionId)) {
                cancelSweeper.sweepNextOrder(sessionId);
                stepCount++;
            }
            if (statusSweeper.hasWork(sessionId)) {
                statusSweeper.sweepNextOrder(sessionId);
                stepCount++;
            }
        }
        return stepCount;
    }

    private boolean isClosed(int order) {
        return order != 0 && !state.orders.isOpen(order);
    }

    private boolean hasWork(int sessionId) {
        return cancelSweeper.hasWork(sessionId) || statusSweeper.hasWork(sessionId);
    }
}
