package io.holdfast.platform.simulation;

import java.util.concurrent.TimeUnit;

/** One direction of a link or of a network interface: its conditions and its transmit queue. */
final class NetworkHop {
    private LinkConditions conditions = LinkConditions.IDEAL;
    private boolean isIdeal = true;
    private long queueEmptyNs;

    LinkConditions getConditions() {
        return conditions;
    }

    void setConditions(LinkConditions conditions) {
        this.conditions = conditions;
        isIdeal = conditions.equals(LinkConditions.IDEAL);
    }

    boolean isIdeal() {
        return isIdeal;
    }

    /** Queues a packet of {@code byteCount} at {@code nowNs}, and returns the time until it has crossed this hop. */
    long enqueuePacket(int byteCount, long nowNs) {
        if (conditions.bitsPerSecond() == LinkConditions.UNLIMITED_BANDWIDTH) {
            return conditions.delayNs();
        }
        long transmissionNs = TimeUnit.SECONDS.toNanos((long) byteCount * Byte.SIZE) / conditions.bitsPerSecond();
        queueEmptyNs = Math.max(queueEmptyNs, nowNs) + transmissionNs;
        return queueEmptyNs - nowNs + conditions.delayNs();
    }
}
