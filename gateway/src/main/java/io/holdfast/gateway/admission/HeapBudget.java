package io.holdfast.gateway.admission;

/** Divides a gateway's heap among the memories that brokers can make grow. The rest is the collector's headroom. */
public record HeapBudget(long heapBytes) {
    private static final int ORDER_TABLE_PERCENT = 40;
    private static final int BUFFER_PERCENT = 25;

    public long getOrderTableBytes() {
        return heapBytes / 100 * ORDER_TABLE_PERCENT;
    }

    public long getBufferBytes() {
        return heapBytes / 100 * BUFFER_PERCENT;
    }
}
