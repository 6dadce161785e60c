package io.holdfast.gateway.order;

/** What the {@link OrderTable} records about the entries of one {@link OrderCache}. */
final class OrderOwner {
    final int id;
    long openOrderCount;
    /** An open order or one of its ClOrdIDs is missing, because the table had no room for it. */
    boolean hasDroppedOrders;
    /** The latest finishTimeNs of an order that has lost a ClOrdID for lack of room. */
    long evictedFinishTimeNs = Long.MIN_VALUE;

    /** The start of the first trading day on which {@link #hasDroppedOrders} was set. The key filter covers only that day. */
    long dropDayStartNs = Long.MAX_VALUE;

    /** The {@link MissingKeyFilter} has had a key of this owner. */
    boolean hasMissingKeys;

    OrderOwner(int id) {
        this.id = id;
    }
}
