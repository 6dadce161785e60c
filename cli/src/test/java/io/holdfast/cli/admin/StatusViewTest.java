package io.holdfast.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.cli.operator.ClusterStatus;
import io.holdfast.cli.operator.NodeStatus;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusViewTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final StatusView view = new StatusView();

    @Test
    void namesLeaderOfHighestTerm() {
        view.addSample(
                new ClusterStatus(List.of(
                        createMatcher(0, NodeState.LEADER, 6, 0),
                        createMatcher(1, NodeState.LEADER, 7, 0),
                        createMatcher(2, NodeState.CANDIDATE, 8, 0))),
                0);
        assertThat(view.formatText()).startsWith("leader matcher-1, term 7");
    }

    @Test
    void derivesRateAndListsEachFailoverOnce() {
        NodeStatus gateway = createGateway(0, 60 * SECOND_NS, 23_500_000);
        view.addSample(new ClusterStatus(List.of(createMatcher(0, NodeState.LEADER, 2, 1000), gateway)), SECOND_NS);
        view.addSample(new ClusterStatus(List.of(createMatcher(0, NodeState.LEADER, 2, 4000), gateway)), 3 * SECOND_NS);
        assertThat(view.formatText())
                .contains("40 sessions logged on, 1500 requests/s")
                .containsOnlyOnce("1970-01-01T00:01:00Z  2     23.5");
    }

    @Test
    void reportsSlowestGatewayOfLatestFailover() {
        view.addSample(
                new ClusterStatus(List.of(
                        createGateway(0, 60 * SECOND_NS - 2_000_000, 25_000_000),
                        createGateway(1, 60 * SECOND_NS, 11_000_000),
                        createGateway(2, 30 * SECOND_NS, 90_000_000))),
                0);
        assertThat(view.formatText()).endsWith("1970-01-01T00:01:00Z  2     25.0");
    }

    @Test
    void showsLagOfHungDiskSkewAndNote() {
        NodeStatus leader = new NodeStatus(
                NodeId.ofMatcher(0), NodeState.LEADER, null, 2, 90, 90, 0, 0, 0, 0, 0, 0, 0, false, 2, 2, 90, 0);
        NodeStatus follower = new NodeStatus(
                NodeId.ofMatcher(1),
                NodeState.FOLLOWER,
                "hung",
                2,
                90,
                90,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                false,
                3,
                2,
                50,
                -SECOND_NS);
        view.addSample(new ClusterStatus(List.of(leader, follower)), 0);
        assertThat(view.formatText()).containsPattern("matcher-1 +follower +2 +90 +40 +-1000 +3 .*hung");
    }

    private static NodeStatus createGateway(int index, long failoverTimeNs, long durationNs) {
        return new NodeStatus(
                NodeId.ofGateway(index),
                NodeState.READY,
                null,
                2,
                0,
                0,
                40,
                0,
                0,
                0,
                1,
                failoverTimeNs,
                durationNs,
                false,
                2,
                2,
                0,
                0);
    }

    private static NodeStatus createMatcher(int index, NodeState state, long term, long requestCount) {
        return new NodeStatus(
                NodeId.ofMatcher(index), state, null, term, 0, 0, 0, requestCount, 0, 0, 0, 0, 0, false, 2, 2, 0, 0);
    }
}
