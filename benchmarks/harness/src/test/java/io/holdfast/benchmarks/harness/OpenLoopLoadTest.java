package io.holdfast.benchmarks.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OpenLoopLoadTest {
    private static final long MILLISECOND_NS = 1_000_000;

    private long nowNs;
    private final OpenLoopLoad load = new OpenLoopLoad(() -> nowNs, 0);

    @Test
    void countsAnOutageInEveryRequestThatWasDueDuringIt() {
        PhaseResult result = load.runPhase(new OutageClient(200, 500), 1000, Duration.ofSeconds(1));

        assertThat(result.latenciesNs().getTotalCount()).isEqualTo(1000);
        assertThat(result.leaderChangeCount()).isEqualTo(1);
        assertThat(result.getPercentileMs(100)).isBetween(299.0, 302.0);
        assertThat(result.getPercentileMs(85)).isBetween(148.0, 155.0);
    }

    @Test
    void failsIfRequestsAreNeverEchoed() {
        assertThatThrownBy(() -> load.runPhase(new OutageClient(200, -1), 1000, Duration.ofSeconds(1)))
                .hasMessageContaining("800 requests have no echo");
    }

    @Test
    void searchEndsWithinFivePercentBelowTheLimit() {
        assertThat(EchoBenchmark.searchHighestRate(100_000, rate -> rate <= 730_000))
                .isBetween(695_000, 730_000);
        assertThat(EchoBenchmark.searchHighestRate(100_000, rate -> false)).isZero();
    }

    /** Echoes at once, except that it drops every batch from {@code startMs} until a leader change at {@code endMs}. */
    private final class OutageClient implements EchoClient {
        private final long startMs;
        private final long endMs;
        private boolean dropping;
        private long echoedFirstSequence;
        private int echoedCount;

        OutageClient(long startMs, long endMs) {
            this.startMs = startMs;
            this.endMs = endMs;
        }

        @Override
        public boolean trySendBatch(ByteBuffer batch, int length) {
            if (!dropping) {
                echoedFirstSequence = batch.getLong(0);
                echoedCount = length / REQUEST_LENGTH;
            }
            return true;
        }

        @Override
        public void pollEvents() {
            load.onBatchEchoed(echoedFirstSequence, echoedCount);
            nowNs += MILLISECOND_NS;
            if (nowNs == startMs * MILLISECOND_NS) {
                dropping = true;
            } else if (nowNs == endMs * MILLISECOND_NS) {
                dropping = false;
                load.onLeaderChanged(1);
            }
        }

        @Override
        public void close() {}
    }
}
