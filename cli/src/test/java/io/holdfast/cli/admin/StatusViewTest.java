package io.holdfast.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.admin.HistoryEvent;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.Secret;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StatusViewTest {
    private static final long SECOND_NS = 1_000_000_000;

    private final StatusView view = new StatusView(new ClusterConfig(
                    "test",
                    new Secret("secret"),
                    Stream.of("a", "a", "b")
                            .map(site -> new MatcherConfig("host", 1, 0).withSite(site))
                            .toList(),
                    List.of(new GatewayConfig("host", 2, 3, 0).withSite("b")),
                    MatcherSettings.DEFAULT,
                    GatewaySettings.DEFAULT,
                    List.of(),
                    List.of())
            .createSites());

    @Test
    void warnsOfSiteWithMajority() {
        view.addSample(new ClusterStatus(List.of(createMatcher(2, NodeState.LEADER, 6, 0))), 0);
        assertThat(view.formatText()).contains("Site a holds a majority of the matchers (matcher-0, matcher-1)");
        assertThat(view.toRow().getValues().get("nodes")).asString().contains("site=b");
    }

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
    void derivesRate() {
        NodeStatus gateway = createGateway();
        view.addSample(new ClusterStatus(List.of(createMatcher(0, NodeState.LEADER, 2, 1000), gateway)), SECOND_NS);
        view.addSample(new ClusterStatus(List.of(createMatcher(0, NodeState.LEADER, 2, 4000), gateway)), 3 * SECOND_NS);

        assertThat(view.formatText()).contains("40 sessions logged on, 1500 requests/s");
    }

    @Test
    void listsEachFailoverOnceWithItsSlowestGatewayAndCause() {
        view.setIncidents(
                List.of(),
                List.of(
                        createEvent(60_000).addField("term", 2).addDuration("duration", 25_000_000),
                        createEvent(60_002).addField("term", 2).addDuration("duration", 11_000_000),
                        createEvent(60_001).addField("term", 2).addField("reason", "its disk is slow"),
                        createEvent(60_009)
                                .addField("term", 2)
                                .addField("leader", "matcher-1")
                                .addField("cause", "the leader handed over")
                                .addDuration("vote", 900_000),
                        createEvent(70_000).addField("term", 3).addField("reason", "it was asked to")));

        assertThat(view.formatText())
                .containsOnlyOnce("1970-")
                .containsPattern(
                        "00:01:00Z +2 +25.0 +- +- +0.9 +- +matcher-1 +the leader handed over: its disk is slow$");
    }

    @Test
    void mergesOverlappingOutagesAndKeepsOneWithoutEnd() {
        view.setIncidents(
                List.of(
                        createEvent(10_000).addField("cause", "A"),
                        createEvent(10_000).addDuration("duration", 16 * SECOND_NS),
                        createEvent(10_000).addDuration("recovery", SECOND_NS).addField("late_responses", 7),
                        createEvent(10_020).addField("late_responses", 5),
                        createEvent(20_000).addField("cause", "B"),
                        createEvent(40_000).addField("cause", "C")),
                List.of());

        assertThat(view.formatText()).containsPattern("00:00:40Z +- +- +- +C\n.*00:00:10Z +16000.0 +1000.0 +12 +A; B$");
    }

    @Test
    void showsLagOfHungDiskSkewAndNote() {
        NodeStatus leader = new NodeStatus(
                NodeId.ofMatcher(0),
                NodeState.LEADER,
                null,
                2,
                90,
                90,
                0,
                0,
                0,
                0,
                0,
                0,
                false,
                2,
                2,
                90,
                0,
                0,
                0,
                false);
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
                false,
                3,
                2,
                50,
                -SECOND_NS,
                0,
                0,
                false);
        view.addSample(new ClusterStatus(List.of(leader, follower)), 0);
        assertThat(view.formatText()).containsPattern("matcher-1 +follower +2 +90 +40 +-1000 +3 .*hung");
    }

    private static HistoryEvent createEvent(long timeMs) {
        return HistoryEvent.ofEpochNanos(timeMs * 1_000_000);
    }

    private static NodeStatus createGateway() {
        return new NodeStatus(
                NodeId.ofGateway(0), NodeState.READY, null, 2, 0, 0, 40, 0, 0, 0, 1, 0, false, 2, 2, 0, 0, 0, 0, false);
    }

    private static NodeStatus createMatcher(int index, NodeState state, long term, long requestCount) {
        return new NodeStatus(
                NodeId.ofMatcher(index),
                state,
                null,
                term,
                0,
                0,
                0,
                requestCount,
                0,
                0,
                0,
                0,
                false,
                2,
                2,
                0,
                0,
                0,
                0,
                false);
    }
}
