package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.StateMemory;

/** Runs the sessions' cancel and status sweeps round-robin, a fixed quantum of orders at a time. */
final class SweepScheduler {
    // Record 0 is the header of the queue, and record n belongs to session n - 1.
    private static final int RECORD_SIZE = 8;
    private static final int HEADER = 0;
    private static final int FIRST_RECORD = 0;
    private static final int LAST_RECORD = 4;
    private static final int NEXT_RECORD = 0;
    private static final int IS_QUEUED = 4;

    private final RecordTable queue;
    private final CancelSweeper cancelSweeper;
    private final MassStatusSweeper statusSweeper;
    private final int quantum;

    SweepScheduler(StateMemory memory, MatchingState state, OrderCloser closer, ReportWriter reports, int quantum) {
        this.queue = new RecordTable(memory, "matching.sweepQueue", RECORD_SIZE);
        this.cancelSweeper = new CancelSweeper(memory, state, closer);
        this.statusSweeper = new MassStatusSweeper(memory, state, closer, reports);
        this.quantum = quantum;
    }

    boolean hasWork() {
        return queue.getInt(HEADER, FIRST_RECORD) != 0;
    }

    void startMassStatus(Request request, int instrumentIndex) {
        statusSweeper.addJob(request, instrumentIndex);
        startSweep(request.sessionId);
    }

    /** Runs one quantum at once, so that a small session gets its whole answer before that of its next request. */
    void startSweep(int sessionId) {
        sweepSession(sessionId, quantum);
        scheduleSweep(sessionId);
    }

    /** Queues the session if it has work and is not queued. */
    void scheduleSweep(int sessionId) {
        int record = sessionId + 1;
        if (hasWork(sessionId) && queue.getInt(record, IS_QUEUED) == 0) {
            queue.putInt(record, IS_QUEUED, 1);
            if (hasWork()) {
                queue.putInt(queue.getInt(HEADER, LAST_RECORD), NEXT_RECORD, record);
            } else {
                queue.putInt(HEADER, FIRST_RECORD, record);
            }
            queue.putInt(HEADER, LAST_RECORD, record);
        }
    }

    void runQuantum() {
        for (int remaining = quantum; remaining > 0 && hasWork(); ) {
            int record = queue.getInt(HEADER, FIRST_RECORD);
            queue.putInt(HEADER, FIRST_RECORD, queue.getInt(record, NEXT_RECORD));
            queue.putInt(record, NEXT_RECORD, 0);
            queue.putInt(record, IS_QUEUED, 0);
            remaining -= Math.max(1, sweepSession(record - 1, remaining));
            scheduleSweep(record - 1);
        }
    }

    /** Returns how many steps it took. Cancels and status answers alternate, so that neither starves the other. */
    private int sweepSession(int sessionId, int maxStepCount) {
        int stepCount = 0;
        while (stepCount < maxStepCount && hasWork(sessionId)) {
            if (cancelSweeper.hasWork(sessionId)) {
                cancelSweeper.sweepNextOrder(sessionId);
                stepCount++;
            }
            if (statusSweeper.hasWork(sessionId)) {
                statusSweeper.sweepNextOrder(sessionId);
                stepCount++;
            }
        }
        return stepCount;
    }

    private boolean hasWork(int sessionId) {
        return cancelSweeper.hasWork(sessionId) || statusSweeper.hasWork(sessionId);
    }
}
