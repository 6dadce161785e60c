package io.holdfast.gateway.session;

import io.holdfast.gateway.admission.FirmAccount;
import io.holdfast.gateway.admission.OverloadDetector;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.RequestQueue;
import java.util.ArrayList;

/**
 * Decides which firms are <em>shed</em>, and rejects their excess. A firm is shed once one of its requests has waited for a second under a
 * committing leader, or sooner in an overload, and until it has had no excess for a while. See journal/decisions/load-shedding.md.
 */
final class SheddingPolicy {
    private static final long SCAN_INTERVAL_NS = 5_000_000L;

    /** Rejects cost little only in runs, so those beyond a firm's rate are collected for this long. */
    private static final long EXCESS_INTERVAL_NS = 5_000_000L;

    /** A firm near its share is often overdue for a shorter time. */
    private static final long MIN_OVERDUE_PERIOD_NS = 150_000_000L;

    /** A firm below this part of the recent fair rate is light. Nearer to it, its queue would drain too slowly. */
    private static final double LIGHT_FIRM_SHARE = 0.65;

    /** Longer than the cancels of an onset take to drain, so the estimate of the fair rate was too high. */
    private static final long MAX_LIGHT_OVERDUE_PERIOD_NS = 2_000_000_000L;

    /** About 32 requests. A shorter queue is rejected only to let a cancel pass, or at {@link #MAX_RUN_WAIT_NS}. */
    private static final int LONG_RUN_BYTES = 5 * 1024;

    private static final long CANCEL_RUN_WAIT_NS = 80_000_000L;
    private static final long MAX_RUN_WAIT_NS = 600_000_000L;

    /** A short run lets a cancel pass only if the gateway has transmitted this many requests for each run. */
    private static final int REQUESTS_PER_RUN = 4;

    private static final int MAX_RUN_CREDIT = 256 * REQUESTS_PER_RUN;

    /** Keeps the rejects of a second's backlog from stalling the event loop. */
    private static final int MAX_REJECTS_PER_SCAN = 4096;

    private static final RefusalPolicy REFUSE_ALL = (_, _) -> RefusalPolicy.Action.REFUSE;
    private static final RefusalPolicy REFUSE_EXCESS =
            (queue, offset) -> queue.isExcess(offset) ? RefusalPolicy.Action.REFUSE : RefusalPolicy.Action.KEEP;

    private final ClusterClient client;
    private final LoopClock clock;
    private final TransmitScheduler scheduler;
    private final GatewayMetrics metrics;
    private final OverloadDetector overload = new OverloadDetector();
    private final ArrayList<ActiveSession> excessSessions = new ArrayList<>();
    private long excessDueNs;
    private long nextScanNs = Long.MIN_VALUE;
    private int scanRejectCount;
    private int runCredit;

    SheddingPolicy(ClusterClient client, LoopClock clock, TransmitScheduler scheduler, GatewayMetrics metrics) {
        this.metrics = metrics;
        this.clock = clock;
        this.client = client;
        this.scheduler = scheduler;
    }

    /** A request that {@code isExcess} exceeds its firm's rate, and suspends its session's transmission until it is rejected. */
    void onRequestQueued(ActiveSession session, boolean isExcess) {
        if (!isExcess) {
            overload.onRequestQueued();
            session.getFirmQueue().countArrival(clock.getNowNs());
        } else if (!session.hasExcess) {
            session.hasExcess = true;
            excessDueNs = excessSessions.isEmpty() ? clock.getNowNs() + EXCESS_INTERVAL_NS : excessDueNs;
            excessSessions.add(session);
        }
    }

    /** Lets the scheduler transmit, and takes note of what the firms got. */
    void transmitRequests() {
        double startTime = scheduler.getVirtualTime();
        int requestCount = scheduler.transmitRequests();
        double firmRequestCount = scheduler.getVirtualTime() - startTime;
        client.addFirmRequests(firmRequestCount);
        overload.onRequestsTransmitted(requestCount, firmRequestCount);
        runCredit = Math.min(runCredit + requestCount, MAX_RUN_CREDIT);
    }

