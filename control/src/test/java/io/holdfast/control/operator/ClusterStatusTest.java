package io.holdfast.control.operator;

import static io.holdfast.protocol.sbe.NodeState.CANDIDATE;
import static io.holdfast.protocol.sbe.NodeState.FOLLOWER;
import static io.holdfast.protocol.sbe.NodeState.LEADER;
import static io.holdfast.protocol.sbe.NodeState.RECOVERING;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
    private static final ClusterStatus ELECTED = createStatus(LEADER, FOLLOWER, RECOVERING);

    @Test
    void waitsForLeaderChangeOfMajority() {
        assertThat(waitForElection(
                        createStatus(FOLLOWER, FOLLOWER, RECOVERING),
                        createStatus(CANDIDATE, FOLLOWER, RECOVERING),
                        ELECTED))
                .isEqualTo(ELECTED);
    }

    @Test
    void doesNotWaitForMinority() {
        ClusterStatus minority = createStatus(CANDIDATE, RECOVERING, RECOVERING);
        assertThat(waitForElection(minority, ELECTED)).isEqualTo(minority);
    }

    private static ClusterStatus waitForElection(ClusterStatus... samples) {
        return ClusterStatus.waitForElection(List.of(samples).iterator()::next);
    }

    private static ClusterStatus createStatus(NodeState... states) {
        return new ClusterStatus(IntStream.range(0, states.length)
                .mapToObj(index -> CurrentMatchersTest.createStatus(index, states[index], 0))
                .toList());
    }
}
