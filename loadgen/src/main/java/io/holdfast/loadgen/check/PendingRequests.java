package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The cancels and replaces of one session that have a pending notice and no outcome yet. They decide OrdStatus(39). */
final class PendingRequests {
    private record Notice(int requestIndex, int noticeIndex, byte ordStatus) {}

    private final SessionHistory history;
    private final Event event = new Event();

    /** By the event index of the new order. */
    private final Map<Integer, List<Notice>> noticesByOrder = new HashMap<>();

    PendingRequests(SessionHistory history) {
        this.history = history;
    }

    void addNotice(Event notice) {
        noticesByOrder
                .computeIfAbsent(findOrderIndex(notice.getLink()), _ -> new ArrayList<>())
                .add(new Notice(notice.getLink(), notice.getIndex(), notice.getExecType()));
    }

    void removeRequest(int requestIndex) {
        if (!noticesByOrder.isEmpty()) {
            noticesByOrder.computeIfPresent(findOrderIndex(requestIndex), (_, notices) -> {
                notices.removeIf(notice -> notice.requestIndex() == requestIndex);
                return notices.isEmpty() ? null : notices;
            });
        }
    }

    /** Returns whether {@code report} has the status of {@code order}, or that of a pending request while it is open. */
    boolean hasValidStatus(Event report, OrderState order) {
        return report.getOrdStatus() == order.status
                || (order.isOpen()
                        && listNotices(order).stream().anyMatch(notice -> notice.ordStatus() == report.getOrdStatus()));
    }

    /** Returns whether {@code report} was first sent after a pending notice for {@code order}, on its connection. */
    boolean followsNotice(Event report, OrderState order) {
        return !report.hasFlag(Event.POSS_DUP | Event.POSS_RESEND)
                && listNotices(order).stream()
                        .anyMatch(notice ->
                                isOriginalOnConnectionOf(notice.noticeIndex(), report) && !isRejectedAsUnknown(notice));
    }

    boolean isOneConnection(int firstIndex, int lastIndex) {
        return IntStream.range(firstIndex, lastIndex)
                .noneMatch(index -> history.getEvent(index, event).getType() == EventType.DISCONNECTED);
    }

    private boolean isOriginalOnConnectionOf(int noticeIndex, Event report) {
        return noticeIndex < report.getIndex()
                && !history.getEvent(noticeIndex, event).hasFlag(Event.POSS_DUP)
                && isOneConnection(noticeIndex, report.getIndex());
    }

    /** A request that names a replace which no matcher ever saw has no order. ORDER_LOST checks each such reject. */
    private boolean isRejectedAsUnknown(Notice notice) {
        return IntStream.range(notice.noticeIndex(), history.getEventCount())
                .anyMatch(index -> history.getEvent(index, event).getType() == EventType.CANCEL_REJECT
                        && event.getLink() == notice.requestIndex()
                        && event.getOrdStatus() == Codes.REJECTED);
    }

    private List<Notice> listNotices(OrderState order) {
        return noticesByOrder.getOrDefault(order.requestIndex, List.of());
    }

    /** Follows OrigClOrdID back to the new order, which may not be acknowledged yet. */
    private int findOrderIndex(int requestIndex) {
        history.getEvent(requestIndex, event);
        while (event.getOrigClOrdId() > 0) {
            history.getEvent(event.getOrigClOrdId(), event);
        }
        return event.getIndex();
    }
}
