package io.holdfast.control.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.operator.SlowRequest.Delay;
import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowRequestTest {
    private static final Delay RESPONSE = createDelay(NodeId.ofGateway(0), "ready", "gateway_response", 1000, 40);
    private static final Delay COMMIT = createDelay(NodeId.ofGateway(0), "ready", "gateway_commit", 1000, 39);
    private static final Delay FOLLOWER_WRITE = createDelay(NodeId.ofMatcher(1), "follower", "log_write", 1000, 35);

    @Test
    void selectsTheLongestOverlappingDelayOfEachStage() {
        Delay shorter = createDelay(NodeId.ofGateway(0), "ready", "gateway_commit", 990, 5);
        Delay earlier = createDelay(NodeId.ofGateway(0), "ready", "gateway_commit", 900, 80);
        Delay later = createDelay(NodeId.ofGateway(0), "ready", "gateway_commit", 1200, 80);

        assertThat(selectDelays(shorter, FOLLOWER_WRITE, earlier, COMMIT, later, RESPONSE)
                        .delays())
                .containsExactly(COMMIT, FOLLOWER_WRITE);
    }

    @Test
    void namesTheInnermostStageThatExplainsHalfOfTheTime() {
        Delay loop = createDelay(NodeId.ofMatcher(0), "leader", "main_loop", 1000, 30);
        Delay shortWait = createDelay(NodeId.ofMatcher(0), "leader", "main_run_queue", 1000, 5);
        Delay longWait = createDelay(NodeId.ofMatcher(0), "leader", "main_run_queue", 1000, 25);

        assertThat(selectDelays(COMMIT, loop, shortWait).findCause()).contains(loop);
        assertThat(selectDelays(COMMIT, loop, longWait).findCause()).contains(longWait);
    }

    @Test
    void namesAFollowersWriteOnlyIfReplicationWasSlow() {
        Delay replication = createDelay(NodeId.ofMatcher(0), "leader", "replication", 1000, 36);

        assertThat(selectDelays(COMMIT, FOLLOWER_WRITE).findCause()).contains(COMMIT);
        assertThat(selectDelays(COMMIT, FOLLOWER_WRITE, replication).findCause())
                .contains(FOLLOWER_WRITE);
    }

    @Test
    void namesTheFailoverAndNotTheSilenceThatTheNewLeaderHasMeasured() {
        Delay silence = createDelay(NodeId.ofMatcher(1), "leader", "leader_silence", 1000, 800);
        Delay failover = createDelay(NodeId.ofGateway(0), "ready", "gateway_failover", 1000, 35);

        assertThat(selectDelays(COMMIT, silence, failover).findCause()).contains(failover);
    }

    private static SlowRequest selectDelays(Delay... candidates) {
        return SlowRequest.selectDelays(RESPONSE, Stream.of(candidates));
    }

    private static Delay createDelay(NodeId node, String state, String stage, long endMs, long durationMs) {
        return new Delay(node, state, stage, Instant.ofEpochMilli(endMs), Duration.ofMillis(durationMs));
    }
}
