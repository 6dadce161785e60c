package io.holdfast.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LeaderWarmUpTest {
    /** A matcher only logs a failed warm-up, so nothing else would notice one. */
    @Test
    void deliversReportsThroughEveryLeaderChange() {
        LeaderWarmUp.Result result = LeaderWarmUp.runWarmUp();

        assertThat(result.term()).isGreaterThan(30);
        assertThat(result.reportCount()).isGreaterThan(15_000);
    }
}
