package io.holdfast.gateway.session;

import io.holdfast.gateway.admission.FirmWindow;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.order.RequestQueue;
import io.holdfast.gateway.order.RequestSubmitter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.PriorityQueue;
import org.agrona.collections.ArrayListUtil;

/**
 * Shares the cluster client's window among the firms by weighted fair queueing, so that only the heaviest ones wait. Overdue
 * cancels, and the requests that load shedding has kept or an outage has delayed, are <em>urgent</em>, and go ahead of the heavy firms' turns. See journal/decisions/load-shedding.md.
 */
final class TransmitScheduler {
    /** A request that has waited this long for the window is overdue. */
    static final long OVERDUE_NS = 40_000_000L;

    /** Requests that one session may transmit before the next one's turn. */
    private static final int TURN_REQUEST_COUNT = 16;

    /** Urgent requests take at most this many slots of the window for each that the turns get. */
    private static final int URGENT_SLOTS_PER_REQUEST = 7;

    private static final int MAX_URGENT_BALANCE = URGENT_SLOTS_PER_REQUEST * TURN_REQUEST_COUNT;

    /** A firm's urgent requests delay its next turn by at most this many requests of each other firm. */
    private static final double MAX_DEBT = 256 * FirmQueue.LIGHT_FIRM_WEIGHT;

    /** Urgent requests go oldest first. Beyond this wait their sessions take turns, so that one firm's cancels delay no other's for long. */
    private static final long MAX_RANKED_WAIT_NS = 300_000_000L;

    private final ClusterClient client;
    private final LoopClock clock;
    private final RequestSubmitter submitter;
    private final PriorityQueue<FirmQueue> firms = new PriorityQueue<>();
    private final PriorityQueue<ActiveSession> overdueSessions =
            new PriorityQueue<>((first, second) -> Long.compare(first.overdueSinceNs, second.overdueSinceNs));

    /** Those whose next request must follow a record. They still count as queued for transmission. */
    private final ArrayList<ActiveSession> blockedSessions = new ArrayList<>();

    /** Those whose {@link FirmWindow} is full. Their sessions keep their order. */
    private final ArrayList<FirmQueue> blockedFirms = new ArrayList<>();

    private double virtualTime;
    private double maxTurnTime;
    private long arrivalCount;
    private int urgentBalance;

    TransmitScheduler(ClusterClient client, LoopClock clock) {
        this.client = client;
        this.clock = clock;
        submitter = client::submit;
    }

    boolean hasBacklog() {
        return !firms.isEmpty() || !blockedSessions.isEmpty() || !blockedFirms.isEmpty();
    }

    /** Returns how many requests a firm would have transmitted if it had always had one waiting. */
    double getVirtualTime() {
        return virtualTime;
    }

    Collection<FirmQueue> getWaitingFirms() {
        return firms;
    }

    Collection<FirmQueue> getBlockedFirms() {
        return blockedFirms;
    }

    Collection<ActiveSession> getBlockedSessions() {
        return blockedSessions;
    }

    void scheduleSession(ActiveSession session) {
        if (session.queuedForTransmit) {
            return;
        }
        session.queuedForTransmit = true;
        FirmQueue firm = session.getFirmQueue();
        firm.sessions.add(session);
        if (firm.sessions.size() == 1) {
            firm.turnTime = Math.max(firm.turnTime, virtualTime);
            firm.promptNs = clock.getNowNs();
            addFirm(firm);
        }
    }

    void scheduleOverdueSession(ActiveSession session) {
        if (!session.queuedAsOverdue && isNextUrgent(session)) {
            session.queuedAsOverdue = true;
            long waitNs = session.getFlow().getTransmitWaitNs();
            session.overdueSinceNs =
                    clock.getNowNs() - (isFromOutage(waitNs) ? waitNs : Math.min(waitNs, MAX_RANKED_WAIT_NS));
            overdueSessions.add(session);
        }
    }

    void transmitRequests() {
        resumeBlockedSessions();
        resumeBlockedFirms();
        while ((!firms.isEmpty() || !overdueSessions.isEmpty()) && client.hasWindow()) {
            if (!overdueSessions.isEmpty()
                    && (firms.isEmpty() || (urgentBalance < MAX_URGENT_BALANCE && !isLight(firms.element())))) {
                serveOverdueSession(overdueSessions.remove());
            } else {
                serveFirm(firms.remove());
            }
        }
        if (firms.isEmpty()) {
            virtualTime = maxTurnTime;
            urgentBalance = 0;
        }
    }

