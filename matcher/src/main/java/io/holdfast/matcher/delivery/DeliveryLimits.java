package io.holdfast.matcher.delivery;

/**
 * Flow control of one gateway link. Bulk traffic is catch-up, resends, open orders and session definitions.
 *
 * @param maxWindowBytes the request bytes that one gateway may have uncommitted
 * @param totalWindowBytes the same for all gateways together. A new leader may have to apply this much before it serves.
 * @param reportQueueBytes the queued bytes beyond which a session lags instead of receiving reports; the rest of the
 *     link's send buffer is left for status messages and for the fetches in progress
 * @param bulkStepBytes the bulk bytes of all links together after which a loop iteration starts no more
 * @param bulkBytesPerSecond the rate limit of catch-up, and separately of fetches, which keeps the socket's buffer from
 *     filling up ahead of live reports
 */
public record DeliveryLimits(
        int maxWindowBytes, int totalWindowBytes, int reportQueueBytes, int bulkStepBytes, long bulkBytesPerSecond) {
    public static final DeliveryLimits DEFAULT = new DeliveryLimits(512 << 10, 2 << 20, 1 << 20, 64 << 10, 48L << 20);

    /** For simulations: a few dozen orders reach each limit. */
    public static final DeliveryLimits SMALL = new DeliveryLimits(4 << 10, 16 << 10, 8 << 10, 2 << 10, 4L << 20);

    /** The gateways with a link share the total. Each gets at most twice its usual part, for the sessions of one lost gateway. */
    int getWindowBytes(int gatewayCount, int linkCount) {
        int partCount = Math.max(linkCount, Math.ceilDiv(gatewayCount, 2));
        return Math.min(maxWindowBytes, totalWindowBytes / Math.max(1, partCount));
    }
}
