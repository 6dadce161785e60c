package io.holdfast.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class InboundSequenceTest {
    private final InboundSequence inbound = new InboundSequence(2);

    @Test
    void keepsBoundedPrefixOfMessagesAheadOfGap() {
        UnsafeBuffer message = new UnsafeBuffer(new byte[1024]);
        for (long seqNum = 3; seqNum < 100_000; seqNum++) {
            inbound.queueMessage(seqNum, message, 0, message.capacity());
        }

        int keptCount = 0;
        for (inbound.advanceTo(3); inbound.pollExpected() != null; inbound.advanceTo(3L + keptCount)) {
            keptCount++;
        }

        assertThat(keptCount).isBetween(200, 256);
        assertThat(inbound.getFirstQueuedSeqNum()).isZero();
    }

    @Test
    void dropsQueuedMessagesThatGapFillSkips() {
        inbound.queueHandled(4);
        inbound.queueHandled(9);

        inbound.advanceTo(6);

        assertThat(inbound.pollExpected()).isNull();
        assertThat(inbound.getFirstQueuedSeqNum()).isEqualTo(9);
    }

    @Test
    void timesOutOnlyAfterTenSecondsWithoutProgress() {
        inbound.startRecovery(10, 0);
        assertThat(hasTimedOutAt(0, false)).isFalse();

        inbound.advanceTo(3);
        assertThat(hasTimedOutAt(9, false)).isFalse();
        assertThat(hasTimedOutAt(30, true)).isFalse();
        assertThat(hasTimedOutAt(40, false)).isFalse();
        assertThat(hasTimedOutAt(41, false)).isTrue();
    }

    private boolean hasTimedOutAt(long seconds, boolean inputSuspended) {
        return inbound.hasRecoveryTimedOut(TimeUnit.SECONDS.toNanos(seconds), inputSuspended);
    }
}
