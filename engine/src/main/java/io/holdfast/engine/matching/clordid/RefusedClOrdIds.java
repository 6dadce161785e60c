package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;

/**
 * For each session, a ring of the ClOrdIDs of its latest refused amendments of open orders. Gateways load them
 * only until the {@link ClOrdIdChains} of cluster version 3 are complete.
 */
public final class RefusedClOrdIds {
    private static final int RECORD_SIZE = 1024;
    private static final int ADDED_COUNT = 0;
    private static final int FIRST_SLOT = 8;
    public static final int SLOT_COUNT = (RECORD_SIZE - FIRST_SLOT) / Integer.BYTES;

    private final RegionView region;

    public RefusedClOrdIds(StateMemory memory) {
        region = new RegionView(memory, "matching.refusedClOrdIds");
    }

    public void addClOrdId(int sessionId, int clOrdId) {
        long index = region.addLong(toRecordAddress(sessionId) + ADDED_COUNT, 1) - 1;
        region.putInt(toSlotAddress(sessionId, index % SLOT_COUNT), clOrdId);
    }

    public int getUsedSlotCount(int sessionId) {
        return (int) Math.min(region.getLong(toRecordAddress(sessionId) + ADDED_COUNT), SLOT_COUNT);
    }

    /** The handle may have been freed or reused since it was added. */
    public int getClOrdId(int sessionId, long slotIndex) {
        return region.getInt(toSlotAddress(sessionId, slotIndex));
    }

    private static long toSlotAddress(int sessionId, long slotIndex) {
        return toRecordAddress(sessionId) + FIRST_SLOT + slotIndex * Integer.BYTES;
    }

    private static long toRecordAddress(int sessionId) {
        return (long) sessionId * RECORD_SIZE;
    }
}
