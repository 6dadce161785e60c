package io.holdfast.loadgen.broker;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.options.AuditSettings;
import io.holdfast.loadgen.workload.OrderGenerator;
import java.util.concurrent.TimeUnit;

/**
 * What one session does after the load. A <em>barrier</em> is a status request for an unused ClOrdID. Requests take
 * effect in order, so its answer follows every report that existed when it was sent.
 */
final class SessionAudit {
    private static final int MAX_SCAN_COUNT = 2048;

    /** The audit saturates the venue. A session with all of its thread's window would wait over 1 s for its firm's share, and be shed. */
    private static final int SESSION_WINDOW = 64;

    private static final long BARRIER_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final BrokerSession session;
    private final SessionHistory history;
    private final GroupContext context;
    private final AuditSettings settings;

    private final int resendMessageCount;
    private int barrierIndex;
    private int scanIndex;
    private int scanLimit;
    private int lostCount;
    private long groupLostCount;

    /** The Logon in whose connection the replay was requested, or 0. */
    private int replayLogonCount;

    SessionAudit(BrokerSession session, double flowShare, GroupContext context) {
        this.session = session;
        this.history = session.getTrader().history();
        this.context = context;
        this.settings = context.options.audit();
        this.resendMessageCount = settings.getResendMessageCount(flowShare);
    }

    void startAudit() {
        barrierIndex = 0;
        scanLimit = history.getEventCount();
        // The requests that are unanswered after the drain were lost at a reset, and take no part of a window.
        lostCount = session.getUnsettledCount();
        groupLostCount = context.metrics.getUnsettledCount();
    }

    /** Sends a barrier if none is in flight, and returns true once one is answered. */
    boolean advanceBarrier(long nowNs) {
        if (barrierIndex != 0) {
            Event barrier = history.getEvent(barrierIndex, context.requestEvent);
            Outcome outcome = barrier.getOutcome();
            if (outcome == Outcome.ACCEPTED || outcome == Outcome.REJECTED) {
                return session.isSynchronized();
            }
            if (isInFlight(barrier) || nowNs - barrier.getTimeNs() < BARRIER_RETRY_DELAY_NS) {
                return false;
            }
        }
        if (session.isActive()) {
            Event barrier = session.appendRequest(EventType.STATUS, nowNs);
            barrier.setSide(Codes.BUY);
            barrierIndex = barrier.getIndex();
        }
        return false;
    }

    /** Sends the next status requests, and returns how many events it scanned. */
    int requestStatuses(long nowNs) {

        int firstIndex = scanIndex;
        int limit = session.isActive() ? Math.min(scanLimit, scanIndex + MAX_SCAN_COUNT) : scanIndex;
        while (scanIndex < limit && isWindowOpen()) {
            Event request = history.getEvent(scanIndex++, context.requestEvent);
            if (request.getType().isOrderRequest() && needsStatus(request)) {
                int clOrdId = request.getType() == EventType.NEW_ORDER ? request.getIndex() : request.getOrigClOrdId();
                OrderGenerator.generateStatusRequest(session.getTrader(), history.getEvent(clOrdId, request), nowNs);
            }
        }
        return scanIndex - firstIndex;
    }

    /** Returns true once the status requests are answered and the replay is complete. */
    boolean advanceAudit(long nowNs) {
        if (scanIndex < scanLimit || !advanceBarrier(nowNs)) {
            return false;
        }
        if (resendMessageCount == 0 || replayLogonCount == session.getLogonCount()) {
            return true;
        }
        replayLogonCount = session.getLogonCount();
        session.requestReplay(resendMessageCount, nowNs);
        return false;
    }

    private boolean isWindowOpen() {
        return session.getUnsettledCount() - lostCount < SESSION_WINDOW
                && context.metrics.getUnsettledCount() - groupLostCount < context.getAuditWindow();
    }

    private static boolean isInFlight(Event request) {
        return request.getOutcome() == Outcome.UNANSWERED && !request.hasFlag(Event.GAP_FILLED);
    }

    private boolean needsStatus(Event request) {
        Outcome outcome = request.getOutcome();
        return outcome == Outcome.UNANSWERED
                || outcome == Outcome.BUSINESS_REJECTED
                || (request.getType() == EventType.NEW_ORDER
                        && context.random.nextDouble() < settings.statusSampleRatio());
    }
}
