package io.holdfast.gateway.session;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.order.RequestSubmitter;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.PriorityQueue;

/**
 * Shares the cluster client's window among the firms by start-time fair queueing, so that only the heaviest ones wait. Overdue
 * cancels go ahead of the other firms' turns. See journal/decisions/load-shedding.md.
 */
final class TransmitScheduler {
    /** A request that has waited this long for the window is overdue. */
    static final long OVERDUE_NS = 40_000_000L;

    /** Requests that one session may transmit before the next one's turn. */
    private static final int TURN_REQUEST_COUNT = 16;

    /** Overdue cancels take at most this many slots of the window for each that the turns get. */
    private static final int CANCELS_PER_REQUEST = 3;

    private static final int MAX_CANCEL_BALANCE = CANCELS_PER_REQUEST * TURN_REQUEST_COUNT;

    /** A firm's overdue cancels delay its next turn by at most this many requests of each other firm. */
    private static final double MAX_DEBT = 256;

    private final ClusterClient client;
    private final LoopClock clock;
    private final RequestSubmitter submitter;
    private final PriorityQueue<FirmQueue> firms = new PriorityQueue<>();
    private final ArrayDeque<ActiveSession> overdueSessions = new ArrayDeque<>();
    private double virtualTime;
    private double maxTurnTime;
    private long arrivalCount;
    private int cancelBalance;

    TransmitScheduler(ClusterClient client, LoopClock clock) {
        this.client = client;
        this.clock = clock;
        submitter = client::submit;
    }

    boolean hasBacklog() {
        return !firms.isEmpty();
    }

    /** Returns how many requests a firm would have transmitted if it had always had one waiting. */
    double getVirtualTime() {
        return virtualTime;
    }

    Collection<FirmQueue> getWaitingFirms() {
        return firms;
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
            overdueSessions.add(session);
        }
    }

    /** Returns the count transmitted. */
    int transmitRequests() {
        int requestCount = 0;
        while ((!firms.isEmpty() || !overdueSessions.isEmpty()) && client.hasWindow()) {
            if (!overdueSessions.isEmpty() && (cancelBalance < MAX_CANCEL_BALANCE || firms.isEmpty())) {
                requestCount += serveOverdueSession(overdueSessions.remove());
            } else {
                requestCount += serveFirm(firms.remove());
            }
        }
        if (firms.isEmpty()) {
            virtualTime = maxTurnTime;
            cancelBalance = 0;
        }
        return requestCount;
    }

    private void addFirm(FirmQueue firm) {
        firm.arrivalNumber = arrivalCount++;
        firms.add(firm);
    }

    private int serveFirm(FirmQueue firm) {
        int requestCount = 0;
        virtualTime = firm.turnTime;
        if (firm.debt > 0) {
            firm.turnTime += firm.debt;
            firm.debt = 0;
        } else {
            ActiveSession session = firm.sessions.remove();
            for (; requestCount < TURN_REQUEST_COUNT && canTransmit(session); requestCount++) {
                session.getFlow().transmitNext(submitter);
            }
            firm.turnTime += requestCount * firm.getSpread(clock.getNowNs());
            cancelBalance = Math.max(0, cancelBalance - CANCELS_PER_REQUEST * requestCount);
            session.queuedForTransmit = canTransmit(session);
            if (session.queuedForTransmit) {
                firm.sessions.add(session);
            }
        }
        maxTurnTime = Math.max(maxTurnTime, firm.turnTime);
        if (!firm.sessions.isEmpty()) {
            addFirm(firm);
        }
        return requestCount;
    }

    private int serveOverdueSession(ActiveSession session) {
        int requestCount = 0;
        for (; requestCount < TURN_REQUEST_COUNT && isNextUrgent(session); requestCount++) {
            session.getFlow().transmitNext(submitter);
        }
        cancelBalance += requestCount;
        FirmQueue firm = session.getFirmQueue();
        firm.debt = Math.min(firm.debt + requestCount * firm.getSpread(clock.getNowNs()), MAX_DEBT);
        session.queuedAsOverdue = false;
        scheduleOverdueSession(session);
        return requestCount;
    }

    private static boolean canTransmit(ActiveSession session) {
        return !session.hasExcess && session.getFlow().hasUntransmitted();
    }

    private static boolean isNextUrgent(ActiveSession session) {
        OrderFlow flow = session.getFlow();
        return canTransmit(session)
                && (flow.getQueue().isNextUrgent()
                        || (flow.getTransmitWaitNs() >= OVERDUE_NS
                                && flow.getQueue().isNextCancel()));
    }
}
