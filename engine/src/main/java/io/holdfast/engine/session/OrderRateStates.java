package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.OrderRateStateDecoder;

/** The last OrderRateState of each session, which carries its rate limit from one gateway to the next. */
public final class OrderRateStates {
    private final LongTable emptyTimesNs;
    private final SessionDirectory directory;

    public OrderRateStates(StateMemory memory, SessionDirectory directory) {
        this.emptyTimesNs = new LongTable(memory, "sessions.order-rates", 1);
        this.directory = directory;
    }

    public void storeState(OrderRateStateDecoder state) {
        if (directory.hasSession(state.sessionId())) {
            emptyTimesNs.setValue(state.sessionId(), 0, state.emptyTimeNs());
        }
    }

    /** Returns 0 if the session has no state. */
    public long getEmptyTimeNs(int sessionId) {
        return directory.hasSession(sessionId) ? emptyTimesNs.getValue(sessionId, 0) : 0;
    }
}
