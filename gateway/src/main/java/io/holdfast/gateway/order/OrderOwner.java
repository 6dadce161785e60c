package io.holdfast.gateway.order;

/** What the {@link OrderTable} records about the entries of one {@link OrderCache}. */
final class OrderOwner {
    final int id;
    long openOrderCount;
    /** An open order or one of its ClOrdIDs is missing, because the table had no room for it. */
    boolean hasDroppedOrders;
    /** The latest finishTimeNs of an order that has lost a ClOrdID for lack of room. */
    long evictedFinishTimeNs = Long.MIN_VALUE;

    OrderOwner(int id) {
        this.id = id;
    }
}
