package io.holdfast.gateway.session;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.RequestQueue;
import io.holdfast.protocol.Deadlines;
import java.util.ArrayList;

/**
 * Decides which firms are <em>shed</em>, and rejects their excess. A firm is shed once one of its requests has waited for a second under a
 * committing leader, or sooner if it is heavy and the leader is overloaded, and until it has had no excess for a while. See journal/decisions/load-shedding.md.
 */
final class SheddingPolicy {
    private static final long SCAN_INTERVAL_NS = 5_000_000L;

    /** Rejects cost little only in runs, so those beyond a firm's rate are collected for this long. */
    private static final long EXCESS_INTERVAL_NS = 5_000_000L;

    /** A firm near its share is often overdue for a shorter time. */
    private static final long MIN_OVERDUE_PERIOD_NS = 150_000_000L;

    /** About 32 requests. A shorter queue is shed only to let a cancel pass, or at {@link #MAX_RUN_WAIT_NS}. */
    private static final int LONG_RUN_BYTES = 5 * 1024;

    // A cancel starts a run after half of the urgent requests' wait, within these bounds. It could not pass them
    // sooner.
    private static final long MIN_CANCEL_RUN_WAIT_NS = 80_000_000L;
    private static final long MAX_CANCEL_RUN_WAIT_NS = 200_000_000L;

    private static final long MAX_RUN_WAIT_NS = 600_000_000L;

    private static final long BACKLOG_RUN_INTERVAL_NS = 500_000_000L;

    /** It covers the interval between a session's runs. */
    private static final long ORDER_SHEDDING_TIMEOUT_NS = 1_000_000_000L;

    /** The record of a run costs the matchers about as much as a request, so fewer requests are transmitted instead. */
    private static final int MIN_RUN_LENGTH = 3;

    /** Keeps the rejects of a second's backlog from stalling the event loop. */
    private static final int MAX_REJECTS_PER_SCAN = 4096;

    private static final RefusalPolicy REFUSE_EXCESS =
            (queue, offset) -> queue.isExcess(offset) ? RefusalPolicy.Action.REFUSE : RefusalPolicy.Action.KEEP;

    private final ClusterClient client;
    private final LoopClock clock;
    private final TransmitScheduler scheduler;
    private final GatewayMetrics metrics;
    private final ArrayList<ActiveSession> excessSessions = new ArrayList<>();
    private long excessDueNs;
    private long orderSheddingEndNs = Long.MIN_VALUE;
    private long nextScanNs = Long.MIN_VALUE;
    private int scanRejectCount;
    private long urgentWaitNs;
    private long cancelRunWaitNs;
    private boolean isLightFirmOverdue;
    private boolean hasLongWait;

    /** The untransmitted bytes of an average waiting firm, as of the current scan. */
    private long meanFirmBytes;

    SheddingPolicy(ClusterClient client, LoopClock clock, TransmitScheduler scheduler, GatewayMetrics metrics) {
        this.metrics = metrics;
        this.clock = clock;
        this.client = client;
        this.scheduler = scheduler;
    }

    /** A request that {@code isExcess} exceeds its firm's rate, and suspends its session's transmission until it is rejected. */
    void onRequestQueued(ActiveSession session, boolean isExcess) {
        client.onRequestQueued();
        if (isExcess && !session.hasExcess) {
            session.hasExcess = true;
            excessDueNs = excessSessions.isEmpty() ? clock.getNowNs() + EXCESS_INTERVAL_NS : excessDueNs;
            excessSessions.add(session);
        }
    }

    /** Lets the scheduler transmit, and takes note of what the firms got. */
    void transmitRequests() {
        double startTime = scheduler.getVirtualTime();
        scheduler.transmitRequests();
        client.addFirmRequests((scheduler.getVirtualTime() - startTime) / FirmQueue.LIGHT_FIRM_WEIGHT);
    }

    boolean hasWaitingRequests() {
        return !excessSessions.isEmpty() || (scheduler.hasBacklog() && client.getCommittingNs() > 0);
    }

    /** Tells whether a request has waited so long under a committing leader that its reject is likely. */
    boolean hasLongWait() {
        return hasLongWait && client.getCommittingNs() > 0;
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
        if (client.getCommittingNs() > 0 && nowNs >= nextScanNs) {
            nextScanNs = nowNs + SCAN_INTERVAL_NS;
            scanRejectCount = 0;
            cancelRunWaitNs = Math.clamp(urgentWaitNs / 2, MIN_CANCEL_RUN_WAIT_NS, MAX_CANCEL_RUN_WAIT_NS);
            urgentWaitNs = 0;
            isLightFirmOverdue = false;
            hasLongWait = false;
            measureQueues();
            for (FirmQueue firm : scheduler.getWaitingFirms()) {
                scanFirm(firm, nowNs);
            }
            for (FirmQueue firm : scheduler.getBlockedFirms()) {
                measureQueue(firm);
                firm.sessions.forEach(session -> shedIfOverdue(session, nowNs));
            }
            for (ActiveSession session : scheduler.getBlockedSessions()) {
                shedIfOverdue(session, nowNs);
            }
            client.setUrgentWaitNs(urgentWaitNs);
            client.setLightFirmOverdue(isLightFirmOverdue);
        }
    }

    private void measureQueues() {
        long totalBytes = 0;
        for (FirmQueue firm : scheduler.getWaitingFirms()) {
            measureQueue(firm);
            totalBytes += firm.untransmittedBytes;
        }
        meanFirmBytes = totalBytes / Math.max(1, scheduler.getWaitingFirms().size());
    }

