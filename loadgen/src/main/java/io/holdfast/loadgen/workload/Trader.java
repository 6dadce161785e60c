package io.holdfast.loadgen.workload;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import org.agrona.collections.IntArrayList;

/**
 * One session, as the workload sees it.
 *
 * @param openOrders the latest ClOrdID of each order that may be open; closed ones are removed when they are drawn
 * @param lateRequests the requests with a pending notice or a BusinessMessageReject, if ClOrdIDs are reused
 * @param acceptsOrdersAtTheClose false in FIX 4.2
 */
public record Trader(
        SessionHistory history,
        IntArrayList openOrders,
        IntArrayList lateRequests,
        RequestQueue queue,
        boolean acceptsOrdersAtTheClose) {
    /** Where a session's requests go. */
    public interface RequestQueue {
        /** Queues a request with a fresh ClOrdID. The caller fills in the returned event before the next flush. */
        Event appendRequest(EventType type, long intendedNs);
    }
}
