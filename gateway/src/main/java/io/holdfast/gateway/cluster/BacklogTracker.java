package io.holdfast.gateway.cluster;

import io.holdfast.gateway.journal.RecordStream;

/**
 * Decides for how long a gateway asks the leader to keep all orders behind its record stream. Requests become late during that
 * wait and extend the stream, so it drains in rounds. The first round covers the outage, and each further one what was appended
 * in the previous one. They end when the backlog no longer shrinks, so a gateway that cannot catch up does not stop the venue.
 */
final class BacklogTracker {
    /** All rounds together therefore have at most ten times the bytes of the first. */
    private static final int MAX_NEXT_ROUND_PERCENT = 90;

    private final RecordStream records;
    private State state = State.IDLE;
    private long roundEndPosition;
    private long roundBytes;

    private enum State {
        IDLE,
        DRAINING,
        DRAINED
    }

    BacklogTracker(RecordStream records) {
        this.records = records;
    }

    void onOutage() {
        state = State.IDLE;
    }

    /** Returns the value for GatewayStatus.mayHaveCancels. The first round starts once {@code isStreamComplete}. */
    boolean pollBacklog(boolean hasBacklog, boolean isStreamComplete, boolean isLimitedToRecords) {
        long committedPosition = records.getUrgentCommittedPosition();
        long uncommittedBytes = records.getUrgentUncommittedBytes();
        if (!isLimitedToRecords) {
            state = hasBacklog && state == State.DRAINED ? State.DRAINED : State.IDLE;
        } else if ((state == State.IDLE && isStreamComplete)
                || (state == State.DRAINING && committedPosition >= roundEndPosition)) {
            boolean needsRound = state == State.IDLE || uncommittedBytes * 100 < roundBytes * MAX_NEXT_ROUND_PERCENT;
            state = needsRound ? State.DRAINING : State.DRAINED;
            roundEndPosition = committedPosition + uncommittedBytes;
            roundBytes = uncommittedBytes;
        }
        return hasBacklog && state != State.DRAINED;
    }
}
