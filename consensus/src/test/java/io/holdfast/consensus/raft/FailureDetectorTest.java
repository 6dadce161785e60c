package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private static final long MS = SimulatedCluster.MS;

    private final FailureDetector detector = new FailureDetector(RaftConfig.Timing.DEFAULT, 0, _ -> {});
    private long nowNs;

    @Test
    void forgetsLongGapsSoonAlthoughTheyEndedInAFalseElection() {
        for (long gapMs : new long[] {30, 100}) {
            advanceTime(gapMs);
            detector.onHeartbeat(nowNs);
        }
        advanceTime(250);
        detector.suspectLeader(0, 1);
        detector.onMessage(0, 2, nowNs);
        assertThat(detector.getTimeoutNs()).isGreaterThan(200 * MS);

        advanceTime(30_000);

        assertThat(detector.getTimeoutNs()).isBetween(13 * MS, 15 * MS);
    }

    private void advanceTime(long durationMs) {
        for (long count = 0; count < durationMs; count++) {
            nowNs += MS;
            detector.advanceTime(nowNs);
        }
    }
}
