package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dholdfast.firstSeed} and {@code -Dholdfast.seedCount} choose other seeds than the quick set. */
class RaftSimulationTest {
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("holdfast.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("holdfast.seedCount", 48));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsCommittedEntriesAndRecovers(long seed) {
        new FaultSchedule(seed).run();
    }

    @Test
    void replaysSeedExactly() {
        assertThat(new FaultSchedule(1).run()).isEqualTo(new FaultSchedule(1).run());
    }
}
