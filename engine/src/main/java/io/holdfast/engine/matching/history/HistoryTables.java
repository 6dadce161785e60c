package io.holdfast.engine.matching.history;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;

/** The history's replicated counters. Blocks and records are numbered from 0 on each day. */
final class HistoryTables {
    static final int NO_BLOCK = -1;

    // The columns of the header.
    private static final int REQUEST_COUNT = 0;
    private static final int BLOCK_COUNT = 1;
    private static final int RECORD_COUNT = 2;
    private static final int EVICTION_LEVEL_REDUCTION = 3;
    private static final int HEADER_COLUMN_COUNT = 4;

    // The columns of a session.
    private static final int REQUESTS_SINCE_EVICTION = 0;
    private static final int LAST_BLOCK_PLUS_ONE = 1;
    private static final int SESSION_COLUMN_COUNT = 2;

    private final LongTable header;
    private final LongTable sessions;

    /** One bit for each record, which is set once a request has restored it. A later eviction writes a new record. */
    private final LongTable restoredBits;

    HistoryTables(StateMemory memory) {
        header = new LongTable(memory, "history.header", HEADER_COLUMN_COUNT);
        sessions = new LongTable(memory, "history.sessions", SESSION_COLUMN_COUNT);
        restoredBits = new LongTable(memory, "history.restored", 1);
    }

    /** Returns the day's count. */
    long countRequest() {
        return header.addValue(0, REQUEST_COUNT, 1);
    }

    long getRequestCount() {
        return header.getValue(0, REQUEST_COUNT);
    }

    int getEvictionLevel() {
        return OrderHistory.MAX_EVICTION_LEVEL - (int) header.getValue(0, EVICTION_LEVEL_REDUCTION);
    }

    void setEvictionLevel(int level) {
        header.setValue(0, EVICTION_LEVEL_REDUCTION, OrderHistory.MAX_EVICTION_LEVEL - level);
    }

    /** Returns the count towards the session's next eviction. */
    long countSessionRequest(int sessionId) {
        return sessions.addValue(sessionId, REQUESTS_SINCE_EVICTION, 1);
    }

    void setSessionRequestCount(int sessionId, int count) {
        sessions.setValue(sessionId, REQUESTS_SINCE_EVICTION, count);
    }

    int getBlockCount() {
        return (int) header.getValue(0, BLOCK_COUNT);
    }

    int getRecordCount() {
        return (int) header.getValue(0, RECORD_COUNT);
    }

    int getLastBlock(int sessionId) {
        return (int) sessions.getValue(sessionId, LAST_BLOCK_PLUS_ONE) - 1;
    }

    void addBlock(int sessionId, int recordCount) {
        sessions.setValue(sessionId, LAST_BLOCK_PLUS_ONE, header.addValue(0, BLOCK_COUNT, 1));
        header.addValue(0, RECORD_COUNT, recordCount);
    }

    boolean isRestored(int record) {
        return (restoredBits.getValue(record / Long.SIZE, 0) >>> record & 1) != 0;
    }

    void markRestored(int record) {
        restoredBits.setValue(record / Long.SIZE, 0, restoredBits.getValue(record / Long.SIZE, 0) | 1L << record);
    }

    void prefetchSessions(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        sessions.prefetchRows(sessionIds, sessionCount, queue);
    }

    /** Writes only to cells that are set, so that it allocates no memory. */
    void clearDay(int sessionCount) {
        for (int row = 0; row < Math.ceilDiv(getRecordCount(), Long.SIZE); row++) {
            clearCell(restoredBits, row, 0);
        }
        for (int sessionId = 0; sessionId < sessionCount; sessionId++) {
            clearCell(sessions, sessionId, LAST_BLOCK_PLUS_ONE);
        }
        for (int column = 0; column < HEADER_COLUMN_COUNT; column++) {
            clearCell(header, 0, column);
        }
    }

    private static void clearCell(LongTable table, int row, int column) {
        if (table.getFlag(row, column)) {
            table.setValue(row, column, 0);
        }
    }
}
