package io.holdfast.matcher.log;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.SkippedInterval;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ClockStepDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import org.junit.jupiter.api.Test;

class ClockStepDetectorTest {
    private long agreedTimeNs;
    private long monotonicTimeNs;
    private SkippedInterval peerStep = SkippedInterval.NONE;
    private final ClockStepDetector detector =
            new ClockStepDetector(() -> agreedTimeNs, () -> monotonicTimeNs, () -> peerStep, _ -> {}, _ -> {});

    @Test
    void reportsTheSkippedIntervalAcrossAPeriodWithoutAgreement() {
        pollClocks(0, 1000);
        pollClocks(1, ReplicatedLog.NO_TIME);
        pollClocks(5, 1045);

        ClockStepDecoder step = new ClockStepDecoder()
                .wrapAndApplyHeader(detector.getEntry(), Messages.LENGTH_PREFIX_SIZE, new MessageHeaderDecoder());
        assertThat(detector.hasPendingStep()).isTrue();
        assertThat(step.startTimeNs()).isEqualTo(SECONDS.toNanos(1005));
        assertThat(step.endTimeNs()).isEqualTo(SECONDS.toNanos(1045));
    }

    @Test
    void ignoresAPauseBetweenTheReadingsOfTheTwoClocks() {
        pollClocks(0, 1000);
        monotonicTimeNs = SECONDS.toNanos(3);
        agreedTimeNs = SECONDS.toNanos(1003);
        detector.pollClocks(/* nowNs= */ 0);

        assertThat(detector.hasPendingStep()).isFalse();
    }

    @Test
    void dropsAStepThatWasReverted() {
        pollClocks(0, 1000);
        pollClocks(1, 1041);
        pollClocks(2, 1002);

        assertThat(detector.hasPendingStep()).isFalse();
    }

    @Test
    void adoptsOnlyAStepFromBeforeItsStartAndOnlyOnce() {
        pollClocks(0, 1000);
        peerStep = new SkippedInterval(SECONDS.toNanos(1001), SECONDS.toNanos(1002));
        pollClocks(2, 1002);
        assertThat(detector.hasPendingStep()).isFalse();

        peerStep = new SkippedInterval(SECONDS.toNanos(950), SECONDS.toNanos(990));
        pollClocks(3, 1003);
        assertThat(detector.hasPendingStep()).isTrue();

        detector.clearPendingStep();
        pollClocks(4, 1004);
        assertThat(detector.hasPendingStep()).isFalse();
    }

    private void pollClocks(long monotonicTimeS, long agreedTimeS) {
        monotonicTimeNs = SECONDS.toNanos(monotonicTimeS);
        agreedTimeNs = SECONDS.toNanos(agreedTimeS);
        detector.pollClocks(monotonicTimeNs);
    }
}
