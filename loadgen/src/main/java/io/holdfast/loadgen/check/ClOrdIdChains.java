package io.holdfast.loadgen.check;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/** Maps the ClOrdIDs of one session to its orders, as of the reports so far. A ClOrdID is reused at most once. */
final class ClOrdIdChains {
    /** In place of the index of a request: the report answers none. */
    static final int UNSOLICITED = Integer.MAX_VALUE;

    private final SessionHistory history;
    private final GatewayRecords records;
    private final VenueEvents venueEvents;
    private final Event event = new Event();

    /** By the index of each request that a matcher has accepted or refused for the order. */
    private final @Nullable OrderState[] orders;

    // By the index of the request.
    private final BitSet hasResponse = new BitSet();
    private final BitSet hasCancelReject = new BitSet();
    /** The OrderCancelReject or 150=4 of each request that had no outcome on its own connection. */
    private final Int2IntHashMap lateOutcomeIndexes = new Int2IntHashMap(0);

    private final Int2IntHashMap reuseAcceptanceIndexes = new Int2IntHashMap(0);

    private long lastReportNs = Long.MIN_VALUE;

    ClOrdIdChains(SessionHistory history, GatewayRecords records, VenueEvents venueEvents) {
        this.history = history;
        this.records = records;
        this.venueEvents = venueEvents;
        this.orders = new OrderState[history.getEventCount()];
    }

    void addResponse(Event response) {
        lastReportNs = response.getTimeNs();
        hasResponse.set(response.getLink());
        if (response.getType() == EventType.CANCEL_REJECT) {
            hasCancelReject.set(response.getLink());
        }
        boolean mayAnswerHeldRequest = response.getType() == EventType.CANCEL_REJECT
                || (response.getType() == EventType.EXECUTION_REPORT && response.getExecType() == Codes.CANCELED);
        if (mayAnswerHeldRequest
                && response.getLink() != 0
                && !records.isOneConnection(response.getLink(), response.getIndex())) {
            lateOutcomeIndexes.put(response.getLink(), response.getIndex());
        }
    }

    void addAcceptedRequest(Event request, Event report, OrderState order) {
        orders[request.getIndex()] = order;
        order.lastRequestIndex = Math.max(order.lastRequestIndex, request.getIndex());
        if (request.reusesClOrdId()) {
            reuseAcceptanceIndexes.put(request.getIndex(), report.getIndex());
        }
    }

    void addRefusedRequest(Event request, OrderState order) {
        orders[request.getIndex()] = order;
    }

    @Nullable
    OrderState getOrder(int requestIndex) {
        return orders[requestIndex];
    }

    void forEachOrder(Consumer<OrderState> consumer) {
        for (int index = 0; index < orders.length; index++) {
            OrderState order = orders[index];
            if (order != null && order.requestIndex == index) {
                consumer.accept(order);
            }
        }
    }

    /** A close of the day forgets the orders that have finished before it, and frees their ClOrdIDs. */
    boolean mayBeForgotten(@Nullable OrderState order) {
        return order == null || (!order.isOpen() && mayCloseDaySince(order.lastRequestIndex));
    }

    /** Returns whether the request at {@code reuseIndex} may have been no duplicate when the venue wrote {@code report}. */
    boolean mayBeReused(int clOrdId, int reuseIndex, Event report) {
        if (!hasBusinessReject(clOrdId, EventType.REPLACE)) {
            return mayBeForgotten(orders[clOrdId]);
        }
        OrderState order =
                mustRequestLeadToOrder(clOrdId, reuseIndex, report) ? findOrderOfRequest(clOrdId, report) : null;
        // The gateway's clock dates a refusal without an order.
        return mayMissRecord(clOrdId, reuseIndex, report)
                || (order != null
                        ? mayBeForgotten(order)
                        : mayCloseDaySince(clOrdId) || records.getMaxClockErrorNs(clOrdId, reuseIndex) > 0);
    }

    /** A BusinessMessageReject leaves a new order's ClOrdID free. The reject of its resend does not. */
    boolean mustBeFree(int clOrdId) {
        return hasBusinessReject(clOrdId, EventType.NEW_ORDER) && !event.hasFlag(Event.POSS_DUP);
    }

    /** Returns whether the reuse of the request's ClOrdID may have been committed before the request's own resend. */
    boolean mayFollowItsReuse(Event request, Event report) {
        return request.hasFlag(Event.POSS_DUP)
                && request.getOutcome() == Outcome.BUSINESS_REJECTED
                && findReuseIndex(request.getIndex(), report.getIndex()) != 0;
    }

    /**
     * Returns whether the request names a ClOrdID that is either a duplicate or, after a close that its gateway may have missed, a
     * reuse. It then gets no pending notice. Requires all reports.
     */
    boolean mayNameAmbiguousClOrdId(int requestIndex) {
        return mayBeAmbiguous(history.getEvent(requestIndex, event).getOrigClOrdId(), requestIndex, requestIndex);
    }

    private boolean mayBeAmbiguous(int clOrdId, int namingIndex, int requestIndex) {
        if (clOrdId <= 0) {
            return false;
        }
        int reuseIndex = findReuseIndex(clOrdId, namingIndex);
        // The reuse had no outcome until its local response, so no earlier reload has shown how the matchers decided.
        int undecidedIndex = Math.max(reuseIndex, records.findLocalResponseIndex(reuseIndex, requestIndex));
        OrderState first = orders[clOrdId];
        boolean survivesClose = first != null && first.isOpen() && first.isGoodTillCancelOrDate();
        return (reuseIndex != 0
                        && !survivesClose
                        && !mustBeFree(clOrdId)
                        && records.isOneConnection(reuseIndex, requestIndex)
                        && records.mayLackReload(undecidedIndex, requestIndex, requestIndex))
                || IntStream.of(clOrdId, reuseIndex)
                        .anyMatch(index ->
                                mayBeAmbiguous(history.getEvent(index, event).getOrigClOrdId(), index, requestIndex));
    }

