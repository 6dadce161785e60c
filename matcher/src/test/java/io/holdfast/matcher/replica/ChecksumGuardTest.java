package io.holdfast.matcher.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChecksumGuardTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final List<String> stopReasons = new ArrayList<>();
    private final ChecksumGuard guard = new ChecksumGuard(0, 3, stopReasons::add);
    private long nowNs;

    @Test
    void aReplicaThatDiffersFromTheLeaderStopsIfNoMajorityForms() {
        applyMismatchedCheckpoint();
        runTimers(true);

        assertThat(stopReasons).first().asString().contains("no majority confirms it");
    }

    @Test
    void anOldMismatchInAReplayIsClearedByALaterMatch() {
        applyMismatchedCheckpoint();
        runTimers(false);
        guard.onCheckpointApplied(20, 7);
        runTimers(true);

        assertThat(stopReasons).isEmpty();
    }

    private void applyMismatchedCheckpoint() {
        guard.onChecksumMismatch(9, 1, 2);
        guard.onCheckpointApplied(10, 2);
    }

    private void runTimers(boolean isServing) {
        for (int second = 0; second < 10; second++) {
            nowNs += SECOND_NS;
            guard.pollTimer(nowNs, isServing);
        }
    }
}
