package io.holdfast.gateway.admission;

import org.agrona.collections.Object2LongCounterMap;

/** Storage that a gateway's firms share at the critical level. None may use more than it leaves to the others. */
final class SharedReserve {
    private final Object2LongCounterMap<FirmAccount> usageByFirm = new Object2LongCounterMap<>(0);
    private long capacity = Long.MAX_VALUE;
    private long totalUsage;

    /** A {@code newCapacity} below 1, as from a leader of an earlier release, means no limit. */
    void setCapacity(long newCapacity) {
        capacity = newCapacity > 0 ? newCapacity : Long.MAX_VALUE;
    }

    boolean tryReserve(FirmAccount firm, long amount) {
        if (usageByFirm.get(firm) + amount > capacity - totalUsage - amount) {
            return false;
        }
        usageByFirm.addAndGet(firm, amount);
        totalUsage += amount;
        return true;
    }

    void clearUsage() {
        usageByFirm.clear();
        totalUsage = 0;
    }
}
