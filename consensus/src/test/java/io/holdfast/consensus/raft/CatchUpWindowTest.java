package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpWindowTest {
    private static final long MILLISECOND_NS = 1_000_000;

    private final CatchUpWindow window = new CatchUpWindow();
    private long index;
    private long nowNs;

    @Test
    void shrinksOnlyIfTheProbesToAMajorityAreDelayedToo() {
        runRounds(1, 1, 1);

        runRounds(20, 20, 1);
        assertThat(window.limitLength(Integer.MAX_VALUE)).isEqualTo(256 * 1024);

        runRounds(5, 20, 20);
        assertThat(window.limitLength(Integer.MAX_VALUE)).isEqualTo(8 * 1024);
    }

    private void runRounds(int roundCount, int roundTripMs, int majorityRoundTripMs) {
        for (int round = 0; round < roundCount; round++) {
            window.onEntriesSent(++index, window.limitLength(Integer.MAX_VALUE), nowNs);
            window.onMajorityRoundTrip(majorityRoundTripMs * MILLISECOND_NS);
            nowNs += roundTripMs * MILLISECOND_NS;
            window.onAcknowledged(index, nowNs);
        }
    }
}
