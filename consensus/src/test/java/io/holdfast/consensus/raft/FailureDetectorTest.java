package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FailureDetectorTest {
    private static final long MS = SimulatedCluster.MS;

    private final FailureDetector detector = new FailureDetector(RaftConfig.Timing.ofMinTimeout(4 * MS), 0, _ -> {});
    private long nowNs;

    @Test
    void usesMinTimeoutOnlyForBusyLeader() {
        assertThat(detector.getTimeoutNs()).isEqualTo(10 * MS);

        detector.setLeaderLoad(LeaderLoad.HIGH);

        assertThat(detector.getTimeoutNs()).isEqualTo(4 * MS);
    }

    @Test
    void ignoresRareGaps() {
        detector.setLeaderLoad(LeaderLoad.HIGH);

        receiveGaps(2, 30);

        assertThat(detector.getTimeoutNs()).isEqualTo(4 * MS);
    }

    @Test
    void exceedsFrequentGapsAndThenForgetsThem() {
        detector.setLeaderLoad(LeaderLoad.HIGH);

        receiveGaps(3, 30);
        assertThat(detector.getTimeoutNs()).isEqualTo(45 * MS);

        receiveGaps(40, 1);
        assertThat(detector.getTimeoutNs()).isEqualTo(4 * MS);
    }

    @Test
    void limitsTimeoutWhateverJitterTheMembersShare() {
        detector.setSharedJitterNs(Long.MAX_VALUE);

        assertThat(detector.getTimeoutNs()).isEqualTo(400 * MS);
    }

    @Test
    void countsGapThatEndedInSuspicion() {
        detector.setLeaderLoad(LeaderLoad.HIGH);

        for (int count = 0; count < 3; count++) {
            detector.suspectLeader(0);
            advanceTime(20);
            detector.onMessage(0, nowNs);
            detector.onLeaderFound(nowNs);
            receiveGaps(1, 1);
        }

        assertThat(detector.getTimeoutNs()).isEqualTo(30 * MS);
    }

    /** Follows each gap with 200 ms of prompt heartbeats. */
    private void receiveGaps(int gapCount, long gapMs) {
        for (int count = 0; count < gapCount * 200; count++) {
            advanceTime(count % 200 == 0 ? gapMs : 1);
            detector.onHeartbeat(nowNs);
        }
        detector.setSharedJitterNs(detector.getOwnJitterNs());
    }

    private void advanceTime(long durationMs) {
        for (long count = 0; count < durationMs; count++) {
            nowNs += MS;
            detector.advanceTime(nowNs);
        }
    }
}
