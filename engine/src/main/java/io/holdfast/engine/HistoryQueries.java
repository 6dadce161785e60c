package io.holdfast.engine;

import io.holdfast.engine.matching.history.OrderHistory;
import java.util.function.Supplier;

/** What a node needs to know about the order history. */
public final class HistoryQueries {
    public static final int MAX_EVICTION_LEVEL = OrderHistory.MAX_EVICTION_LEVEL;

    private final Supplier<EngineState> state;

    HistoryQueries(Supplier<EngineState> state) {
        this.state = state;
    }

    /** Tells whether a read, which the next entry may need, waits for the repair of a record. */
    public boolean isUnderRepair() {
        return getHistory().isRepairing();
    }

    public boolean hasEvictionStarted() {
        return getHistory().hasEvictionStarted();
    }

    public int getEvictionLevel() {
        return getHistory().getEvictionLevel();
    }

    /** Returns about how many finished orders are still in the state. */
    public long countFinishedOrders() {
        return getHistory().countFinishedOrders();
    }

    private OrderHistory getHistory() {
        return state.get().matching.getHistory();
    }
}
