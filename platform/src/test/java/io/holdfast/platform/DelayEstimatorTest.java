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
    void reportsAgeOfOldestUnfinishedOperation() {
        runOperations(10, 10, 10);
        estimator.onStarted(100);
        estimator.onStarted(150);
        estimator.onCompletedThrough(99, 160);

        assertThat(estimator.getDelayNs(200)).isEqualTo(100);
    }

    @Test
    void forgetsSamplesWhileIdle() {
        runOperations(900, 900, 900);
        nowNs += 1_000_000_000;
        assertThat(estimator.getDelayNs(nowNs)).isZero();

        estimator.onStarted(nowNs);
        assertThat(estimator.getDelayNs(nowNs + 5)).isEqualTo(5);
    }

    private void runOperations(long... durationsNs) {
        for (long durationNs : durationsNs) {
            estimator.onStarted(nowNs);
            nowNs += durationNs;
            estimator.onCompleted(nowNs);
        }
    }
}
