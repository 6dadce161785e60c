package io.holdfast.engine;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/** The client session of each gateway. Deduplication needs one number for each: its last applied request. */
final class ClientTable {
    private static final int MAX_CLIENT_COUNT = 1 << 16;

    private static final int EPOCH = 0;
    private static final int INCARNATION = 1;
    private static final int LAST_REQUEST_NUMBER = 2;
    private static final int JOURNAL_MARK = 3;
    /** JOURNAL_MARK belongs to a disk that the client no longer has, so its next mark replaces it. */
    private static final int IS_MARK_OBSOLETE = 4;

    /** The last epoch that has committed a mark of its own, and so all that its journal held. */
    private static final int REPLAYED_EPOCH = 5;

    private static final int COLUMN_COUNT = 8;

    private final LongTable rows;

    ClientTable(StateMemory memory) {
        this.rows = new LongTable(memory, "clients", COLUMN_COUNT);
    }

    static boolean isValidClientId(int clientId) {
        return clientId >= 0 && clientId < MAX_CLIENT_COUNT;
    }

    int getEpoch(int clientId) {
        return (int) getValue(clientId, EPOCH);
    }

    long getIncarnation(int clientId) {
        return getValue(clientId, INCARNATION);
    }

    long getLastRequestNumber(int clientId) {
        return getValue(clientId, LAST_REQUEST_NUMBER);
    }

    boolean isCurrentEpoch(int clientId, int epoch) {
        return epoch > 0 && getEpoch(clientId) == epoch;
    }

    /** Starts the client's next epoch, and returns whether its journal is the one that committed the last mark. */
    boolean startEpoch(int clientId, long incarnation, long journalMark) {
        boolean isJournalTrusted = journalMark > 0 && journalMark >= rows.getValue(clientId, JOURNAL_MARK);
        rows.addValue(clientId, EPOCH, 1);
        rows.setValue(clientId, INCARNATION, incarnation);
        rows.setValue(clientId, LAST_REQUEST_NUMBER, 0);
        rows.raiseValue(clientId, JOURNAL_MARK, journalMark);
        rows.setFlag(clientId, IS_MARK_OBSOLETE, !isJournalTrusted);
        return isJournalTrusted;
    }

    /** Uses up {@code requestNumber} if it is the next one. */
    boolean admitRequest(int clientId, long requestNumber) {
        if (requestNumber != rows.getValue(clientId, LAST_REQUEST_NUMBER) + 1) {
            return false;
        }
        rows.setValue(clientId, LAST_REQUEST_NUMBER, requestNumber);
        return true;
    }

    void commitJournalMark(int clientId, long mark) {
        if (rows.getFlag(clientId, IS_MARK_OBSOLETE) || mark > rows.getValue(clientId, JOURNAL_MARK)) {
            rows.setValue(clientId, JOURNAL_MARK, mark);
            rows.setFlag(clientId, IS_MARK_OBSOLETE, false);
        }
    }

    /** Returns true if {@code mark} is the first of the client's epoch, whose number is in its upper half. */
    boolean completeReplay(int clientId, long mark) {
        int epoch = getEpoch(clientId);
        if (mark >>> Integer.SIZE != epoch || rows.getValue(clientId, REPLAYED_EPOCH) == epoch) {
            return false;
        }
        rows.setValue(clientId, REPLAYED_EPOCH, epoch);
        return true;
    }

    private long getValue(int clientId, int column) {
        return isValidClientId(clientId) ? rows.getValue(clientId, column) : 0;
    }
}
