package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** The cancels and replaces of one session that have a pending notice and no outcome yet. They decide OrdStatus(39). */
final class PendingRequests {
    private record Notice(int requestIndex, int origClOrdId, int noticeIndex, byte ordStatus, boolean isResent) {}

    private final SessionHistory history;
    private final GatewayRecords records;
    private final ClOrdIdChains chains;
    private final Event event = new Event();
    private final IntHashSet requestIndexes = new IntHashSet();

    /** By the event index of the new order. */
    private final Map<Integer, List<Notice>> noticesByOrder = new HashMap<>();

    /** By the event index of the request: the order whose OrderID its notice has. */
    private final Map<Integer, OrderState> identifiedOrders = new HashMap<>();

    PendingRequests(SessionHistory history, GatewayRecords records, ClOrdIdChains chains) {
        this.history = history;
        this.records = records;
        this.chains = chains;
    }

    /** {@code order} is null if it is not acknowledged yet. */
    void addNotice(Event request, Event notice, @Nullable OrderState order) {
        requestIndexes.add(request.getIndex());
        Notice entry = new Notice(
                request.getIndex(),
                request.getOrigClOrdId(),
                notice.getIndex(),
                notice.getExecType(),
                notice.hasFlag(Event.POSS_DUP));
        addToCandidates(entry, request.getIndex());
        if (order != null && order.hasOrderIdOf(notice)) {
            identifiedOrders.put(request.getIndex(), order);
        }
    }

    void removeRequest(int requestIndex) {
        if (requestIndexes.remove(requestIndex)) {
            identifiedOrders.remove(requestIndex);
        }
    }

    /** Tells whether a Logon between {@code request} and {@code outcome} may have reached none of its copies. */
    boolean mayBeOvertaken(Event request, Event outcome) {
        return records.mayMissCopiesAtLogon(request.getIndex(), outcome.getIndex());
    }

    boolean isPending(int requestIndex) {
        return requestIndexes.contains(requestIndex);
    }

    /** Returns the order whose OrderID the notice of a pending request has. */
    @Nullable
    OrderState findIdentifiedOrder(int requestIndex) {
        return isPending(requestIndex) ? identifiedOrders.get(requestIndex) : null;
    }

    /** Returns whether {@code report} has the status of {@code order}, or that of a pending request while it is open. */
    boolean hasValidStatus(Event report, OrderState order) {
        return report.getOrdStatus() == order.status
                || (order.isOpen()
                        && listNotices(order, report).stream()
                                .anyMatch(notice -> notice.ordStatus() == report.getOrdStatus()));
    }

    /** Returns whether {@code report} was first sent after a pending notice for {@code order}, on its connection. */
    boolean followsNotice(Event report, OrderState order) {
        return !report.hasFlag(Event.POSS_DUP | Event.POSS_RESEND)
                && listNotices(order, report).stream()
                        .anyMatch(notice -> !notice.isResent()
                                && notice.noticeIndex() < report.getIndex()
                                && records.isOneConnection(notice.noticeIndex(), report.getIndex())
                                && isNoticeFor(order, notice, report));
    }

    private boolean isNoticeFor(OrderState order, Notice notice, Event report) {
        OrderState identifiedOrder = identifiedOrders.get(notice.requestIndex());
        return identifiedOrder != null
                ? identifiedOrder.equals(order)
                : chains.mustLeadToOrder(notice.origClOrdId(), notice.requestIndex(), report);
    }

    private List<Notice> listNotices(OrderState order, Event report) {
        return noticesByOrder.getOrDefault(order.requestIndex, List.of()).stream()
                .filter(notice -> isPending(notice.requestIndex())
                        && order.equals(chains.findOrder(notice.origClOrdId(), notice.requestIndex(), report)))
                .toList();
    }

    /** Follows OrigClOrdID back to each new order that it may name. A reused ClOrdID has two requests. */
    private void addToCandidates(Notice notice, int requestIndex) {
        OrderState order = chains.getOrder(requestIndex);
        int origClOrdId = history.getEvent(requestIndex, event).getOrigClOrdId();
        if (order != null || origClOrdId == 0) {
            noticesByOrder
                    .computeIfAbsent(order != null ? order.requestIndex : requestIndex, _ -> new ArrayList<>())
                    .add(notice);
            return;
        }
        int reuseIndex = history.getEvent(origClOrdId, event).getLink();
        addToCandidates(notice, origClOrdId);
        if (reuseIndex != 0 && reuseIndex < requestIndex) {
            addToCandidates(notice, reuseIndex);
        }
    }
}
