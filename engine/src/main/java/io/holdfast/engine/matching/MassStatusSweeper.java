package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MassStatusJobs.CURSOR;
import static io.holdfast.engine.matching.MassStatusJobs.LISTED_SESSION;
import static io.holdfast.engine.matching.MassStatusJobs.SELECTED_ORDER;

import io.holdfast.engine.matching.bulk.WorkCredits;
import io.holdfast.engine.matching.controls.SessionPolicies;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.collections.IntHashSet;

/**
 * Answers each session's mass status and SecurityList requests in turn. A report shows its order's state when it is written. A request
 * whose turn comes while its session has no credit is refused, which bounds what a session can make the matchers write.
 */
final class MassStatusSweeper {
    static final int MAX_JOBS_PER_SESSION = 1024;

    /** A session at rest gets this many reports, and two more for each of its orders, before a request is refused. */
    static final int BURST_REPORT_COUNT = 50_000;

    private static final int BURST_REPORTS_PER_ORDER = 2;

    /** The unit of credit is one step, and a report costs this many more. */
    private static final int STEPS_PER_REPORT = 19;

    /** That is 10,000 reports a second. */
    private static final long REFILL_INTERVAL_NS = 5_000;

    private final MassStatusJobs jobs;

    private final WorkCredits credits;
    private final MatchingState state;
    private final SessionPolicies policies;
    private final OrderCloser closer;
    private final ReportWriter reports;
    private final Request storedRequest = new Request();

    MassStatusSweeper(StateMemory memory, MatchingState state, OrderCloser closer, ReportWriter reports) {
        this.jobs = new MassStatusJobs(memory, state);
        this.credits = new WorkCredits(memory, "matching.statusCredits", REFILL_INTERVAL_NS, state.rules);
        this.state = state;
        this.policies = state.policies;
        this.closer = closer;
        this.reports = reports;
    }

    boolean hasWork(int sessionId) {
        return jobs.getJobCount(sessionId) != 0;
    }

    /** Queues a valid request, or refuses it if the queue is full. {@code instrumentIndex} is 0 for all symbols. */
    void addJob(Request request, int instrumentIndex) {
        if (jobs.getJobCount(request.sessionId) == MAX_JOBS_PER_SESSION) {
            reportEmptyAnswer(request, Reason.THROTTLED);
        } else {
            jobs.addJob(request, instrumentIndex);
        }
    }

    /** Each queued request of the session gets one more report, which ends its answer. */
    void abortJobs(int sessionId) {
        if (hasWork(sessionId) && state.rules.isVersion2Active()) {
            jobs.markJobsAborted(sessionId);
        }
    }

    /** Like {@link #abortJobs}, with the storage limit as the reason. */
    void refuseJobs(int sessionId) {
        jobs.markJobsRefused(sessionId);
    }

    /** Returns the next order that the session's first job visits, or 0. */
    int getCursor(int sessionId) {
        return hasWork(sessionId) ? jobs.getInt(jobs.getFirstJob(sessionId), CURSOR) : 0;
    }

    /** Returns the next order that the session's first job reports, or 0. */
    int getSelectedOrder(int sessionId) {
        return hasWork(sessionId) ? jobs.getInt(jobs.getFirstJob(sessionId), SELECTED_ORDER) : 0;
    }

    /** Tells whether any session's first job points at a closed order of {@code ownerSessionId}. */
    boolean pointsAtClosedOrder(int ownerSessionId) {
        for (IntHashSet.IntIterator sessions = jobs.getSessionsWithJobs().iterator(); sessions.hasNext(); ) {
            int sessionId = sessions.nextValue();
            if (isClosedOrderOf(ownerSessionId, getCursor(sessionId))
                    || isClosedOrderOf(ownerSessionId, getSelectedOrder(sessionId))) {
                return true;
            }
        }
        return false;
    }

    private boolean isClosedOrderOf(int sessionId, int order) {
        return state.orders.isAllocated(order)
                && !state.orders.isOpen(order)
                && state.orders.getSessionId(order) == sessionId;
    }

    /** Visits one order, or ends the first job. Requires {@link #hasWork}. */
    void sweepNextOrder(int sessionId) {
        int job = jobs.getFirstJob(sessionId);
        if (!state.rules.isVersion2Active()) {
            advanceJob(sessionId, job, sessionId);
        } else if (!policies.isEnabled(sessionId) || jobs.isFirstJobAborted(sessionId)) {
            finishWithoutOrder(sessionId, Reason.MASS_STATUS_ABORTED);
        } else if (jobs.isFirstJobRefused(sessionId)) {
            finishWithoutOrder(sessionId, Reason.STORAGE_BUDGET);
        } else if (jobs.getInt(job, LISTED_SESSION) == 0 && !startJob(sessionId, job)) {
            finishWithoutOrder(sessionId, Reason.THROTTLED);
        } else if (jobs.isSecurityList(job)) {
            listNextInstrument(sessionId, job);
        } else {
            chargeSteps(sessionId, 1);
            advanceJob(sessionId, job, jobs.getInt(job, LISTED_SESSION) - 1);
        }
    }

    /** Returns false if the session has no credit. An answer that version 1 has begun goes on where it is. */
    private boolean startJob(int sessionId, int job) {
        jobs.putInt(job, LISTED_SESSION, sessionId + 1);
        if (jobs.getInt(job, SELECTED_ORDER) != 0) {
            return true;
        }
        if (!jobs.isSecurityList(job)) {
            // The order at which the job was queued may have been freed since.
            moveToSession(sessionId, job, sessionId);
        }
        return hasCredit(sessionId);
    }

