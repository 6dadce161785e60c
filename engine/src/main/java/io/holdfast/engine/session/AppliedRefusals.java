package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/**
 * The inbound MsgSeqNums of the replaces whose refusal under overload has been applied. A gateway transmits that record before
 * anything that passes its number, so each number below its connection's <em>floor</em>, the lowest unpassed one, counts as applied.
 */
final class AppliedRefusals {
    /** By session, for its current connection. */
    private final AppliedSeqNums currentSeqNums;

    // By the last unsettled range of a connection that has ended.
    private final AppliedSeqNums endedSeqNums;
    private final LongTable endedFloors;

    AppliedRefusals(StateMemory memory) {
        currentSeqNums = new AppliedSeqNums(memory, "held-requests.refusals");
        endedSeqNums = new AppliedSeqNums(memory, "held-requests.range-refusals");
        endedFloors = new LongTable(memory, "held-requests.range-floors", 1);
    }

    boolean isAppliedInSession(int sessionId, long seqNum, long floorSeqNum) {
        return seqNum < floorSeqNum || currentSeqNums.containsSeqNum(sessionId, seqNum);
    }

    boolean isAppliedInRange(long range, long seqNum) {
        return seqNum < endedFloors.getValue(range, 0) || endedSeqNums.containsSeqNum((int) range, seqNum);
    }

    void addToSession(int sessionId, long seqNum, long floorSeqNum) {
        currentSeqNums.addSeqNums(sessionId, seqNum, /* bits= */ 1, floorSeqNum);
    }

    void addToRange(long range, long seqNum) {
        endedSeqNums.addSeqNum((int) range, seqNum, endedFloors.getValue(range, 0));
    }

    /** Initializes the new {@code range} with the numbers of the session's current connection. */
    void copyToRange(int sessionId, long range, long floorSeqNum) {
        endedFloors.setValue(range, 0, floorSeqNum);
        endedSeqNums.copyBitmap((int) range, currentSeqNums, sessionId);
    }

    void clearSession(int sessionId) {
        currentSeqNums.clearIfBelow(sessionId, Long.MAX_VALUE);
    }

    void clearRange(long range) {
        endedFloors.setValue(range, 0, 0);
        endedSeqNums.clearIfBelow((int) range, Long.MAX_VALUE);
    }
}
