package io.holdfast.gateway.order;

/** An order as its last report showed it. A reusable holder, which an {@link OrderCache} fills. */
public final class OrderState {
    public long orderId;
    public long averagePrice;
    public int orderQuantity;
    public int cumulativeQuantity;
    public int leavesQuantity;
    public byte ordStatus;

    /** For a finished order: a log time within the trading day to which its ClOrdIDs belong. */
    long finishTimeNs;
}
