package io.holdfast.matcher.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.Clock;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.GatewayStatusDecoder;
import io.holdfast.protocol.sbe.GatewayStatusEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.testsupport.KnownIssue;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OverdueCancelTrackerTest implements Clock {
    private static final long STEP_NS = 10_000_000L;

    private final GatewayLiveness liveness = new GatewayLiveness(1, 0);
    private final OverdueCancelTracker tracker = new OverdueCancelTracker(liveness, this);
    private long nowNs;

    @Test
    void awaitsTheFirstStatusOfANewLink() {
        recordStatusWithoutCancels();
        liveness.onLinkClosed(0);
        tracker.startWaiting(nowNs);

        // A gateway sends its retained copies before its first status.
        liveness.recordMessage(0);

        boolean isWaiting = pollAfterStep();

        KnownIssue.expectFailure(
                "the wait", () -> assertThat(isWaiting).as("the wait").isTrue());
    }

    @Override
    public long getNanoTime() {
        return nowNs;
    }

    @Override
    public long getEpochNanos() {
        return nowNs;
    }

    private boolean pollAfterStep() {
        nowNs += STEP_NS;
        liveness.advanceClock(nowNs);
        return tracker.pollOverdueCancels(/* hasLeader= */ true, /* isCommittingCopies= */ false, nowNs);
    }

    private void recordStatusWithoutCancels() {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + GatewayStatusEncoder.BLOCK_LENGTH]);
        new GatewayStatusEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .mayHaveCancels(Messages.toFlag(false));
        liveness.recordStatus(0, new GatewayStatusDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder()));
    }
}
