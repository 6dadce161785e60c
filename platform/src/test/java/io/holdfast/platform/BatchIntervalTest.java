package io.holdfast.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchIntervalTest {
    @Test
    void followsTheCommitLatencyUpToItsMaximum() {
        BatchInterval interval = new BatchInterval(8, 0, 1_000_000, 16);

        IntStream.range(0, 200).forEach(_ -> interval.onCommit(800_000));
        assertThat(interval.getIntervalNs()).isBetween(100_000L, 101_000L);

        IntStream.range(0, 200).forEach(_ -> interval.onCommit(4_000_000_000L));
        assertThat(interval.getIntervalNs()).isBetween(999_000L, 1_000_000L);
    }
}
