package io.holdfast.records;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the order of each message in one pass over a session's trail. A reject or a notice may name its order only by a
 * ClOrdID, which leads to that order until the first close after its end.
 */
final class OrderResolver {
    /** The OrdStatus of a filled, cancelled, refused or expired order. */
    private static final String FINAL_STATUSES = "248C";

    private static final byte STATUS_EXPIRED = 'C';

    private final Set<String> trackedClOrdIds;
    private final NavigableSet<Long> closeTimesNs;
    private final Map<String, Binding> bindingsByClOrdId = new HashMap<>();

    /** For each order with a binding, the close that frees its ClOrdIDs, or Long.MAX_VALUE if there is none. */
    private final Map<OrderKey, Long> releaseTimesNs = new HashMap<>();

    /** Requests that reached no order have {@code orderId} 0, and the ClOrdID and the day's close that they share. */
    record OrderKey(long orderId, String clOrdId, long closeTimeNs) {
        static OrderKey ofOrderId(long orderId) {
            return new OrderKey(orderId, "", 0);
        }
    }

    /** Unless {@code isUsedUp}, the next request with that ClOrdID takes it. */
    private record Binding(OrderKey order, boolean isUsedUp) {}

    /** {@code trackedClOrdIds} must have every ClOrdID by which a reject or a notice without an OrderID names its order. */
    OrderResolver(Set<String> trackedClOrdIds, NavigableSet<Long> closeTimesNs) {
        this.trackedClOrdIds = trackedClOrdIds;
        this.closeTimesNs = closeTimesNs;
    }

    /** Lets {@code clOrdId} lead to an order from before the trail. */
    void bindClOrdId(String clOrdId, long orderId) {
        bindingsByClOrdId.put(clOrdId, new Binding(OrderKey.ofOrderId(orderId), /* isUsedUp= */ true));
        releaseTimesNs.put(OrderKey.ofOrderId(orderId), Long.MAX_VALUE);
    }

    /** Returns null for a message with neither an OrderID nor a ClOrdID. {@code orderId} is 0 if {@code record} has none. */
    @Nullable
    OrderKey resolveOrder(AuditRecord record, long orderId) {
        List<String> clOrdIds = record.listClOrdIds();
        if (clOrdIds.isEmpty()) {
            return orderId == 0 ? null : OrderKey.ofOrderId(orderId);
        }
        long timeNs = record.getTransactTimeNs();
        OrderKey order = orderId == 0 ? findOrderByClOrdId(record, timeNs) : OrderKey.ofOrderId(orderId);
        String clOrdId = clOrdIds.getFirst();
        if (trackedClOrdIds.contains(clOrdId) && takesClOrdId(record, findBinding(clOrdId, timeNs))) {
            bindingsByClOrdId.put(clOrdId, new Binding(order, record.usesUpClOrdId()));
            releaseTimesNs.putIfAbsent(order, order.orderId() == 0 ? order.closeTimeNs() : Long.MAX_VALUE);
        }
        if (record.isReport() && releaseTimesNs.containsKey(order)) {
            byte ordStatus = record.wrapReport().ordStatus();
            if (ordStatus == STATUS_EXPIRED && record.wrapReport().timeInForce() != TimeInForce.GOOD_TILL_CANCEL) {
                releaseTimesNs.put(order, Long.MIN_VALUE);
            } else if (FINAL_STATUSES.indexOf(ordStatus) >= 0) {
                releaseTimesNs.merge(order, findNextCloseNs(timeNs), Math::min);
            }
        }
        return order;
    }

    private OrderKey findOrderByClOrdId(AuditRecord record, long timeNs) {
        String clOrdId = record.listClOrdIds().getLast();
        Binding binding = record.namesOrderOnlyByClOrdId() ? findBinding(clOrdId, timeNs) : null;
        return binding == null ? new OrderKey(0, clOrdId, findNextCloseNs(timeNs)) : binding.order();
    }

    private @Nullable Binding findBinding(String clOrdId, long timeNs) {
        Binding binding = bindingsByClOrdId.get(clOrdId);
        return binding != null && timeNs <= releaseTimesNs.getOrDefault(binding.order(), Long.MAX_VALUE)
                ? binding
                : null;
    }

    private long findNextCloseNs(long timeNs) {
        Long closeNs = closeTimesNs.ceiling(timeNs);
        return closeNs == null ? Long.MAX_VALUE : closeNs;
    }

    private static boolean takesClOrdId(AuditRecord record, @Nullable Binding current) {
        if (!record.isReport()) {
            return current == null || !current.isUsedUp();
        }
        ReportDecoder report = record.wrapReport();
        return Messages.isOrderEvent(report) && report.reason() != Reason.DUPLICATE_CL_ORD_ID;
    }
}