    /** No firm is light before the leader has named the heavy ones. */
    boolean isLight(FirmQueue firm) {
        return firm.account.areHeavyFirmsNamed(clock.getNowNs()) && !firm.isHeavy(clock.getNowNs());
    }

    private void resumeBlockedSessions() {
        for (int index = blockedSessions.size() - 1; index >= 0; index--) {
            ActiveSession session = blockedSessions.get(index);
            if (!session.getFlow().isBlockedByRecords()) {
                ArrayListUtil.fastUnorderedRemove(blockedSessions, index);
                session.queuedForTransmit = false;
                scheduleSession(session);
            }
        }
    }

    private void resumeBlockedFirms() {
        for (int index = blockedFirms.size() - 1; index >= 0; index--) {
            FirmQueue firm = blockedFirms.get(index);
            if (hasWindow(firm)) {
                ArrayListUtil.fastUnorderedRemove(blockedFirms, index);
                firm.turnTime = Math.max(firm.turnTime, virtualTime);
                addFirm(firm);
            }
        }
    }

    private boolean hasWindow(FirmQueue firm) {
        return firm.account.getWindow().pollCapacity(client.getCommittedNumber(), clock.getNowNs());
    }

    private void addFirm(FirmQueue firm) {
        firm.finishTime = firm.turnTime + firm.getRequestCost(clock.getNowNs());
        firm.arrivalNumber = arrivalCount++;
        firms.add(firm);
    }

    private void serveFirm(FirmQueue firm) {
        virtualTime = Math.max(virtualTime, firm.turnTime);
        if (firm.debt > 0) {
            firm.turnTime += firm.debt;
            firm.debt = 0;
        } else {
            ActiveSession session = firm.sessions.remove();
            int requestCount = 0;
            for (; requestCount < TURN_REQUEST_COUNT && canTransmit(session) && hasWindow(firm); requestCount++) {
                session.getFlow().transmitNext(submitter);
            }
            firm.turnTime += requestCount * firm.getRequestCost(clock.getNowNs());
            urgentBalance = Math.max(0, urgentBalance - URGENT_SLOTS_PER_REQUEST * requestCount);
            if (canTransmit(session)) {
                firm.sessions.add(session);
            } else if (session.getFlow().isBlockedByRecords()) {
                blockedSessions.add(session);
            } else {
                session.queuedForTransmit = false;
            }
        }
        maxTurnTime = Math.max(maxTurnTime, firm.turnTime);
        if (firm.sessions.isEmpty()) {
            return;
        }
        if (hasWindow(firm)) {
            addFirm(firm);
        } else {
            blockedFirms.add(firm);
        }
    }

    private void serveOverdueSession(ActiveSession session) {
        int requestCount = 0;
        for (; requestCount < TURN_REQUEST_COUNT && isNextUrgent(session); requestCount++) {
            session.getFlow().transmitNext(submitter);
        }
        urgentBalance += requestCount;
        FirmQueue firm = session.getFirmQueue();
        firm.debt = Math.min(firm.debt + requestCount * firm.getRequestCost(clock.getNowNs()), MAX_DEBT);
        session.queuedAsOverdue = false;
        scheduleOverdueSession(session);
    }

    private static boolean canTransmit(ActiveSession session) {
        return !session.hasExcess
                && session.getFlow().hasUntransmitted()
                && !session.getFlow().isBlockedByRecords();
    }

    private boolean isNextUrgent(ActiveSession session) {
        RequestQueue queue = session.getFlow().getQueue();
        long waitNs = session.getFlow().getTransmitWaitNs();
        return canTransmit(session)
                && hasWindow(session.getFirmQueue())
                && (queue.isNextUrgent() || (waitNs >= OVERDUE_NS && (queue.isNextCancel() || isFromOutage(waitNs))));
    }

    /** Such a request is near its deadline, which a heavy firm's would pass while the other firms take their turns. */
    private boolean isFromOutage(long waitNs) {
        return waitNs > client.getCommittingNs();
    }
}
