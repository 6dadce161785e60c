package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The sessions that a drain or a move has logged out, until their next Logon. Cancel-on-disconnect waits for a deadline. */
public final class MovingSessions {
    /** Holds a time at or before the earliest deadline, or {@link #NOT_MOVING} if there is none. */
    private static final long NEXT_DEADLINE_ROW = 0;

    private static final long MOVING_COUNT_ROW = 1;
    private static final long FIRST_SESSION_ROW = 2;

    // A session's row holds its deadline in log time, or one of these.
    private static final long NOT_MOVING = 0;
    private static final long OVERDUE = -1;

    private final LongTable rows;
    /** Holds the time of the last entry with commands, or 0 while clock steps still count towards a timeout. */
    private final LongTable lastEntryTime;

    private final ActiveVersion version;
    private final SessionDirectory directory;
    private final IntPredicate isServed;
    private final IntConsumer cancelOnDisconnect;
    private long entryTimeNs;

    public MovingSessions(
            StateMemory memory, SessionDirectory directory, IntPredicate isServed, IntConsumer cancelOnDisconnect) {
        this.isServed = isServed;
        this.directory = directory;
        this.cancelOnDisconnect = cancelOnDisconnect;
        rows = new LongTable(memory, "moving-sessions", 1);
        lastEntryTime = new LongTable(memory, "moving-sessions.entry-time", 1);
        version = new ActiveVersion(memory);
    }

    /** Fires the deadlines that the entry's time has reached. Returns true if it has scanned the sessions. */
    public boolean startEntry(long timestampNs) {
        entryTimeNs = timestampNs;
        if (compensatesClockSteps()) {
            // A backward step shows in the timestamps themselves.
            shiftDeadlines(Math.min(0, timestampNs - lastEntryTime.getValue(0, 0)));
            lastEntryTime.setValue(0, 0, timestampNs);
        }
        long nextDeadlineNs = rows.getValue(NEXT_DEADLINE_ROW, 0);
        if (nextDeadlineNs == NOT_MOVING || timestampNs < nextDeadlineNs) {
            return false;
        }
        rows.setValue(NEXT_DEADLINE_ROW, 0, NOT_MOVING);
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            long deadlineNs = getDeadlineNs(sessionId);
            if (deadlineNs > timestampNs) {
                lowerNextDeadline(deadlineNs);
            } else if (deadlineNs > NOT_MOVING) {
                rows.setValue(FIRST_SESSION_ROW + sessionId, 0, OVERDUE);
                // A provisional Logon may have been answered. If it was not, the end of its epoch applies the policy.
                if (!isServed.test(sessionId)) {
                    cancelOnDisconnect.accept(sessionId);
                }
            }
        }
        return true;
    }

    /**
     * Postpones the deadlines by the part of a forward clock step that no earlier entry has passed. So a step counts once, even
     * if several leaders log it.
     */
    public void skipInterval(long startTimeNs, long endTimeNs) {
        long lastEntryTimeNs = lastEntryTime.getValue(0, 0);
        if (lastEntryTimeNs != 0) {
            shiftDeadlines(Math.max(0, endTimeNs - Math.max(startTimeNs, lastEntryTimeNs)));
        }
    }

    void prefetchForRecord(int sessionId, PrefetchQueue queue) {
        rows.prefetchRow(FIRST_SESSION_ROW + sessionId, queue);
    }

    /** Applies the policy of a session that has no connection, unless its deadline is still ahead. */
    public void cancelUnlessMoving(int sessionId) {
        if (getDeadlineNs(sessionId) <= NOT_MOVING) {
            cancelOnDisconnect.accept(sessionId);
        }
    }

    /** Returns the enabled sessions that have not logged on again, before or after their deadline. */
    public IntStream streamAbsentSessions() {
        return IntStream.range(0, rows.getValue(MOVING_COUNT_ROW, 0) == 0 ? 0 : directory.getSessionCount())
                .filter(sessionId -> isMoving(sessionId) && directory.isEnabled(sessionId));
    }

    void startMove(int sessionId, int timeoutS) {
        long deadlineNs = entryTimeNs + TimeUnit.SECONDS.toNanos(timeoutS);
        rows.setValue(FIRST_SESSION_ROW + sessionId, 0, deadlineNs);
        rows.addValue(MOVING_COUNT_ROW, 0, 1);
        lowerNextDeadline(deadlineNs);
    }

    boolean isMoving(int sessionId) {
        return getDeadlineNs(sessionId) != NOT_MOVING;
    }

    /** Returns false if the session was not moving. */
    boolean finishMove(int sessionId) {
        if (!isMoving(sessionId)) {
            return false;
        }
        rows.setValue(FIRST_SESSION_ROW + sessionId, 0, NOT_MOVING);
        rows.addValue(MOVING_COUNT_ROW, 0, -1);
        return true;
    }

    private boolean compensatesClockSteps() {
        return version.isAtLeast(ClusterVersion.V5);
    }

    private void shiftDeadlines(long deltaNs) {
        if (deltaNs == 0 || rows.getValue(NEXT_DEADLINE_ROW, 0) == NOT_MOVING) {
            return;
        }
        rows.addValue(NEXT_DEADLINE_ROW, 0, deltaNs);
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            if (getDeadlineNs(sessionId) > NOT_MOVING) {
                rows.addValue(FIRST_SESSION_ROW + sessionId, 0, deltaNs);
            }
        }
    }

    private long getDeadlineNs(int sessionId) {
        return rows.getValue(FIRST_SESSION_ROW + sessionId, 0);
    }

    private void lowerNextDeadline(long deadlineNs) {
        long nextDeadlineNs = rows.getValue(NEXT_DEADLINE_ROW, 0);
        rows.setValue(
                NEXT_DEADLINE_ROW, 0, nextDeadlineNs == NOT_MOVING ? deadlineNs : Math.min(nextDeadlineNs, deadlineNs));
    }
}
