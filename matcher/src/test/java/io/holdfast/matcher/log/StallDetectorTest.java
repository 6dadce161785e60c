package io.holdfast.matcher.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private final StubLog log = new StubLog();
    private final StallDetector detector = new StallDetector(log.toLog(), 0);
    private long nowNs;

    @Test
    void reportsEngineThatFallsBehindUntilItCatchesUp() {
        assertThat(runTenSeconds(10, 10)).isNull();
        assertThat(runTenSeconds(100, 1)).contains("behind the log");
        log.appliedIndex = log.commitIndex;
        assertThat(runTenSeconds(0, 0)).isNull();
    }

    @Test
    void reportsHungDiskAndMissingLeader() {
        log.leaderIndex = ReplicatedLog.NO_NODE;
        assertThat(runTenSeconds(0, 0)).contains("no leader");
        log.writeAgeNs = 2_000_000_000;
        assertThat(runTenSeconds(0, 0)).contains("log write");
    }

    private String runTenSeconds(int committedPerStep, int appliedPerStep) {
        for (int step = 0; step < 100; step++) {
            nowNs += 100_000_000;
            log.commitIndex += committedPerStep;
            log.appliedIndex += appliedPerStep;
            detector.pollLog(nowNs);
        }
        return detector.getStallReason();
    }
}
