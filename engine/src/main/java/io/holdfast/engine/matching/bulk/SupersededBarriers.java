package io.holdfast.engine.matching.bulk;

import io.holdfast.engine.matching.table.HashIndex;
import io.holdfast.engine.matching.table.RecordPool;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.StateMemory;
import java.util.function.IntPredicate;
import org.agrona.collections.Hashing;

/** The unswept {@link CancelBarriers} that a later one of the same scope has overwritten, and that still decide a cancel's reason. */
final class SupersededBarriers {
    private static final String REGION_NAME = "matching.supersededBarriers";
    private static final int RECORD_SIZE = 32;
    private static final int SESSION_AND_SCOPE = 8;
    private static final int BARRIER = 16;
    private static final int NEXT_IN_SESSION = 24;

    private final RecordPool records;
    private final HashIndex index;

    /** Each session's first record. */
    private final RecordTable sessions;

    private final IntPredicate visitRecord = this::visitRecord;
    private long lookupKey;
    private long lookupOrderId;
    private long earliestBarrier;

    SupersededBarriers(StateMemory memory) {
        records = new RecordPool(memory, REGION_NAME, RECORD_SIZE);
        index = new HashIndex(memory, REGION_NAME);
        sessions = new RecordTable(memory, REGION_NAME + ".sessions", Integer.BYTES);
    }

    void addBarrier(int sessionId, int scope, long barrier) {
        int record = records.allocateRecord();
        long key = Hashing.compoundKey(sessionId, scope);
        records.putLong(record, SESSION_AND_SCOPE, key);
        records.putLong(record, BARRIER, barrier);
        index.addHandle(Hashing.hash(key), record);
        linkRecord(sessionId, record);
    }

    /** Returns the earliest of the scope's barriers that covers {@code orderId}, or else {@code currentBarrier}. */
    long findEarliestBarrier(int sessionId, int scope, long orderId, long currentBarrier) {
        earliestBarrier = currentBarrier;
        if (sessions.getInt(sessionId, 0) != 0) {
            lookupKey = Hashing.compoundKey(sessionId, scope);
            lookupOrderId = orderId;
            index.findHandle(Hashing.hash(lookupKey), visitRecord);
        }
        return earliestBarrier;
    }

    void removeBarriersUpTo(int sessionId, long maxBarrier) {
        int record = sessions.getInt(sessionId, 0);
        if (record != 0) {
            sessions.putInt(sessionId, 0, 0);
        }
        while (record != 0) {
            int nextRecord = records.getInt(record, NEXT_IN_SESSION);
            if (records.getLong(record, BARRIER) > maxBarrier) {
                linkRecord(sessionId, record);
            } else {
                index.removeHandle(Hashing.hash(records.getLong(record, SESSION_AND_SCOPE)), record);
                records.freeRecord(record);
            }
            record = nextRecord;
        }
    }

    private void linkRecord(int sessionId, int record) {
        records.putInt(record, NEXT_IN_SESSION, sessions.getInt(sessionId, 0));
        sessions.putInt(sessionId, 0, record);
    }

    /** Returns false, so that the index passes every record with the same hash. */
    private boolean visitRecord(int record) {
        if (records.getLong(record, SESSION_AND_SCOPE) == lookupKey
                && records.getLong(record, BARRIER) > lookupOrderId) {
            earliestBarrier = Math.min(earliestBarrier, records.getLong(record, BARRIER));
        }
        return false;
    }
}
