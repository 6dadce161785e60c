package io.holdfast.engine.matching.book;

/**
 * Tells a book which of its orders are cancelled but not yet removed. A barrier is an OrderID below which the orders in its
 * scope are cancelled. To a book, a session ID is only the key of an order's owner.
 */
public interface Barriers {
    boolean isCancelled(int sessionId, int order);

    /**
     * Returns the OrderID below which every order of a run is cancelled, given the run's summary. {@code order} gives
     * the instrument and the side.
     */
    long findRunBarrier(int sessionId, int order, boolean hasGoodTillCancelOrder);

    /** Returns how many barriers this instance has added. The count is not replicated. */
    long getAddedCount();
}
