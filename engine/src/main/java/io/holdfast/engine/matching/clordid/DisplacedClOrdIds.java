package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;

/**
 * Replays the unstored refusals of cluster version 4. Such a refusal <em>displaces</em> the latest reusable ClOrdID of its
 * order, which then stays valid only while it is in its session's ring.
 */
final class DisplacedClOrdIds {
    private static final int RECORD_SIZE = 1024;
    private static final int DAY = 0;
    private static final int ADDED_COUNT = 8;
    private static final int FIRST_SLOT = 16;
    private static final int SLOT_COUNT = 250;

    private final RegionView region;

    DisplacedClOrdIds(StateMemory memory) {
        region = new RegionView(memory, "matching.clOrdIds.displaced");
    }

    /** Returns the ClOrdID that {@code clOrdId} evicts, or 0. Each {@code day} starts empty, because a close frees handles. */
    int addClOrdId(int sessionId, int clOrdId, int day) {
        long address = (long) sessionId * RECORD_SIZE;
        long addedCount = region.getInt(address + DAY) == day ? region.getLong(address + ADDED_COUNT) : 0;
        long slotAddress = address + FIRST_SLOT + addedCount % SLOT_COUNT * Integer.BYTES;
        int evicted = addedCount < SLOT_COUNT ? 0 : region.getInt(slotAddress);
        region.putInt(address + DAY, day);
        region.putLong(address + ADDED_COUNT, addedCount + 1);
        region.putInt(slotAddress, clOrdId);
        return evicted;
    }
}
