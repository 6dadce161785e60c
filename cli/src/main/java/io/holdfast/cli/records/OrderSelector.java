package io.holdfast.cli.records;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Selects the messages of the orders that ever had a ClOrdID, or of the order with an OrderID. Either may be null. */
final class OrderSelector {
    private final @Nullable Long orderId;
    private final boolean hasClOrdId;

    /** The named ClOrdID, and those to which it leads through requests that a gateway refused. */
    private final Set<String> namedClOrdIds = new HashSet<>();

    private final Set<Long> chainOrderIds = new HashSet<>();

    /** The ClOrdIDs that lead to a selected order at the current message. */
    private final Set<String> chainClOrdIds = new HashSet<>();

    /** For each pending notice without an OrderID, that of its outcome. */
    private final Map<DirectBuffer, Long> orderIdsByNotice = new HashMap<>();

    OrderSelector(@Nullable String clOrdId, @Nullable Long orderId) {
        this.orderId = orderId;
        hasClOrdId = clOrdId != null && namedClOrdIds.add(clOrdId);
    }

    /** A replace changes the ClOrdID, so this finds the OrderIDs that tie the chain together. {@code pass} reads the history. */
    void findOrderIds(Consumer<Consumer<AuditRecord>> pass) {
        Map<String, String> refusedOrigClOrdIds = new HashMap<>();
        int namedCount;
        do {
            namedCount = namedClOrdIds.size();
            Map<String, List<DirectBuffer>> openNoticesByRequest = new HashMap<>();
            pass.accept(record -> {
                trackNotice(record, openNoticesByRequest);
                List<String> clOrdIds = record.listClOrdIds();
                if (record.getOrderId() != 0 && !Collections.disjoint(namedClOrdIds, clOrdIds)) {
                    chainOrderIds.add(record.getOrderId());
                } else if (record.isBusinessReject() && clOrdIds.size() == 2) {
                    refusedOrigClOrdIds.put(clOrdIds.getFirst(), clOrdIds.getLast());
                }
            });
            for (String clOrdId : List.copyOf(namedClOrdIds)) {
                String next = refusedOrigClOrdIds.get(clOrdId);
                while (next != null && namedClOrdIds.add(next)) {
                    next = refusedOrigClOrdIds.get(next);
                }
            }
        } while (namedClOrdIds.size() > namedCount);
    }

    /** Takes every message in order, because a BusinessMessageReject names its order only by an earlier ClOrdID. */
    boolean isSelected(AuditRecord record) {
        if (!hasClOrdId && orderId == null) {
            return true;
        }
        List<String> clOrdIds = record.listClOrdIds();
        long recordOrderId = record.isPendingNotice()
                ? orderIdsByNotice.getOrDefault(record.message().body(), record.getOrderId())
                : record.getOrderId();
        boolean isNamed = record.getOrderId() == 0 && orderId == null && !Collections.disjoint(namedClOrdIds, clOrdIds);
        boolean isSelected = isNamed
                || (recordOrderId == 0
                        ? !record.isReport() && !Collections.disjoint(chainClOrdIds, clOrdIds)
                        : (orderId == null || recordOrderId == orderId)
                                && (!hasClOrdId || chainOrderIds.contains(recordOrderId)));
        if (isSelected) {
            chainClOrdIds.addAll(clOrdIds);
        } else {
            clOrdIds.forEach(chainClOrdIds::remove);
        }
        return isSelected;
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
