package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;

/**
 * Links the ClOrdIDs of each order in a circular list, so that a gateway can load all of them. Linking starts with cluster
 * version 3, and a background scan then adds the ClOrdIDs that were stored before.
 */
public final class ClOrdIdChains extends RegionView {
    // The addresses below the link of the lowest text handle.
    private static final int PHASE = 0;
    private static final int SCAN_CURSOR = 4;

    private static final int INACTIVE = 0;
    private static final int SCANNING = 1;
    private static final int COMPLETE = 2;

    /** A text takes at least two words, so half of its handle is unique. */
    private static final int HANDLES_PER_LINK = 2;

    private final TextPool texts;
    private final Orders orders;

    public ClOrdIdChains(StateMemory memory, TextPool texts, Orders orders) {
        super(memory, "matching.clOrdIds.links");
        this.texts = texts;
        this.orders = orders;
    }

    public void startLinking() {
        if (!isLinking()) {
            putInt(PHASE, texts.isUnused() ? COMPLETE : SCANNING);
        }
    }

    public boolean isLinking() {
        return getInt(PHASE) != INACTIVE;
    }

    public boolean isScanning() {
        return getInt(PHASE) == SCANNING;
    }

    public boolean isComplete() {
        return getInt(PHASE) == COMPLETE;
    }

    public void linkStoredClOrdIds(int maxCount, int day) {
        for (int count = 0; count < maxCount && isScanning(); count++) {
            int clOrdId = texts.getNextHandle(getInt(SCAN_CURSOR));
            putInt(SCAN_CURSOR, clOrdId);
            if (clOrdId == 0) {
                putInt(PHASE, COMPLETE);
            } else if (texts.getOwner(clOrdId) > 0
                    && getNextClOrdId(clOrdId) == clOrdId
                    && !orders.wasClosedBefore(texts.getOwner(clOrdId), day)) {
                linkClOrdId(clOrdId, texts.getOwner(clOrdId));
            }
        }
    }

    /** Inserts {@code clOrdId} after the last accepted ClOrdID of {@code order}. */
    void linkClOrdId(int clOrdId, int order) {
        int accepted = orders.getClOrdId(order);
        if (accepted != 0 && accepted != clOrdId && isLinking()) {
            setNextClOrdId(clOrdId, getNextClOrdId(accepted));
            setNextClOrdId(accepted, clOrdId);
        }
    }

    /** Removes {@code clOrdId}, which is not the last accepted one of {@code order}, in one step for each that joined later. */
    void unlinkClOrdId(int clOrdId, int order) {
        int previous = orders.getClOrdId(order);
        while (getNextClOrdId(previous) != clOrdId) {
            previous = getNextClOrdId(previous);
        }
        setNextClOrdId(previous, getNextClOrdId(clOrdId));
        clearLink(clOrdId);
    }

    /** Returns {@code clOrdId} if its order has no other. */
    public int getNextClOrdId(int clOrdId) {
        int next = getInt(toAddress(clOrdId));
        return next == 0 ? clOrdId : next;
    }

    /** The ClOrdIDs of an order are released together, so the rest of the list needs no repair. */
    void clearLink(int clOrdId) {
        if (getInt(toAddress(clOrdId)) != 0) {
            putInt(toAddress(clOrdId), 0);
        }
    }

    /** Queues the links of about the next {@code count} new ClOrdIDs. */
    void prefetchNewLinks(int count, PrefetchQueue queue) {
        prefetchRange(toAddress(texts.getEndHandle()), 2 * count * Integer.BYTES, queue);
    }

    public void prefetchLink(int order, PrefetchQueue queue) {
        prefetchClOrdIdLink(orders.getClOrdId(order), queue);
    }

    void prefetchClOrdIdLink(int clOrdId, PrefetchQueue queue) {
        prefetchLine(toAddress(clOrdId), queue);
    }

    void setNextClOrdId(int clOrdId, int next) {
        putInt(toAddress(clOrdId), next);
    }

    private static long toAddress(int clOrdId) {
        return (long) (clOrdId / HANDLES_PER_LINK) * Integer.BYTES;
    }
}
