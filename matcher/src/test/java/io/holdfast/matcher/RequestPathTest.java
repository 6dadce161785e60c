package io.holdfast.matcher;

import static io.holdfast.matcher.TestCluster.SECOND_NS;
import static io.holdfast.matcher.TestCluster.listRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.Role;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.CloseDayEncoder;
import io.holdfast.protocol.sbe.MatcherStatusDecoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.SessionDefinitionDecoder;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RequestPathTest {
    private final InterceptedLog logs = new InterceptedLog();
    private final TestCluster cluster = new TestCluster(null, logs);

    @Test
    void aNewIncarnationRaisesTheClientEpochAndRestartsTheNumbers() {
        ScriptedGateway gateway = new ScriptedGateway(cluster, 0);
        MatcherStatusDecoder first = gateway.register(7);
        gateway.logOn(0, 1);
        MatcherStatusDecoder second = gateway.register(8);

        assertThat(first.state()).isEqualTo(NodeState.LEADER);
        assertThat(first.sequenceLease()).isEqualTo(1000);
        assertThat(first.clientEpoch()).isEqualTo(1);
        assertThat(second.clientEpoch()).isEqualTo(2);
        assertThat(second.lastRequestNumber()).isZero();
    }

    @Test
    void anImportThatANewLeaderRepeatsDefinesEachSessionOnce() {
        ScriptedGateway gateway = new ScriptedGateway(cluster, 0);
        int firstLeader = cluster.waitForLeader();
        cluster.simulator.runFor(3 * TestCluster.MILLISECOND_NS);
        cluster.getNode(firstLeader).kill();

        assertThat(gateway.register(1).directoryVersion()).isEqualTo(TestCluster.SESSION_COUNT);
        int leader = cluster.waitForLeader();
        gateway.client.waitForMessage(
                leader,
                new SessionDefinitionDecoder(),
                definition -> definition.version() == TestCluster.SESSION_COUNT);
        assertThat(gateway.client.listMessages(leader, SessionDefinitionDecoder::new))
                .extracting(SessionDefinitionDecoder::version)
                .isEqualTo(listRange(1, TestCluster.SESSION_COUNT));
    }

    @Test
    void aBatchResubmittedToANewLeaderIsAppliedOnce() {
        ScriptedGateway gateway = cluster.addRegisteredGateway(0);
        int epoch = gateway.logOn(0, 1);
        UnsafeBuffer committed = gateway.numberRequests(List.of(TestMessages.encodeOrder(0, epoch, 2)));
        int oldLeader = cluster.waitForLeader();
        gateway.client.sendMessage(oldLeader, committed);
        gateway.waitForLastRequest(oldLeader);
        cluster.getNode(oldLeader).kill();

        int leader = cluster.waitForLeader();
        MatcherStatusDecoder status = gateway.client.waitForMessage(
                leader, new MatcherStatusDecoder(), candidate -> candidate.state() == NodeState.LEADER);
        gateway.subscribe(leader, 0, epoch, 1);
        gateway.client.sendMessage(leader, committed);
        gateway.submitOrders(0, epoch, 3, 1);

        assertThat(status.lastRequestNumber()).isEqualTo(2);
        assertThat(status.appliedTerm()).isEqualTo(status.term());
        assertThat(gateway.waitForReport(leader, 0, 1).clOrdId()).isEqualTo("order-2");
        assertThat(gateway.waitForReport(leader, 0, 2).clOrdId()).isEqualTo("order-3");
    }

    @Test
    void aFollowerDropsRequests() {
        ScriptedGateway gateway = cluster.addRegisteredGateway(0);
        int follower = cluster.waitForFollower();
        gateway.client.sendMessage(follower, gateway.numberRequests(List.of(TestMessages.encodeOrder(0, 1, 2))));
        cluster.simulator.runFor(SECOND_NS);

        MatcherStatusDecoder status =
                gateway.client.listMessages(follower, MatcherStatusDecoder::new).getLast();
        assertThat(status.state()).isEqualTo(NodeState.FOLLOWER);
        assertThat(status.lastRequestNumber()).isZero();
    }

    @Test
    void backPressureFromTheLogLosesNoRequest() {
        ScriptedGateway gateway = cluster.addRegisteredGateway(0);
        int epoch = gateway.logOn(0, 1);
        int leader = cluster.waitForLeader();
        gateway.subscribe(leader, 0, epoch, 1);
        for (int batch = 0; batch < 200; batch++) {
            List<UnsafeBuffer> orders = LongStream.range(2 + batch * 25L, 27 + batch * 25L)
                    .mapToObj(seqNum -> TestMessages.encodeOrder(0, epoch, seqNum))
                    .toList();
            gateway.client.sendMessage(leader, gateway.numberRequests(orders));
        }

        assertThat(gateway.waitForReport(leader, 0, 5000).clOrdId()).isEqualTo("order-5001");
        assertThat(gateway.listReportIndexes(leader, 0)).isEqualTo(listRange(1, 5000));
    }

    @Test
    void leadingAgainInTheSameTermClosesTheGatewayLinks() {
        ScriptedGateway gateway = cluster.addRegisteredGateway(0);
        int leader = cluster.waitForLeader();
        cluster.getNode(leader).execute(() -> {
            logs.reportRole(leader, Role.FOLLOWER);
            logs.reportRole(leader, Role.LEADER);
        });

        cluster.waitUntil(() -> gateway.client.getCloseCount(leader) == 1);
        assertThat(gateway.logOn(0, 1)).isEqualTo(1);
    }

    @Test
    void aMalformedMessageClosesOnlyItsLink() {
        ScriptedGateway faulty = cluster.addRegisteredGateway(0);
        ScriptedGateway healthy = cluster.addRegisteredGateway(1);
        int leader = cluster.waitForLeader();
        UnsafeBuffer batch = TestMessages.encodeBatch(0, 1, 1, List.of(TestMessages.encodeOrder(0, 1, 2)));
        List<UnsafeBuffer> messages = List.of(
                new UnsafeBuffer(batch, 0, 3),
                new UnsafeBuffer(batch, 0, 12),
                new UnsafeBuffer(batch, 0, batch.capacity() - 1),
                TestMessages.encodeBatch(1, 1, 1, List.of()),
                TestMessages.encodeSubscribe(-1, 1, 1),
                TestMessages.encodeSubscribe(Integer.MAX_VALUE, 1, 1),
                TestMessages.encodeMessage(new CloseDayEncoder(), _ -> {}));
        for (UnsafeBuffer message : messages) {
            int closeCount = faulty.client.getCloseCount(leader);
            faulty.client.sendMessage(leader, message);
            cluster.waitUntil(() -> faulty.client.getCloseCount(leader) > closeCount);
        }

        assertThat(healthy.logOn(0, 1)).isEqualTo(1);
        assertThat(healthy.client.getCloseCount(leader)).isZero();
    }

    @Test
    void aGatewayThatIsNotConfiguredIsRefused() {
        ScriptedClient unknown = new ScriptedClient(cluster, NodeId.ofGateway(2));
        cluster.waitUntil(() -> unknown.getCloseCount(0) > 0);

        assertThat(unknown.listMessages(0, MatcherStatusDecoder::new)).isEmpty();
    }

    @Test
    void aLeaderHandsOverBeforeItShutsDown() {
        cluster.addRegisteredGateway(0);
        int oldLeader = cluster.waitForLeader();
        long startNs = cluster.simulator.getNowNs();
        AtomicBoolean isDone = new AtomicBoolean();
        cluster.getNode(oldLeader).execute(() -> cluster.getMatcher(oldLeader).requestShutdown(() -> isDone.set(true)));
        cluster.waitUntil(isDone::get);
        cluster.getNode(oldLeader).kill();

        assertThat(cluster.waitForLeader()).isNotEqualTo(oldLeader);
        assertThat(cluster.simulator.getNowNs() - startNs)
                .as("virtual time, which is below the failure timeout")
                .isLessThan(10 * TestCluster.MILLISECOND_NS);
    }
}
