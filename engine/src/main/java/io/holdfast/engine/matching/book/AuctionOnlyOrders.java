package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.AuctionKind;
import java.util.Collections;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;

/**
 * The orders at the opening and at the close, by instrument and kind of auction. Such an order is <i>parked</i>, in no price level,
 * until its auction starts. A list is only appended to, so it also has handles that are closed, reused or repeated.
 */
public final class AuctionOnlyOrders {
    public static final List<AuctionKind> KINDS = List.of(AuctionKind.OPENING, AuctionKind.CLOSING);

    private final LongListPool lists;
    private final Orders orders;

    public AuctionOnlyOrders(StateMemory memory, Orders orders) {
        this.lists = new LongListPool(memory, "matching.auctionOnlyOrders");
        this.orders = orders;
    }

    /** Gives the order the last position among those that are parked. */
    public void addOrder(int order) {
        lists.appendElement(toListId(orders.getInstrumentIndex(order), orders.getOnlyAuction(order)), order);
    }

    public boolean mayHaveOrders(int instrumentIndex, AuctionKind kind) {
        int listId = toListId(instrumentIndex, kind);
        return lists.getStartIndex(listId) != lists.getEndIndex(listId);
    }

    /** Returns the open orders, parked or not, in the order of their last addition. {@code kind} is one of {@link #KINDS}. */
    public IntArrayList listOrders(int instrumentIndex, AuctionKind kind) {
        int listId = toListId(instrumentIndex, kind);
        IntArrayList result = new IntArrayList();
        IntHashSet seenOrders = new IntHashSet();
        for (long index = lists.getEndIndex(listId) - 1; index >= lists.getStartIndex(listId); index--) {
            int order = (int) lists.getElement(listId, index);
            if (orders.isOpen(order)
                    && orders.getInstrumentIndex(order) == instrumentIndex
                    && orders.getOnlyAuction(order) == kind
                    && seenOrders.add(order)) {
                result.addInt(order);
            }
        }
        Collections.reverse(result);
        return result;
    }

    /** Each order of the list must be closed or logically cancelled. */
    public void clearList(int instrumentIndex, AuctionKind kind) {
        if (mayHaveOrders(instrumentIndex, kind)) {
            int listId = toListId(instrumentIndex, kind);
            lists.trimList(listId, lists.getEndIndex(listId));
        }
    }

    private static int toListId(int instrumentIndex, AuctionKind kind) {
        return 2 * instrumentIndex + (kind == AuctionKind.CLOSING ? 1 : 0);
    }
}
