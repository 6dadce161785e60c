package io.holdfast.gateway.cluster;

/** The two kinds of bulk read, which take turns separately so that a long resend delays no Logon. */
public record ReplicaFetches(FetchScheduler resends, FetchScheduler openOrders) {
    /** After a takeover, hundreds of sessions each need one fetch for their gap fill. Four followers serve two at a time. */
    private static final int RESEND_SLOT_COUNT = 8;

    private static final int OPEN_ORDER_SLOT_COUNT = 4;
    private static final long OPEN_ORDER_TIMEOUT_NS = 300_000_000L;

    /** A resend may wait for a busy disk, and repeating it would add to that disk's queue. */
    private static final long RESEND_TIMEOUT_NS = 1_000_000_000L;

    public ReplicaFetches(ClusterClient client, long nowNs) {
        this(
                new FetchScheduler(client, RESEND_SLOT_COUNT, RESEND_TIMEOUT_NS, nowNs),
                new FetchScheduler(client, OPEN_ORDER_SLOT_COUNT, OPEN_ORDER_TIMEOUT_NS, nowNs));
    }

    public void doWork(long nowNs) {
        resends.doWork(nowNs);
        openOrders.doWork(nowNs);
    }

    public boolean hasWaitingFetches() {
        return resends.hasWaitingFetches() || openOrders.hasWaitingFetches();
    }
}
