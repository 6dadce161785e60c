package io.holdfast.records;

import io.holdfast.control.CommandException;
import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Finds the archived fills that may have gone out with OrdStatus 6 or E. A run from before cluster version 4 does not store that,
 * and has no run index.
 */
final class PendingStatusCheck {
    private static final byte EXEC_TYPE_TRADE = 'F';

    /** The OrderIDs of the cancels and replaces that have a notice and no outcome. 0 stands for any order. */
    private final Map<String, List<Long>> orderIdsByRequest = new HashMap<>();

    private final Long2LongCounterMap requestCountsByOrderId = new Long2LongCounterMap(0);
    private long uncertainCount;
    private long firstUncertainSeqNum;

    /** Takes every message of the session, in order. */
    void addRecord(AuditRecord record, boolean isPrinted) {
        if (record.isPendingNotice()) {
            PendingNoticeDecoder notice = record.wrapNotice();
            if (notice.requestType() == RequestType.CANCEL || notice.requestType() == RequestType.REPLACE) {
                orderIdsByRequest
                        .computeIfAbsent(record.getRequestKey(), _ -> new ArrayList<>())
                        .add(notice.orderId());
                requestCountsByOrderId.incrementAndGet(notice.orderId());
            }
        } else if (record.isReport() && !requestCountsByOrderId.isEmpty()) {
            ReportDecoder report = record.wrapReport();
            List<Long> orderIds = orderIdsByRequest.getOrDefault(record.getRequestKey(), List.of());
            if (!orderIds.isEmpty()) {
                requestCountsByOrderId.decrementAndGet(orderIds.removeFirst());
            } else if (isPrinted
                    && record.message().seqNum() != 0
                    && record.message().runIndex() < 0
                    && isPendingFill(report)) {
                firstUncertainSeqNum = uncertainCount == 0 ? record.message().seqNum() : firstUncertainSeqNum;
                uncertainCount++;
            }
        }
    }

    /** Fails the command, after its output, if it has printed such a fill. */
    void requireKnownStatuses() {
        if (uncertainCount > 0) {
            throw new CommandException(
                    "the broker may have got 39=6 or E in " + uncertainCount + " of these fills, first in 34="
                            + firstUncertainSeqNum + ": the archive has that status only from cluster version 4 on");
        }
    }

    private boolean isPendingFill(ReportDecoder report) {
        return report.execType() == EXEC_TYPE_TRADE
                && report.leavesQuantity() > 0
                && (requestCountsByOrderId.containsKey(report.orderId()) || requestCountsByOrderId.containsKey(0));
    }
}
