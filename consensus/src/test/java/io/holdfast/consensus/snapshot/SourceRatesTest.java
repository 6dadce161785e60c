package io.holdfast.consensus.snapshot;

import static io.holdfast.consensus.ReplicatedLog.NO_NODE;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Member 0 leads, 1 and 2 follow, 3 is down and 4 downloads. */
class SourceRatesTest {
    private static final long MIB = 1 << 20;

    private final SourceRates rates = new SourceRates(5, 500 * MIB, member -> member < 3);

    @Test
    void returnsToTheFastestOfSlowSources() {
        assertThat(runFirstTrial(1, 8)).isEqualTo(2);
        assertThat(runFirstTrial(2, 2)).isZero();
        assertThat(runFirstTrial(0, 1)).isEqualTo(1);
        assertThat(runFirstTrial(1, 8)).isEqualTo(NO_NODE);
    }

    @Test
    void keepsTheLastOfSimilarlySlowSources() {
        assertThat(runFirstTrial(2, 3)).isEqualTo(1);
        assertThat(runFirstTrial(1, 3)).isZero();
        assertThat(runFirstTrial(0, 2)).isEqualTo(NO_NODE);
        assertThat(runTrial(0, 2)).isEqualTo(NO_NODE);
    }

    @Test
    void keepsSlowSourceUntilResetIfTheOthersRefuse() {
        assertThat(runFirstTrial(1, 1)).isEqualTo(2);
        rates.recordRefusal(2);
        assertThat(runFirstTrial(1, 1)).isZero();
        rates.recordRefusal(0);
        assertThat(runFirstTrial(1, 1)).isEqualTo(NO_NODE);

        rates.resetRates();

        assertThat(runFirstTrial(1, 1)).isEqualTo(2);
    }

    @Test
    void replacesSourceThatSlowsDownHalfway() {
        assertThat(runFirstTrial(1, 500)).isEqualTo(NO_NODE);
        assertThat(runTrial(1, 4)).isEqualTo(2);
    }

    @Test
    void keepsSourceThatSlowsDownNearTheEnd() {
        assertThat(runFirstTrial(1, 900)).isEqualTo(NO_NODE);
        assertThat(runTrial(1, 4)).isEqualTo(NO_NODE);
    }

    @Test
    void keepsFastSourceAfterOneStall() {
        long stepNs = SourceRates.TRIAL_NS / 8;
        rates.startDownload(1000 * MIB);
        rates.addWaitTime(stepNs, /* idleNs= */ 0);
        rates.addReceivedBytes(4 * MIB);

        for (int step = 1; step < 8; step++) {
            rates.addWaitTime(stepNs, step * stepNs);
        }

        assertThat(rates.selectReplacement(1, /* leaderIndex= */ 0)).isEqualTo(NO_NODE);
    }

    @Test
    void retriesReplacementsThatTimeOutABoundedNumberOfTimes() {
        assertThat(runFirstTrial(1, 4)).isEqualTo(2);
        assertThat(runFirstTrial(1, 4)).isZero();
        assertThat(runFirstTrial(1, 4)).isEqualTo(2);
        assertThat(runFirstTrial(1, 4)).isZero();
        assertThat(runFirstTrial(1, 4)).isEqualTo(NO_NODE);
    }

    private int runFirstTrial(int source, long receivedMib) {
        rates.startDownload(1000 * MIB);
        return runTrial(source, receivedMib);
    }

    private int runTrial(int source, long receivedMib) {
        rates.addWaitTime(SourceRates.TRIAL_NS, /* idleNs= */ 0);
        rates.addReceivedBytes(receivedMib * MIB);
        return rates.selectReplacement(source, /* leaderIndex= */ 0);
    }
}
