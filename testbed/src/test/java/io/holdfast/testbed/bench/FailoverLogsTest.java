package io.holdfast.testbed.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.NodeId;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FailoverLogsTest {
    private final FailoverLogs logs = new FailoverLogs(
            Pattern.compile("(?<time>\\S+) matcher-(?<matcher>\\d)")
                    .matcher("1970-01-01T00:00:10Z matcher-0 1970-01-01T00:00:20Z matcher-1")
                    .results()
                    .toList(),
            List.of());

    @ParameterizedTest
    @CsvSource({"0, 5, false", "0, 15, false", "0, 20, false", "0, 21, true", "1, 21, false"})
    void recognizesFaultThatHitAFormerLeader(int matcherIndex, long faultSecond, boolean expected) {
        assertThat(logs.wasReplacedBefore(NodeId.ofMatcher(matcherIndex), Instant.ofEpochSecond(faultSecond)))
                .isEqualTo(expected);
    }
}
