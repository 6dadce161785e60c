package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.StateMemory;

/** The tables that the matching logic shares. Constructing them writes nothing, so the memory may be a restored one. */
final class MatchingState {
    final Counters counters;
    /** Accounts, symbols and request IDs. */
    final TextPool texts;

    final SessionPolicies policies;
    final Instruments instruments;
    final Orders orders;
    final ClOrdIds clOrdIds;
    final PriceLevels levels;
    final OrderBooks books;
    final SessionOrders sessionOrders;
    final CancelBarriers barriers;

    MatchingState(StateMemory memory) {
        TextPool clOrdIdTexts = new TextPool(memory, "matching.clOrdIds.texts");
        RecordTable sessionRecords = new RecordTable(memory, "matching.sessions", SessionRecord.SIZE);
        levels = new PriceLevels(memory);
        counters = new Counters(memory);
        texts = new TextPool(memory, "matching.texts");
        policies = new SessionPolicies(sessionRecords);
        instruments = new Instruments(memory, texts, levels);
        orders = new Orders(memory, clOrdIdTexts, texts);
        clOrdIds = new ClOrdIds(memory, clOrdIdTexts, orders, counters);
        sessionOrders = new SessionOrders(sessionRecords, orders, counters);
        barriers = new CancelBarriers(memory, sessionRecords, orders, counters);
        books = new OrderBooks(orders, levels, instruments, barriers);
    }

    boolean isAtOpenOrderLimit(int sessionId) {
        return policies.isAtOpenOrderLimit(sessionId, sessionOrders.getOrderCount(sessionId));
    }
}