    private static void measureQueue(FirmQueue firm) {
        firm.untransmittedBytes = 0;
        for (ActiveSession session : firm.sessions) {
            firm.untransmittedBytes += session.getFlow().getQueue().getUntransmittedBytes();
        }
    }

    private void scanFirm(FirmQueue firm, long nowNs) {
        boolean isOverdue = false;
        for (ActiveSession session : firm.sessions) {
            long waitNs = shedIfOverdue(session, nowNs);
            if (waitNs == 0) {
                continue;
            }
            isOverdue = true;
            scheduler.scheduleOverdueSession(session);
            if (session.queuedAsOverdue || scheduler.isLight(firm)) {
                urgentWaitNs = Math.max(urgentWaitNs, waitNs);
            }
        }
        isLightFirmOverdue |= isOverdue && scheduler.isLight(firm);
        if (!isOverdue) {
            firm.promptNs = nowNs;
        }
    }

    /** Returns the wait of the session's first untransmitted request, or 0 unless that is overdue. */
    private long shedIfOverdue(ActiveSession session, long nowNs) {
        long waitNs = Math.min(session.getFlow().getTransmitWaitNs(), client.getCommittingNs());
        if (waitNs < TransmitScheduler.OVERDUE_NS) {
            return 0;
        }
        hasLongWait |= waitNs >= Deadlines.MIN_LEADER_WAIT_NS;
        if (!canShedEarly(session, nowNs)) {
            return waitNs;
        }
        FirmQueue firm = session.getFirmQueue();
        if (exceedsOverloadShare(firm, nowNs) || session.hasWaitedTooLong(waitNs)) {
            firm.account.startShedding();
        }
        if (firm.account.isShedding() && scheduler.isLight(firm) && hasLongQueue(firm)) {
            firm.markHeavy(/* spreadPercent= */ 100, nowNs);
        }
        if (firm.account.isShedding() && isRunDue(session, waitNs, nowNs)) {
            shedQueue(session, nowNs);
        }
        return waitNs;
    }

    /** Queries alone are refused early only while orders or their firm are. Otherwise they wait for as long as an answer can come in time. */
    private boolean canShedEarly(ActiveSession session, long nowNs) {
        return !session.getFlow().getQueue().hasOnlyQueries()
                || nowNs < orderSheddingEndNs
                || session.getFirmQueue().account.isShedding()
                || session.getInputWaitNs() >= Deadlines.MAX_INPUT_WAIT_NS;
    }

    /** The leader counts only admitted requests, so it can take the heaviest firm for a light one if a disk or a link is the limit. */
    private boolean hasLongQueue(FirmQueue firm) {
        return !firm.sessions.isEmpty() && firm.untransmittedBytes >= Math.max(LONG_RUN_BYTES, meanFirmBytes);
    }

    private boolean exceedsOverloadShare(FirmQueue firm, long nowNs) {
        return client.isLeaderOverloaded() && firm.isHeavy(nowNs) && nowNs - firm.promptNs >= MIN_OVERDUE_PERIOD_NS;
    }

    /** A run of rejects costs the matchers about as much as an order, so short ones could take all of their time. */
    private boolean isRunDue(ActiveSession session, long waitNs, long nowNs) {
        RequestQueue queue = session.getFlow().getQueue();
        // While the cancels of the last run still wait, another one lets none pass.
        long minIntervalNs = queue.isNextUrgent() ? BACKLOG_RUN_INTERVAL_NS : TransmitScheduler.OVERDUE_NS;
        if (session.shedNs > nowNs - minIntervalNs || scanRejectCount >= MAX_REJECTS_PER_SCAN) {
            return false;
        }
        return queue.getUntransmittedBytes() >= LONG_RUN_BYTES
                || waitNs >= MAX_RUN_WAIT_NS
                || (waitNs >= cancelRunWaitNs && queue.getUntransmittedCancelCount() > 0);
    }

    /** Rejects what saves the matchers work, and makes the rest urgent. A rejected replace saves none, because its ClOrdID is stored. */
    private void shedQueue(ActiveSession session, long nowNs) {
        RequestQueue queue = session.getFlow().getQueue();
        boolean rejectsRun = !scheduler.isLight(session.getFirmQueue()) && hasLongRun(queue);
        long maxWaitNs = Deadlines.MAX_SHED_WAIT_NS - session.getInputWaitNs();
        session.shedNs = nowNs;
        scanRejectCount += rejectRequests(
                session,
                (_, offset) ->
                        (rejectsRun && queue.isOrderOrQuery(offset)) || nowNs - queue.getArrivalNs(offset) >= maxWaitNs
                                ? RefusalPolicy.Action.REFUSE
                                : RefusalPolicy.Action.KEEP);
        queue.markAllUrgent();
    }

    private static boolean hasLongRun(RequestQueue queue) {
        int runLength = 0;
        for (int offset = queue.findFirstUntransmitted();
                offset != RequestQueue.NO_OFFSET && runLength < MIN_RUN_LENGTH;
                offset = queue.findNextUntransmitted(offset)) {
            runLength += queue.isOrderOrQuery(offset) ? 1 : 0;
        }
        return runLength == MIN_RUN_LENGTH;
    }

    private int rejectRequests(ActiveSession session, RefusalPolicy policy) {
        boolean hasOnlyQueries = session.getFlow().getQueue().hasOnlyQueries();
        int rejectCount = session.refuseRequests(policy);
        if (rejectCount > 0) {
            orderSheddingEndNs = hasOnlyQueries ? orderSheddingEndNs : clock.getNowNs() + ORDER_SHEDDING_TIMEOUT_NS;
            session.getFirmQueue().account.onRequestsShed(rejectCount);
            metrics.shedRequests.add(rejectCount);
        }
        return rejectCount;
    }
}
