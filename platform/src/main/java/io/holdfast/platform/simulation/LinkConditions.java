package io.holdfast.platform.simulation;

/**
 * What slows one direction of a link or of a node's network interface.
 *
 * @param delayNs one-way delay, in addition to {@link Simulator.Options#networkDelay}
 * @param bitsPerSecond bandwidth, which all connections share through one unbounded FIFO queue
 * @param lossProbability chance that a TCP segment is lost, which delays the stream until its retransmission
 * @param hasSlowStart whether a congestion window limits each connection's unacknowledged bytes
 */
public record LinkConditions(long delayNs, long bitsPerSecond, double lossProbability, boolean hasSlowStart) {
    public static final long UNLIMITED_BANDWIDTH = Long.MAX_VALUE;
    public static final LinkConditions IDEAL = new LinkConditions(0, UNLIMITED_BANDWIDTH, 0, false);

    public LinkConditions {
        if (delayNs < 0 || bitsPerSecond <= 0 || lossProbability < 0 || lossProbability >= 1) {
            throw new IllegalArgumentException(
                    "expected delayNs >= 0, bitsPerSecond > 0 and lossProbability in [0, 1), but got %d, %d and %s"
                            .formatted(delayNs, bitsPerSecond, lossProbability));
        }
    }

    public LinkConditions withDelayNs(long newDelayNs) {
        return new LinkConditions(newDelayNs, bitsPerSecond, lossProbability, hasSlowStart);
    }

    public LinkConditions withBitsPerSecond(long newBitsPerSecond) {
        return new LinkConditions(delayNs, newBitsPerSecond, lossProbability, hasSlowStart);
    }

    public LinkConditions withLossProbability(double newLossProbability) {
        return new LinkConditions(delayNs, bitsPerSecond, newLossProbability, hasSlowStart);
    }

    public LinkConditions withSlowStart() {
        return new LinkConditions(delayNs, bitsPerSecond, lossProbability, true);
    }
}