    /** Charges other work of the session to the same credit. Returns false, and charges nothing, if it has none. */
    boolean tryChargeSteps(int sessionId, int stepCount) {
        boolean hasCredit = hasCredit(sessionId);
        chargeSteps(sessionId, hasCredit ? stepCount : 0);
        return hasCredit;
    }

    boolean hasCredit(int sessionId) {
        long reportCount =
                BURST_REPORT_COUNT + (long) BURST_REPORTS_PER_ORDER * state.sessionOrders.getOrderCount(sessionId);
        return credits.getCredit(sessionId, reportCount * (1 + STEPS_PER_REPORT), reports.getTimestamp()) > 0;
    }

    private void advanceJob(int sessionId, int job, int listedSessionId) {
        int order = jobs.getInt(job, CURSOR);
        if (order == 0 || !jobs.precedesRequest(job, order)) {
            finishList(sessionId, job, listedSessionId);
            return;
        }
        jobs.putInt(job, CURSOR, state.sessionOrders.getNextOrder(order));
        if (jobs.isInScope(job, order) && closer.applyBarriers(listedSessionId, order)) {
            if (jobs.getInt(job, SELECTED_ORDER) != 0) {
                reportSelectedOrder(sessionId, false);
            }
            jobs.putInt(job, SELECTED_ORDER, order);
        }
    }

    /** A drop copy has no orders of its own, and gets those of every session of its firm. */
    private void finishList(int sessionId, int job, int listedSessionId) {
        int nextSessionId = state.rules.isVersion2Active() && policies.isDropCopy(sessionId)
                ? (listedSessionId + 1) % policies.getSessionCount()
                : sessionId;
        if (nextSessionId != sessionId) {
            moveToSession(sessionId, job, nextSessionId);
        } else if (jobs.getInt(job, SELECTED_ORDER) != 0) {
            reportSelectedOrder(sessionId, true);
            jobs.removeFirstJob(sessionId);
        } else {
            finishWithoutOrder(sessionId, Reason.NO_MATCHING_ORDERS);
        }
    }

    private void moveToSession(int sessionId, int job, int listedSessionId) {
        boolean isSameFirm = policies.getFirmId(listedSessionId) == policies.getFirmId(sessionId);
        jobs.putInt(job, LISTED_SESSION, listedSessionId + 1);
        jobs.putInt(job, CURSOR, isSameFirm ? state.sessionOrders.getFirstOrder(listedSessionId) : 0);
    }

    private void finishWithoutOrder(int sessionId, Reason reason) {
        reportEmptyAnswer(jobs.takeRequest(sessionId, storedRequest), reason);
        jobs.removeFirstJob(sessionId);
    }

    private void reportEmptyAnswer(Request request, Reason reason) {
        if (request.type == RequestType.SECURITY_LIST) {
            if (reason == Reason.THROTTLED
                    && request.side == MarketStatus.SUBSCRIBE
                    && state.rules.isVersion4Active()) {
                state.subscriptions.revokeSubscription(request);
            }
            reports.refuseMarketRequest(request, reason);
        } else {
            reports.reportEmptyMassStatus(request, reason);
        }
    }

    private void listNextInstrument(int sessionId, int job) {
        int instrumentCount = jobs.getInt(job, MassStatusJobs.LIST_END) - 1;
        int index = findListedIndex(jobs.getInt(job, MassStatusJobs.LISTED_INSTRUMENT_COUNT) + 1, instrumentCount);
        if (index > instrumentCount) {
            finishWithoutOrder(sessionId, Reason.UNKNOWN_SYMBOL);
            return;
        }
        jobs.putInt(job, MassStatusJobs.LISTED_INSTRUMENT_COUNT, index);
        int supersededCount =
                state.rules.isVersion4Active() ? state.instruments.getCount() - state.instruments.countSymbols() : 0;
        boolean isLast = findListedIndex(index + 1, instrumentCount) > instrumentCount;
        reports.reportListedInstrument(
                jobs.takeRequest(sessionId, storedRequest),
                state.instruments.getInstrument(index),
                instrumentCount - supersededCount - state.instruments.countDelisted(),
                isLast);
        chargeSteps(sessionId, STEPS_PER_REPORT);
        if (isLast) {
            jobs.removeFirstJob(sessionId);
        }
    }

    /** Returns the first instrument of a SecurityList from {@code firstIndex} on, or an index above {@code lastIndex}. */
    private int findListedIndex(int firstIndex, int lastIndex) {
        int index = state.instruments.skipDelisted(firstIndex);
        while (index < lastIndex && state.rules.isVersion4Active() && state.instruments.isSuperseded(index)) {
            index = state.instruments.skipDelisted(index + 1);
        }
        return index;
    }

    private void reportSelectedOrder(int sessionId, boolean isLast) {
        reports.reportMassStatus(jobs.takeRequest(sessionId, storedRequest), getSelectedOrder(sessionId), isLast);
        chargeSteps(sessionId, STEPS_PER_REPORT);
    }

    private void chargeSteps(int sessionId, int stepCount) {
        if (state.rules.isVersion2Active()) {
            credits.chargeWork(sessionId, stepCount, reports.getTimestamp());
        }
    }
}
