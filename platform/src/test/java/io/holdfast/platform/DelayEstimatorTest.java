package io.holdfast.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DelayEstimatorTest {
    private final DelayEstimator estimator = new DelayEstimator();
    private long nowNs;

    @Test
    void reportsMedianOnceASlowOperationHasEnded() {
        runOperations(10, 30, 20, 10, 900);

        assertThat(estimator.getDelayNs(nowNs)).isEqualTo(20);
    }

    @Test
    void reportsTimeWithoutProgressOfOldestUnfinishedOperation() {
        runOperations(10, 10, 10);
        estimator.onStarted(nowNs);
        estimator.onStarted(nowNs + 50);
        estimator.onCompletedThrough(nowNs - 1, nowNs + 60);

        assertThat(estimator.getDelayNs(nowNs + 100)).isEqualTo(100);

        estimator.onProgress(nowNs + 70);
        assertThat(estimator.getDelayNs(nowNs + 100)).isEqualTo(30);
    }

    @Test
    void forgetsSamplesWhileIdle() {
        runOperations(900, 900, 900);
        nowNs += 1_000_000_000;
        assertThat(estimator.getDelayNs(nowNs)).isZero();

        estimator.onStarted(nowNs);
        assertThat(estimator.getDelayNs(nowNs + 5)).isEqualTo(5);
    }

    @Test
    void ignoresShortRunOfSlowOperations() {
        runOperations(10, 10, 10, 10, 10);
        for (int count = 0; count < 8; count++) {
            estimator.onStarted(nowNs);
            nowNs += 10_000_000;
            estimator.onCompleted(nowNs);
        }

        assertThat(estimator.getDelayNs(nowNs)).isEqualTo(10);
    }

    private void runOperations(long... durationsNs) {
        for (long durationNs : durationsNs) {
            estimator.onStarted(nowNs);
            estimator.onCompleted(nowNs + durationNs);
            nowNs += 60_000_000;
        }
    }
}
