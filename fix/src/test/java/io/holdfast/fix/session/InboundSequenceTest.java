package io.holdfast.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class InboundSequenceTest implements GapQueueBudget {
    private final InboundSequence inbound = new InboundSequence(2, this);
    private int freeBytes = Integer.MAX_VALUE;

    @Override
    public boolean tryReserveBytes(int byteCount) {
        if (byteCount > freeBytes) {
            return false;
        }
        freeBytes -= byteCount;
        return true;
    }

    @Override
    public void releaseBytes(int byteCount) {
        freeBytes += byteCount;
    }

    @Test
    void dropsMessageBeyondSharedBudgetAndReleasesTheOthers() {
        freeBytes = 1500;
        UnsafeBuffer message = new UnsafeBuffer(new byte[1024]);
        inbound.queueMessage(3, message, 0, message.capacity());
        inbound.queueMessage(4, message, 0, message.capacity());
        inbound.advanceTo(3);

        assertThat(inbound.pollExpected()).hasSize(1024);
        assertThat(inbound.getFirstQueuedSeqNum()).isZero();
        assertThat(freeBytes).isEqualTo(1500);
    }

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