    boolean hasWaitingRequests() {
        return !excessSessions.isEmpty() || (scheduler.hasBacklog() && client.getCommittingNs() > 0);
    }

    void shedRequests() {
        long nowNs = clock.getNowNs();
        if (!excessSessions.isEmpty() && nowNs >= excessDueNs) {
            for (int index = 0; index < excessSessions.size(); index++) {
                ActiveSession session = excessSessions.get(index);
                rejectRequests(session, REFUSE_EXCESS);
                session.hasExcess = false;
                scheduler.scheduleSession(session);
            }
            excessSessions.clear();
        }
        if (client.getCommittingNs() == 0) {
            overload.onStall(nowNs);
            return;
        }
        overload.pollTimer(nowNs);
        client.setOverloaded(overload.isOverloaded());
        if (scheduler.hasBacklog() && nowNs >= nextScanNs) {
            nextScanNs = nowNs + SCAN_INTERVAL_NS;
            scanRejectCount = 0;
            for (FirmQueue firm : scheduler.getWaitingFirms()) {
                scanFirm(firm, nowNs);
            }
        }
    }

    private void scanFirm(FirmQueue firm, long nowNs) {
        FirmAccount account = firm.account;
        boolean isOverdue = false;
        for (ActiveSession session : firm.sessions) {
            long waitNs = Math.min(session.getFlow().getTransmitWaitNs(), client.getCommittingNs());
            if (waitNs < TransmitScheduler.OVERDUE_NS) {
                continue;
            }
            isOverdue = true;
            overload.onRequestOverdue(nowNs);
            if (exceedsOverloadShare(firm, nowNs) || session.hasWaitedTooLong(waitNs)) {
                account.startShedding();
            }
            if (account.isShedding() && isRunDue(session, waitNs, nowNs)) {
                runCredit = Math.max(0, runCredit - REQUESTS_PER_RUN);
                session.shedNs = nowNs;
                scanRejectCount += rejectRequests(session, REFUSE_ALL);
                // What remains is cancels, and the few requests that cannot be rejected.
                session.getFlow().getQueue().markAllUrgent();
            }
            scheduler.scheduleOverdueSession(session);
        }
        if (!isOverdue) {
            firm.promptNs = nowNs;
        }
    }

    /** A light firm is overdue too after an election, or while the other firms' cancels drain. */
    private boolean exceedsOverloadShare(FirmQueue firm, long nowNs) {
        if (!overload.isOverloaded() && !client.isLeaderOverloaded()) {
            return false;
        }
        boolean isLight =
                firm.getArrivalRate(nowNs) * firm.getSpread(nowNs) <= LIGHT_FIRM_SHARE * overload.getFairRate();
        return nowNs - firm.promptNs >= (isLight ? MAX_LIGHT_OVERDUE_PERIOD_NS : MIN_OVERDUE_PERIOD_NS);
    }

    /** A run of rejects costs the matchers about as much as an order, so short ones could take all of their time. */
    private boolean isRunDue(ActiveSession session, long waitNs, long nowNs) {
        RequestQueue queue = session.getFlow().getQueue();
        // While the cancels of the last run still wait, another one lets none pass.
        long minIntervalNs = queue.isNextUrgent() ? MAX_RUN_WAIT_NS / 4 : TransmitScheduler.OVERDUE_NS;
        if (session.shedNs > nowNs - minIntervalNs || scanRejectCount >= MAX_REJECTS_PER_SCAN) {
            return false;
        }
        return queue.getUntransmittedBytes() >= LONG_RUN_BYTES
                || waitNs >= MAX_RUN_WAIT_NS
                || (waitNs >= CANCEL_RUN_WAIT_NS
                        && queue.getUntransmittedCancelCount() > 0
                        && runCredit >= REQUESTS_PER_RUN);
    }

    private int rejectRequests(ActiveSession session, RefusalPolicy policy) {
        int rejectCount = session.refuseRequests(policy);
        if (rejectCount > 0) {
            session.getFirmQueue().account.onRequestsShed(rejectCount);
            metrics.shedRequests.add(rejectCount);
        }
        return rejectCount;
    }
}
