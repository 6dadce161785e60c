package io.holdfast.control.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.NodeStatusEncoder;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class CurrentMatchersTest {
    private static final NodeStatus LEADER = createStatus(0, NodeState.LEADER, 100);
    private static final NodeStatus CURRENT_FOLLOWER = createStatus(1, NodeState.FOLLOWER, 100);
    private static final NodeStatus STALE_FOLLOWER = createStatus(2, NodeState.FOLLOWER, 99);

    @Test
    void prefersCurrentFollowerToLeaderAndLeaderToStaleFollower() {
        assertThat(selectMatcher(LEADER, CURRENT_FOLLOWER, STALE_FOLLOWER)).isEqualTo(CURRENT_FOLLOWER);
        assertThat(selectMatcher(LEADER, STALE_FOLLOWER)).isEqualTo(LEADER);
    }

    @Test
    void refusesStaleFollower() {
        assertThatThrownBy(() -> selectMatcher(STALE_FOLLOWER)).hasMessageContaining("has not applied entry 100");
    }

    private static NodeStatus selectMatcher(NodeStatus... candidates) {
        return CurrentMatchers.selectMatcher(() -> new ClusterStatus(List.of(candidates)), 100);
    }

    static NodeStatus createStatus(int index, NodeState state, long appliedIndex) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[512]);
        new NodeStatusEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .state(state)
                .appliedIndex(appliedIndex);
        return NodeStatus.decodeMessage(NodeId.ofMatcher(index), message);
    }
}
