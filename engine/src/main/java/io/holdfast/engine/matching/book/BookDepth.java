package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.order.Instrument;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * What {@link DepthIndex} knows about one side of one instrument: the live orders at the keys up to {@link
 * #coveredKey}.
 */
public final class BookDepth {
    /** Differs from every earlier one, so that no order has to be visited when the quantities are discarded. */
    int generation;

    /** The definition whose tick size the keys have. */
    public final Instrument instrument;

    public final boolean isBuy;

    /** The quantity by level key, in {@link QuantityTries}. */
    public int totalTrie;

    /** The same for each firm that has sent a FOK order with self-trade prevention. The missing value is 0. */
    public final Int2IntHashMap triesByFirm = new Int2IntHashMap(0);

    // One list holds the orders that a barrier cancels together: those of a session that are GTC, or those that are
    // not.
    final Int2IntHashMap listHeads = new Int2IntHashMap(0);
    public final Int2IntCounterMap listLengths = new Int2IntCounterMap(0);
    final Long2LongHashMap listBarriers = new Long2LongHashMap(-1);

    /** The levels that were costly to split by position. They stay split, also after their live orders have left. */
    public final LongHashSet splitKeys = new LongHashSet();

    public long coveredKey = -1;

    /** No logically cancelled order is still in the book at a key up to this and up to {@link #coveredKey}. */
    public long cleanKey = Long.MAX_VALUE;

    /** The count of barriers that the tries reflect. */
    public long barrierCount;

    /** How many more orders {@code DepthExtender} may index without a taker that needs them. */
    public long extensionCredit;

    public int orderCount;

    /** At most this many logically cancelled orders lie at the covered keys. */
    public long cancelledOrderCount;

    public long updatesSinceQuery;
    public long bulkRemovalsSinceQuery;

    // Positions rise in time priority. Consecutive orders of one firm share one.
    int lastPosition;
    int lastFirmId;

    BookDepth(int generation, Instrument instrument, boolean isBuy, int totalTrie, long barrierCount) {
        this.generation = generation;
        this.instrument = instrument;
        this.isBuy = isBuy;
        this.totalTrie = totalTrie;
        this.barrierCount = barrierCount;
    }

    public int getBook() {
        return instrument.getBook(isBuy);
    }

    /** Returns how many orders a new depth would have to visit to cover the same keys. */
    long getRebuildCost() {
        return orderCount + cancelledOrderCount;
    }
}
