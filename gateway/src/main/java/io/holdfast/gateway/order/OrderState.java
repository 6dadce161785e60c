package io.holdfast.gateway.order;

/** An order as its last report showed it. A reusable holder, which an {@link OrderCache} fills. */
public final class OrderState {
    public long orderId;
    public long averagePrice;
    public int orderQuantity;
    public int cumulativeQuantity;
    public int leavesQuantity;
    public byte ordStatus;

    /** Kept only while the order is open. */
    boolean survivesClose;

    /** The log time of the report, which is kept once the order has finished: its ClOrdIDs belong to that trading day. */
    long finishTimeNs;

    /** The inbound MsgSeqNum of an order that awaits its acknowledgement, and so has no OrderID yet. */
    long pendingSeqNum;
}