    private boolean hasBusinessReject(int requestIndex, EventType type) {
        return history.getEvent(requestIndex, event).getType() == type
                && event.getOutcome() == Outcome.BUSINESS_REJECTED;
    }

    private boolean mayYieldToReuse(int clOrdId, @Nullable OrderState first, int reuseIndex, Event report) {
        return history.getEvent(clOrdId, event).getOutcome() == Outcome.BUSINESS_REJECTED
                ? mayBeReused(clOrdId, reuseIndex, report)
                : mayCloseDaySince(clOrdId) && (first == null || !first.isOpen());
    }

    private boolean mayCloseDaySince(int requestIndex) {
        return venueEvents.mayCloseDay(
                new Interval(history.getEvent(requestIndex, event).getTimeNs(), lastReportNs));
    }

    /**
     * Returns the order that {@code clOrdId} named in the request at {@code requestIndex}. Where that depends on a close or
     * on a reuse that was in doubt, the OrderID of {@code report} selects one of the two candidates. An open order always
     * keeps its ClOrdIDs.
     */
    @Nullable
    OrderState findOrder(int clOrdId, int requestIndex, Event report) {
        if (clOrdId <= 0) {
            return null;
        }
        OrderState first = findOrderOfRequest(clOrdId, report);
        int reuseIndex = findReuseIndex(clOrdId, requestIndex);
        if (reuseIndex == 0 || !mayYieldToReuse(clOrdId, first, reuseIndex, report)) {
            return first;
        }
        OrderState second = findOrderOfRequest(reuseIndex, report);
        if (!reuseAcceptanceIndexes.containsKey(reuseIndex)) {
            return mustBeFree(clOrdId) || (second != null && second.hasOrderIdOf(report)) ? second : first;
        }
        return !isAcceptedBefore(reuseIndex, requestIndex) && first != null && first.hasOrderIdOf(report)
                ? first
                : second;
    }

    /** Returns whether the venue had to know every request between {@code clOrdId} and its order at {@code report}. */
    boolean mustLeadToOrder(int clOrdId, int requestIndex, Event report) {
        if (clOrdId <= 0) {
            return false;
        }
        int reuseIndex = findReuseIndex(clOrdId, requestIndex);
        if (reuseAcceptanceIndexes.containsKey(reuseIndex)) {
            return true;
        }
        if (reuseIndex != 0
                && history.getEvent(clOrdId, event).getOutcome() == Outcome.BUSINESS_REJECTED
                && mayBeReused(clOrdId, reuseIndex, report)) {
            // Unless the first use was an order that left the ClOrdID free, either use may have been committed first.
            return mustBeFree(clOrdId) && mustRequestLeadToOrder(reuseIndex, requestIndex, report);
        }
        return mustRequestLeadToOrder(clOrdId, requestIndex, report);
    }

    private boolean mustRequestLeadToOrder(int clOrdId, int requestIndex, Event report) {
        if (orders[clOrdId] != null) {
            return true;
        }
        boolean mayBeUnseen = history.getEvent(clOrdId, event).hasFlag(Event.GAP_FILLED) && !hasResponse.get(clOrdId);
        int origClOrdId = event.getOrigClOrdId();
        // The request named one whose only record was then on a node that was down or cut off.
        boolean mayHaveNoOrder =
                lateOutcomeIndexes.get(origClOrdId) > clOrdId && records.mayMissJournal(origClOrdId, clOrdId);
        return !mayBeUnseen
                && !mayHaveNoOrder
                && !hasCancelReject.get(clOrdId)
                && !mayMissRecord(clOrdId, requestIndex, report)
                && mustLeadToOrder(origClOrdId, clOrdId, report);
    }

    /** A gateway writes notices and the pending status of fills from its cache. */
    private boolean mayMissRecord(int clOrdId, int requestIndex, Event report) {
        return (report.isPendingNotice() || report.getExecType() == Codes.TRADE)
                ? records.mayMissRecordInCache(clOrdId, requestIndex, report.getIndex())
                : records.mayMissRecord(clOrdId, requestIndex, report.getIndex());
    }

    /** Returns whether {@code clOrdId} leads to an order without an acknowledgement if a close has allowed each reuse. */
    boolean mayNameUnacknowledgedOrder(int clOrdId, int requestIndex) {
        int reuseIndex = findReuseIndex(clOrdId, requestIndex);
        return IntStream.of(clOrdId, reuseIndex)
                .anyMatch(index -> index != 0
                        && orders[index] == null
                        && (history.getEvent(index, event).getType().isNewOrder()
                                || mayNameUnacknowledgedOrder(event.getOrigClOrdId(), index)));
    }

    private boolean isAcceptedBefore(int reuseIndex, int eventIndex) {
        return reuseAcceptanceIndexes.get(reuseIndex) < eventIndex;
    }

    private @Nullable OrderState findOrderOfRequest(int requestIndex, Event report) {
        OrderState order = orders[requestIndex];
        return order != null
                ? order
                : findOrder(history.getEvent(requestIndex, event).getOrigClOrdId(), requestIndex, report);
    }

    /** Returns the request before {@code limitIndex} that reuses {@code clOrdId}, or 0. */
    private int findReuseIndex(int clOrdId, int limitIndex) {
        int reuseIndex = history.getEvent(clOrdId, event).getLink();
        return reuseIndex < limitIndex ? reuseIndex : 0;
    }
}
