package io.holdfast.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class PollPacerTest {
    private final PollPacer pacer = new PollPacer();
    private long nowNs;

    @Test
    void delaysNoPollOfALightLoad() {
        recordPolls(100, 1_000_000, 2);

        assertThat(pacer.computeDelayNs(nowNs)).isZero();
    }

    @Test
    void subtractsTheWorkFromTheInterval() {
        recordPolls(100, 1_000_000, 12);

        assertThat(pacer.computeDelayNs(nowNs + 50_000)).isEqualTo(PollPacer.INTERVAL_NS - 50_000);
        assertThat(pacer.computeDelayNs(nowNs + 2 * PollPacer.INTERVAL_NS)).isZero();
    }

    @Test
    void stopsAfterAnIdlePeriod() {
        recordPolls(119, 1_000_000, 12);
        recordPolls(1, 1_000_000_000, 1);

        assertThat(pacer.computeDelayNs(nowNs)).isZero();
    }

    private void recordPolls(int pollCount, long gapNs, int eventCount) {
        for (int count = 0; count < pollCount; count++) {
            nowNs += gapNs;
            pacer.recordPoll(nowNs, eventCount);
        }
    }
}
