package io.holdfast.engine.matching;

import io.holdfast.engine.matching.clordid.ClOrdIdResolver;
import io.holdfast.engine.matching.history.OrderHistory;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.protocol.sbe.Reason;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Answers a drop copy's OrderStatusRequest from the orders of the sessions that it copies, several of which may have used one ClOrdID. */
final class DropCopyStatus {
    /** A search is charged like a mass status, so that it cannot stall other firms. Passing another firm's session costs little. */
    private static final int SKIPPED_SESSIONS_PER_STEP = 100;

    private static final int MAX_PREFETCHED_SESSION_COUNT = 256;
    private static final int NO_SESSION = -1;

    private final MatchingState state;
    private final Orders orders;
    private final ClOrdIdResolver resolver;
    private final SweepScheduler sweeps;
    private final ReportWriter reports;
    private final IntPredicate isVenueDropCopy;

    // The progress of restoreNamedOrders in the current request.
    private int restoredSessionCount;
    private int prefetchedSessionCount;

    DropCopyStatus(
            MatchingState state,
            ClOrdIdResolver resolver,
            SweepScheduler sweeps,
            ReportWriter reports,
            IntPredicate isVenueDropCopy) {
        this.state = state;
        this.orders = state.orders;
        this.resolver = resolver;
        this.sweeps = sweeps;
        this.reports = reports;
        this.isVenueDropCopy = isVenueDropCopy;
    }

    /** Restores what {@link #answerRequest} looks up in the history. Returns false if it must be called again. */
    boolean restoreNamedOrders(Request request) {
        OrderHistory history = state.history;
        if (!history.restoreOrderId(request.orderId, request.sessionId)) {
            return false;
        }
        int ownerId = findOwnerByOrderId(request);
        if (ownerId != NO_SESSION) {
            return history.restoreClOrdId(ownerId, request.clOrdId, request.sessionId);
        }
        int sessionCount = sweeps.hasStatusCredit(request.sessionId) ? state.policies.getSessionCount() : 0;
        for (; restoredSessionCount < sessionCount; restoredSessionCount++) {
            if (isCopied(restoredSessionCount, request.sessionId)
                    && !history.restoreClOrdId(restoredSessionCount, request.clOrdId, request.sessionId)) {
                prefetchSessions(request, Math.min(sessionCount, restoredSessionCount + MAX_PREFETCHED_SESSION_COUNT));
                return false;
            }
        }
        restoredSessionCount = 0;
        prefetchedSessionCount = 0;
        return true;
    }

    private void prefetchSessions(Request request, int endSessionId) {
        prefetchedSessionCount = Math.max(prefetchedSessionCount, restoredSessionCount);
        for (; prefetchedSessionCount < endSessionId; prefetchedSessionCount++) {
            if (isCopied(prefetchedSessionCount, request.sessionId)) {
                state.history.prefetchClOrdId(prefetchedSessionCount, request.clOrdId, request.sessionId);
            }
        }
    }

    /** Returns the copied session whose order has the request's OrderID, if that is of today, or NO_SESSION. */
    private int findOwnerByOrderId(Request request) {
        int order = state.heldCancelTargets.findTodaysOrder(request.orderId);
        return order != 0 && isCopied(orders.getSessionId(order), request.sessionId)
                ? orders.getSessionId(order)
                : NO_SESSION;
    }

    void answerRequest(Request request) {
        int ownerId = findOwnerByOrderId(request);
        if (ownerId != NO_SESSION) {
            answerFromSessions(request, new int[] {ownerId}, /* isOrderIdKnown= */ true);
            return;
        }
        int sessionCount = state.policies.getSessionCount();
        int stepCount =
                isVenueDropCopy.test(request.sessionId) ? sessionCount : 1 + sessionCount / SKIPPED_SESSIONS_PER_STEP;
        if (sweeps.tryChargeStatusSteps(request.sessionId, stepCount)) {
            int[] sessionIds = IntStream.range(0, sessionCount)
                    .filter(sessionId -> isCopied(sessionId, request.sessionId))
                    .toArray();
            answerFromSessions(request, sessionIds, /* isOrderIdKnown= */ false);
        } else {
            reports.refuseStatusRequest(request, Reason.THROTTLED);
        }
    }

    private void answerFromSessions(Request request, int[] sessionIds, boolean isOrderIdKnown) {
        int[] namedOrders = Arrays.stream(sessionIds)
                .map(sessionId -> resolver.findOrderOfSession(sessionId, request.clOrdId))
                .filter(order -> order != 0)
                .toArray();
        int[] candidates = Arrays.stream(namedOrders)
                .filter(order -> request.orderId != 0
                        ? orders.getOrderId(order) == request.orderId
                        : namedOrders.length == 1 || hasSymbolAndSide(order, request))
                .toArray();
        if (candidates.length == 1) {
            reports.reportCopiedOrder(request, candidates[0]);
        } else if (namedOrders.length > 0 || isOrderIdKnown || request.clOrdId.isEmpty()) {
            reports.refuseStatusRequest(request, Reason.ORDER_NOT_IDENTIFIED);
        } else {
            reports.reportAnswer(request, 0, FixCodes.EXEC_ORDER_STATUS, Reason.UNKNOWN_ORDER);
        }
    }

    private boolean isCopied(int sessionId, int dropCopyId) {
        return state.policies.getFirmId(sessionId) == state.policies.getFirmId(dropCopyId)
                || isVenueDropCopy.test(dropCopyId);
    }

    private boolean hasSymbolAndSide(int order, Request request) {
        return request.instrument != null
                && request.instrument.index() == orders.getInstrumentIndex(order)
                && request.side == orders.getSide(order);
    }
}
