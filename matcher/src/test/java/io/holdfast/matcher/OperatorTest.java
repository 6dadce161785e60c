package io.holdfast.matcher;

import static io.holdfast.matcher.TestCluster.listRange;
import static io.holdfast.matcher.TestMessages.decodeMessage;
import static io.holdfast.matcher.TestMessages.encodeMessage;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.Metrics;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CancelFirmOrdersEncoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommandResultDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.ListClosedDaysEncoder;
import io.holdfast.protocol.sbe.ListInstrumentsEncoder;
import io.holdfast.protocol.sbe.ListReportsEncoder;
import io.holdfast.protocol.sbe.ListSessionsEncoder;
import io.holdfast.protocol.sbe.MatcherStatusDecoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.NodeStatusDecoder;
import io.holdfast.protocol.sbe.QueryNodeEncoder;
import io.holdfast.protocol.sbe.ReportDeliveryDecoder;
import io.holdfast.protocol.sbe.ResultPageDecoder;
import io.holdfast.protocol.sbe.SessionInfoDecoder;
import io.holdfast.protocol.sbe.SetMatcherAddressEncoder;
import io.holdfast.protocol.sbe.TransferLeadershipEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class OperatorTest {
    private final TestCluster cluster = new TestCluster();
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final ScriptedClient operator = new ScriptedClient(cluster, new NodeId(NodeId.Kind.OPERATOR, 0));
    private final int leader = cluster.waitForLeader();
    private final int follower = cluster.waitForFollower();

    @Test
    void aCutOffFollowerExportsThatItHasStalled() {
        Metrics.Gauge gauge = (Metrics.Gauge) cluster.getMatcher(follower).getMetrics().listMetrics().stream()
                .filter(metric -> metric.getDescriptor().name().equals("matcher_stalled"))
                .findFirst()
                .orElseThrow();
        cluster.simulator.runFor(2 * TestCluster.SECOND_NS);
        assertThat(gauge.getValue()).isZero();

        cluster.simulator.getNetwork().isolate(cluster.getNode(follower));
        cluster.simulator.runFor(3 * TestCluster.SECOND_NS);

        assertThat(gauge.getValue()).isOne();
    }

    @Test
    void aRecoveringMatcherAnswersQueryNode() {
        cluster.getNodes().forEach(SimulatedNode::kill);
        cluster.simulator.runFor(TestCluster.SECOND_NS);
        cluster.getNode(0).start();
        operator.sendMessage(0, encodeMessage(new QueryNodeEncoder(), _ -> {}));

        NodeStatusDecoder status = operator.waitForMessage(0, new NodeStatusDecoder(), _ -> true);
        assertThat(status.state()).isEqualTo(NodeState.RECOVERING);
        assertThat(status.leaderIndex()).isEqualTo(ReplicatedLog.NO_NODE);
    }

    @Test
    void operatorsThatUseTheSameCommandIdEachGetTheirOwnResult() {
        ScriptedClient other = new ScriptedClient(cluster, new NodeId(NodeId.Kind.OPERATOR, 0));
        other.sendMessage(leader, encodeCancelFirm(1, "UNKNOWN"));
        operator.sendMessage(leader, encodeCancelFirm(1, "FIRM"));
        operator.sendMessage(follower, encodeCancelFirm(1, "FIRM"));

        assertThat(waitForOutcome(other, leader, 1)).isEqualTo(CommandOutcome.NOT_FOUND);
        assertThat(waitForOutcome(operator, leader, 1)).isEqualTo(CommandOutcome.OK);
        assertThat(waitForOutcome(operator, follower, 1)).isEqualTo(CommandOutcome.NOT_LEADER);
    }

    @Test
    void answersOnlyTheStatusQueryOfAReleaseBelowTheActiveVersion() {
        cluster.maxClusterVersion = ClusterVersion.LATEST - 1;
        ScriptedClient outdated = new ScriptedClient(cluster, new NodeId(NodeId.Kind.OPERATOR, 0));
        outdated.sendMessage(leader, encodeCancelFirm(1, "FIRM"));
        outdated.sendMessage(follower, encodeMessage(new ListClosedDaysEncoder(), request -> request.commandId(2)));
        outdated.sendMessage(leader, encodeMessage(new QueryNodeEncoder(), _ -> {}));

        assertThat(waitForOutcome(outdated, leader, 1)).isEqualTo(CommandOutcome.INVALID);
        assertThat(waitForOutcome(outdated, follower, 2)).isEqualTo(CommandOutcome.INVALID);
        assertThat(outdated.waitForMessage(leader, new NodeStatusDecoder(), _ -> true)
                        .activeVersion())
                .isEqualTo(ClusterVersion.LATEST);
    }

    @Test
    void pipelinedCommandsAreAnsweredInOrder() {
        listRange(1, 256).forEach(commandId -> operator.sendMessage(leader, encodeCancelFirm(commandId, "FIRM")));
        waitForOutcome(operator, leader, 256);

        assertThat(operator.listMessages(leader, CommandResultDecoder::new))
                .extracting(CommandResultDecoder::commandId)
                .isEqualTo(listRange(1, 256));
    }

    @Test
    void aCommandThatANewLeaderOverwritesIsRefused() {
        operator.sendMessage(leader, encodeCancelFirm(1, "FIRM"));
        waitForOutcome(operator, leader, 1);
        cluster.getNodes().forEach(node -> cluster.simulator.getNetwork().partition(node, cluster.getNode(leader)));
        operator.sendMessage(leader, encodeCancelFirm(2, "FIRM"));
        cluster.simulator.runFor(3 * TestCluster.SECOND_NS);
        assertThat(operator.listMessages(leader, CommandResultDecoder::new)).hasSize(1);
        cluster.simulator.getNetwork().healAll();

        assertThat(waitForOutcome(operator, leader, 2)).isEqualTo(CommandOutcome.NOT_LEADER);
    }

    @Test
    void transferLeadershipMovesItToTheTarget() {
        operator.sendMessage(leader, encodeTransfer(1, 9));
        operator.sendMessage(leader, encodeTransfer(2, follower));

        assertThat(waitForOutcome(operator, leader, 1)).isEqualTo(CommandOutcome.INVALID);
        assertThat(waitForOutcome(operator, leader, 2)).isEqualTo(CommandOutcome.OK);
        gateway.client.waitForMessage(
                follower, new MatcherStatusDecoder(), status -> status.state() == NodeState.LEADER);
    }

    @Test
    void aMatcherAddressMustBeAHost() {
        List<String> addresses = List.of("not a host", ClusterConfig.LOOPBACK_HOST);
        for (String address : addresses) {
            operator.sendMessage(
                    2,
                    encodeMessage(
                            new SetMatcherAddressEncoder(),
                            command -> command.commandId(addresses.indexOf(address))
                                    .matcherIndex(0)
                                    .port(100)
                                    .ipAddress(address)));
        }

        assertThat(waitForOutcome(operator, 2, 0)).isEqualTo(CommandOutcome.INVALID);
        assertThat(waitForOutcome(operator, 2, 1)).isEqualTo(CommandOutcome.OK);
    }

    @Test
    void listsTheOwnerOfASessionAsLostAfterItsGatewayHasCrashed() {
        gateway.logOn(0, 1);
        gateway.client.getNode().kill();
        cluster.simulator.runFor(10 * TestCluster.SECOND_NS);

        assertThat(fetchAllItems(cursor -> encodeMessage(
                        new ListSessionsEncoder(),
                        list -> list.commandId(cursor).cursor(cursor))))
                .map(item -> decodeMessage(new SessionInfoDecoder(), item))
                .filteredOn(session -> session.ownerLost() == Flag.TRUE)
                .extracting(SessionInfoDecoder::sessionId)
                .containsExactly(0);
    }

    @Test
    void listingsArePagedToTheEnd() {
        gateway.submitOrders(0, gateway.logOn(0, 1), 2, 3000);

        assertThat(fetchAllItems(cursor -> encodeMessage(
                        new ListSessionsEncoder(),
                        list -> list.commandId(cursor).cursor(cursor))))
                .extracting(item ->
                        (long) decodeMessage(new SessionInfoDecoder(), item).sessionId())
                .isEqualTo(listRange(0, TestCluster.SESSION_COUNT - 1));
        assertThat(fetchAllItems(cursor -> encodeMessage(
                        new ListInstrumentsEncoder(), list -> list.commandId(-1).cursor(cursor))))
                .extracting(item -> InstrumentDefinition.decodeMessage(item, 0))
                .isEqualTo(cluster.config.instruments());
        assertThat(fetchAllItems(cursor -> encodeMessage(
                        new ListReportsEncoder(),
                        list -> list.commandId(1000 + cursor).cursor(cursor))))
                .extracting(
                        item -> decodeMessage(new ReportDeliveryDecoder(), item).reportIndex())
                .isEqualTo(listRange(1, 3000));
    }

    private List<UnsafeBuffer> fetchAllItems(LongFunction<UnsafeBuffer> encodeRequest) {
        List<UnsafeBuffer> items = new ArrayList<>();
        long cursor = 0;
        do {
            UnsafeBuffer request = encodeRequest.apply(cursor);
            long commandId = request.getLong(Messages.HEADER_LENGTH);
            operator.sendMessage(leader, request);
            ResultPageDecoder page = operator.waitForMessage(
                    leader, new ResultPageDecoder(), candidate -> candidate.commandId() == commandId);
            cursor = page.nextCursor();
            items.addAll(TestMessages.splitItems(page::wrapItems));
        } while (cursor != 0);
        return items;
    }

    private static UnsafeBuffer encodeTransfer(long commandId, int targetIndex) {
        return encodeMessage(
                new TransferLeadershipEncoder(),
                transfer -> transfer.commandId(commandId).targetIndex(targetIndex));
    }

    private static UnsafeBuffer encodeCancelFirm(long commandId, String firm) {
        return TestMessages.encodeOperatorCommand(
                commandId, encodeMessage(new CancelFirmOrdersEncoder(), cancel -> cancel.firm(firm)));
    }

    private static CommandOutcome waitForOutcome(ScriptedClient client, int matcherIndex, long commandId) {
        return client.waitForMessage(
                        matcherIndex, new CommandResultDecoder(), result -> result.commandId() == commandId)
                .outcome();
    }
}
