package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway has sent one BusinessMessageReject for each number of the lease, and then gets a cancel. */
class LeaseUsageTest {
    private static final int SEQUENCE_LEASE = 16;

    private final SessionHistory history = new SessionHistory(
            new SessionProfile("S", "F", false, false, false, false, false, false, false), ChunkPool.createOnHeap(), 0);
    private int cancelIndex;

    @BeforeEach
    void exhaustLease() {
        for (int count = 0; count < SEQUENCE_LEASE; count++) {
            int orderIndex = appendEvent(EventType.NEW_ORDER).getIndex();
            appendEvent(EventType.BUSINESS_REJECT).setLink(orderIndex);
        }
        cancelIndex = appendEvent(EventType.CANCEL).getIndex();
    }

    @Test
    void freesLeaseAtOutcomeOfRequestWithoutNotice() {
        receiveReport(Codes.CANCELED);

        assertThat(mayBeOversubscribedAtDisconnect()).isFalse();
    }

    @Test
    void keepsLeaseUsedAtOutcomeOfHeldRequest() {
        receiveReport(Codes.PENDING_CANCEL);
        receiveReport(Codes.CANCELED);

        assertThat(mayBeOversubscribedAtDisconnect()).isTrue();
    }

    private boolean mayBeOversubscribedAtDisconnect() {
        int index = appendEvent(EventType.DISCONNECTED).getIndex();
        return new LeaseUsage(history, SEQUENCE_LEASE).mayBeOversubscribed(index);
    }

    private void receiveReport(byte execType) {
        Event report = appendEvent(EventType.EXECUTION_REPORT);
        report.setLink(cancelIndex);
        report.setExecType(execType);
    }

    private Event appendEvent(EventType type) {
        return history.appendEvent(type, history.getEventCount(), new Event());
    }
}
