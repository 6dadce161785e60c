package io.holdfast.matcher.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.GatewayStatusDecoder;
import io.holdfast.protocol.sbe.GatewayStatusEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverdueCancelTrackerTest {
    private static final long STEP_NS = 10_000_000L;
    private static final long FIRST_ENTRY_INDEX = 8;

    private final GatewayLiveness liveness = new GatewayLiveness(1, 0);
    private long lastRequestNumber;
    private long lossTimeoutNs;
    private final OverdueCancelTracker tracker =
            new OverdueCancelTracker(liveness, _ -> lastRequestNumber, _ -> lossTimeoutNs);
    private long nowNs;

    @Test
    void awaitsTheFirstStatusOfANewLink() {
        recordStatus(FIRST_ENTRY_INDEX - 1, /* mayHaveCancels= */ false);
        liveness.onLinkClosed(0);
        tracker.startWaiting(FIRST_ENTRY_INDEX, nowNs);

        // A gateway sends its retained copies before its first status.
        while (nowNs < 100 * STEP_NS) {
            liveness.recordMessage(0);
            assertThat(pollAfterStep()).isTrue();
        }

        recordStatus(FIRST_ENTRY_INDEX, /* mayHaveCancels= */ false);
        assertThat(pollAfterStep()).isFalse();
    }

    @Test
    void stopsWaitingForASilentGatewayAlthoughLeadersKeepChanging() {
        tracker.startWaiting(FIRST_ENTRY_INDEX, nowNs);
        long lastWaitNs = 0;

        for (int step = 0; step < 1000; step++) {
            nowNs += STEP_NS;
            liveness.advanceClock(nowNs);
            if (tracker.pollOverdueCancels(/* hasLeader= */ step % 20 != 0, /* isCommittingCopies= */ false, nowNs)) {
                lastWaitNs = nowNs;
            }
        }

        assertThat(lastWaitNs).isBetween(300 * STEP_NS, 330 * STEP_NS);
    }

    @Test
    void ignoresAStatusThatWaitedInTheSocketDuringAPause() {
        nowNs += 300 * STEP_NS;
        liveness.advanceClock(nowNs);
        tracker.startWaiting(FIRST_ENTRY_INDEX, nowNs);

        // That entry was committed between the last poll and the pause.
        recordStatus(FIRST_ENTRY_INDEX, /* mayHaveCancels= */ false);

        assertThat(pollAfterStep()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void awaitsBatchesOnlyWhileTheirRequestsAreApplied(boolean areRequestsApplied) {
        tracker.startWaiting(FIRST_ENTRY_INDEX, nowNs);
        recordStatus(FIRST_ENTRY_INDEX, /* mayHaveCancels= */ true);

        while (nowNs < 700 * STEP_NS) {
            pollAfterStep();
            lastRequestNumber += areRequestsApplied ? 1 : 0;
            tracker.onGatewayProgress(0);
        }

        assertThat(pollAfterStep()).isEqualTo(areRequestsApplied);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void awaitsCopiesOfAConstantAgeOnlyIfTheyWereHeldInTheOutage(boolean wereHeldInOutage) {
        tracker.startWaiting(FIRST_ENTRY_INDEX, nowNs);

        while (nowNs < 500 * STEP_NS) {
            pollAfterStep();
            tracker.onCopyApplied((wereHeldInOutage ? 600 : 100) * STEP_NS);
        }

        assertThat(pollAfterStep()).isEqualTo(wereHeldInOutage);
    }

    @Test
    void boundsTheWaitForAClientLostThatIsNeverCommitted() {
        lossTimeoutNs = 500 * STEP_NS;
        tracker.startWaiting(FIRST_ENTRY_INDEX, nowNs);
        recordStatus(FIRST_ENTRY_INDEX, /* mayHaveCancels= */ true);

        while (nowNs < 800 * STEP_NS) {
            assertThat(pollAfterStep()).isTrue();
        }
        nowNs += 30 * STEP_NS;

        assertThat(pollAfterStep()).isFalse();
    }

    private boolean pollAfterStep() {
        nowNs += STEP_NS;
        liveness.advanceClock(nowNs);
        return tracker.pollOverdueCancels(/* hasLeader= */ true, /* isCommittingCopies= */ false, nowNs);
    }

    private void recordStatus(long witnessedIndex, boolean mayHaveCancels) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + GatewayStatusEncoder.BLOCK_LENGTH]);
        new GatewayStatusEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .witnessedIndex(witnessedIndex)
                .mayHaveCancels(Messages.toFlag(mayHaveCancels));
        liveness.recordStatus(0, new GatewayStatusDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder()));
    }
}
