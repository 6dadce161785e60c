package io.holdfast.matcher.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
    private static final long MILLISECOND_NS = 1_000_000;

    /** In requests per millisecond. */
    private static final int CAPACITY = 100;

    private final OverloadDetector detector = new OverloadDetector();
    private long nowNs;
    private int queuedCount;

    @BeforeEach
    void startAtHalfOfTheCapacity() {
        assertThat(offerLoad(CAPACITY / 2, CAPACITY, 2000)).isFalse();
    }

    @Test
    void findsAnOverloadOnceItHasBroughtASecondsWork() {
        assertThat(offerLoad(2 * CAPACITY, CAPACITY, 490)).isFalse();
        assertThat(offerLoad(2 * CAPACITY, CAPACITY, 120)).isTrue();

        offerLoad(0, CAPACITY, 700);
        assertThat(detector.isOverloaded(nowNs)).isFalse();
    }

    @Test
    void ignoresASingleBurstAndTheQueueOfBrokersWhoWaitForIt() {
        offerLoad(CAPACITY / 2, CAPACITY, 50);

        assertThat(offerLoad(9 * CAPACITY, CAPACITY, 100)).isFalse();
        assertThat(offerLoad(CAPACITY, CAPACITY, 5000)).isFalse();
    }

    @Test
    void givesASlowLeaderAlmostASecond() {
        assertThat(offerLoad(CAPACITY / 2, CAPACITY / 10, 800)).isFalse();
        assertThat(offerLoad(CAPACITY / 2, CAPACITY / 10, 400)).isTrue();
    }

    @Test
    void doesNotTakeTheRateOfAColdLeaderAtAnIdleVenueForTheCapacity() {
        offerLoad(0, CAPACITY, 1200);

        assertThat(offerLoad(2, 1, 1500)).isFalse();
        assertThat(offerLoad(2, CAPACITY, 1000)).isFalse();
    }

    @Test
    void measuresASlowdownSoonAfterAnOverloadAtItsOwnRate() {
        assertThat(offerLoad(2 * CAPACITY, CAPACITY, 700)).isTrue();
        offerLoad(0, CAPACITY, 1500);
        assertThat(offerLoad(CAPACITY / 2, CAPACITY, 1000)).isFalse();

        assertThat(offerLoad(CAPACITY / 2, CAPACITY / 10, 500)).isTrue();
    }

    /** Returns whether an overload was found at any time. The rates are per millisecond. */
    private boolean offerLoad(int arrivalRate, int applyRate, int durationMs) {
        boolean wasOverloaded = false;
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            int appliedCount = Math.min(applyRate, queuedCount + arrivalRate);
            queuedCount += arrivalRate - appliedCount;
            for (int count = 0; count < appliedCount; count++) {
                detector.countAppliedRequest();
            }
            detector.addExcessRequests(arrivalRate - appliedCount);
            nowNs += MILLISECOND_NS;
            detector.pollTimer(/* hasApplyBacklog= */ queuedCount > 0, nowNs);
            wasOverloaded |= detector.isOverloaded(nowNs);
        }
        return wasOverloaded;
    }
}
