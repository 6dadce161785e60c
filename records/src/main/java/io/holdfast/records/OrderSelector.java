package io.holdfast.records;

import io.holdfast.protocol.sbe.TimeInForce;
import io.holdfast.records.OrderResolver.OrderKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Selects the messages of the orders that ever had a ClOrdID, or of the order with an OrderID. Either may be null. */
final class OrderSelector {
    private static final byte EXEC_TYPE_NEW = '0';

    private final @Nullable String clOrdId;
    private final @Nullable Long orderId;
    private final NavigableSet<Long> closeTimesNs = new TreeSet<>();
    private final Set<String> trackedClOrdIds = new HashSet<>();
    private final OrderResolver resolver = new OrderResolver(trackedClOrdIds, closeTimesNs);

    /** The orders of the messages that have {@link #clOrdId}. */
    private final Set<OrderKey> namedOrders = new HashSet<>();

    /** For each pending notice without an OrderID, that of its outcome. */
    private final Map<DirectBuffer, Long> orderIdsByNotice = new HashMap<>();

    /** The tracked ClOrdIDs of the orders that were acknowledged before the trail begins. */
    private final Map<String, Long> earlierOrderIdsByClOrdId = new HashMap<>();

    /** The ClOrdIDs by which a response names its order, and whose order the trail does not give. */
    private final Set<String> unboundClOrdIds = new HashSet<>();

    private long firstAcknowledgedOrderId = Long.MAX_VALUE;
    private boolean hasEarlierOrders;

    OrderSelector(@Nullable String clOrdId, @Nullable Long orderId) {
        this.clOrdId = clOrdId;
        this.orderId = orderId;
    }

    /** A replace changes the ClOrdID, so this finds the OrderIDs that tie the chain together. {@code pass} reads the history. */
    void findOrderIds(Consumer<Consumer<AuditRecord>> pass, LongStream dayCloseTimesNs) {
        dayCloseTimesNs.forEach(closeTimesNs::add);
        Map<String, List<DirectBuffer>> openNoticesByRequest = new HashMap<>();
        pass.accept(createOrderFinder(Set.of()).andThen(record -> {
            trackNotice(record, openNoticesByRequest);
            if (record.namesOrderOnlyByClOrdId()) {
                trackedClOrdIds.add(record.listClOrdIds().getLast());
            }
        }));
        if (!trackedClOrdIds.isEmpty()) {
            findEarlierOrders(pass);
            earlierOrderIdsByClOrdId.forEach(resolver::bindClOrdId);
        }
        if (clOrdId != null && !(trackedClOrdIds.isEmpty() && orderIdsByNotice.isEmpty())) {
            namedOrders.clear();
            pass.accept(createOrderFinder(trackedClOrdIds));
        }
    }

    Set<String> getUnboundClOrdIds() {
        return unboundClOrdIds;
    }

    /** Tells, after {@link #findOrderIds}, whether messages from before the trail may tie one of {@code clOrdIds} to the selection. */
    boolean dependsOnEarlierMessages(Set<String> clOrdIds) {
        if (Collections.disjoint(clOrdIds, unboundClOrdIds)) {
            return false;
        }
        if (orderId != null) {
            return orderId < firstAcknowledgedOrderId;
        }
        return namedOrders.isEmpty()
                || namedOrders.stream()
                        .anyMatch(order -> order.orderId() == 0
                                ? unboundClOrdIds.contains(order.clOrdId())
                                : order.orderId() < firstAcknowledgedOrderId);
    }

    /** Tells, if {@link #dependsOnEarlierMessages}, whether the trail has a report of a GTC order that was acknowledged before it. */
    boolean hasEarlierOrders() {
        return hasEarlierOrders;
    }

    /** Takes every message in order, because a BusinessMessageReject names its order only by an earlier ClOrdID. */
    boolean isSelected(AuditRecord record) {
        if (clOrdId == null && orderId == null) {
            return true;
        }
        OrderKey order = resolver.resolveOrder(record, findOrderId(record));
        return order != null
                && (orderId == null || (order.orderId() == orderId && orderId != 0))
                && (clOrdId == null || namedOrders.contains(order));
    }

    /** The first report with a ClOrdID decides. OrderIDs rise, so an earlier order has a lower one than every acknowledged one. */
    private void findEarlierOrders(Consumer<Consumer<AuditRecord>> pass) {
        Set<String> unseenClOrdIds = new HashSet<>(trackedClOrdIds);
        pass.accept(createUnboundClOrdIdFinder().andThen(record -> {
            List<String> clOrdIds = record.listClOrdIds();
            if (!record.isReport() || clOrdIds.isEmpty()) {
                return;
            }
            long reportOrderId = record.getOrderId();
            if (record.wrapReport().execType() == EXEC_TYPE_NEW) {
                firstAcknowledgedOrderId = Math.min(firstAcknowledgedOrderId, reportOrderId);
            }
            boolean isEarlierOrder = reportOrderId != 0 && reportOrderId < firstAcknowledgedOrderId;
            hasEarlierOrders |= isEarlierOrder && record.wrapReport().timeInForce() == TimeInForce.GOOD_TILL_CANCEL;
            if (unseenClOrdIds.remove(clOrdIds.getLast()) && isEarlierOrder) {
                earlierOrderIdsByClOrdId.put(clOrdIds.getLast(), reportOrderId);
            }
            unseenClOrdIds.remove(clOrdIds.getFirst());
        }));
        unboundClOrdIds.removeAll(earlierOrderIdsByClOrdId.keySet());
    }

    private Consumer<AuditRecord> createUnboundClOrdIdFinder() {
        Set<String> unseenClOrdIds = new HashSet<>(trackedClOrdIds);
        return record -> {
            List<String> clOrdIds = record.listClOrdIds();
            if (record.namesOrderOnlyByClOrdId()
                    && findOrderId(record) == 0
                    && unseenClOrdIds.contains(clOrdIds.getLast())) {
                unboundClOrdIds.add(clOrdIds.getLast());
            }
            clOrdIds.forEach(unseenClOrdIds::remove);
        };
    }

    private Consumer<AuditRecord> createOrderFinder(Set<String> clOrdIdsToTrack) {
        OrderResolver passResolver = new OrderResolver(clOrdIdsToTrack, closeTimesNs);
        earlierOrderIdsByClOrdId.forEach(passResolver::bindClOrdId);
        return record -> {
            OrderKey order = passResolver.resolveOrder(record, findOrderId(record));
            if (order != null && clOrdId != null && record.listClOrdIds().contains(clOrdId)) {
                namedOrders.add(order);
            }
        };
    }

    private long findOrderId(AuditRecord record) {
        return record.isPendingNotice()
                ? orderIdsByNotice.getOrDefault(record.message().body(), record.getOrderId())
                : record.getOrderId();
    }

    private void trackNotice(AuditRecord record, Map<String, List<DirectBuffer>> openNoticesByRequest) {
        if (record.isPendingNotice() && record.getOrderId() == 0) {
            openNoticesByRequest
                    .computeIfAbsent(record.getRequestKey(), _ -> new ArrayList<>())
                    .add(record.message().body());
        } else if (record.isReport()) {
            List<DirectBuffer> notices = openNoticesByRequest.getOrDefault(record.getRequestKey(), List.of());
            if (!notices.isEmpty()) {
                orderIdsByNotice.put(notices.removeFirst(), record.getOrderId());
            }
        }
    }
}
