package io.holdfast.gateway.admission;

/** A token bucket in units of time, from which each message that changes no order takes its {@link MessageCost}. */
final class MessageAllowance {
    private static final long CAPACITY_NS = 100_000_000_000L;

    private long usedNs;
    private long updateNs;

    /** Charges beyond the capacity do not accumulate, because an outage delivers many answers at once. */
    void chargeMessage(MessageCost cost, long nowNs) {
        usedNs = Math.min(computeUsedNs(nowNs), CAPACITY_NS) + cost.durationNs;
        updateNs = nowNs;
    }

    /** Tells whether at least {@code reservedNs} is left. */
    boolean hasCredit(long reservedNs, long nowNs) {
        return computeUsedNs(nowNs) + reservedNs <= CAPACITY_NS;
    }

    private long computeUsedNs(long nowNs) {
        return usedNs == 0 ? 0 : Math.max(0, usedNs - (nowNs - updateNs));
    }
}
