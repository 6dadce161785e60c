package io.holdfast.engine.matching.bulk;

import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.StateMemory;

/** The sessions that have a pending sweep, each once, in the order in which they get their turn. */
public final class SweepQueue {
    public static final int NO_SESSION = -1;

    // Record 0 is the header, and record n belongs to session n - 1.
    private static final int RECORD_SIZE = 8;
    private static final int HEADER = 0;
    private static final int FIRST_RECORD = 0;
    private static final int LAST_RECORD = 4;
    private static final int NEXT_RECORD = 0;
    private static final int IS_QUEUED = 4;

    private final RecordTable records;

    public SweepQueue(StateMemory memory) {
        records = new RecordTable(memory, "matching.sweepQueue", RECORD_SIZE);
    }

    public boolean isEmpty() {
        return getFirstSession() == NO_SESSION;
    }

    public int getFirstSession() {
        return records.getInt(HEADER, FIRST_RECORD) - 1;
    }

    public int getNextSession(int sessionId) {
        return records.getInt(sessionId + 1, NEXT_RECORD) - 1;
    }

    /** Does nothing if the session is queued. */
    public void addSession(int sessionId) {
        int record = sessionId + 1;
        if (records.getInt(record, IS_QUEUED) == 0) {
            records.putInt(record, IS_QUEUED, 1);
            if (isEmpty()) {
                records.putInt(HEADER, FIRST_RECORD, record);
            } else {
                records.putInt(records.getInt(HEADER, LAST_RECORD), NEXT_RECORD, record);
            }
            records.putInt(HEADER, LAST_RECORD, record);
        }
    }

    public int takeFirstSession() {
        int record = records.getInt(HEADER, FIRST_RECORD);
        records.putInt(HEADER, FIRST_RECORD, records.getInt(record, NEXT_RECORD));
        records.putInt(record, NEXT_RECORD, 0);
        records.putInt(record, IS_QUEUED, 0);
        return record - 1;
    }
}
