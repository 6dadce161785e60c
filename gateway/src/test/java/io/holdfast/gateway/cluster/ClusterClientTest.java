package io.holdfast.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.gateway.fixture.ScriptedMatcher;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.CommitDelayDecoder;
import io.holdfast.protocol.sbe.MatcherStatusEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RegisterClientDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import io.holdfast.protocol.sbe.SubscribeDecoder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterClientTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final BrokerConnection broker = fixture.logOn(0);
    private final ScriptedMatcher firstLeader = fixture.getLeader();

    @Test
    void resubmitsOnlyWhatTheNewLeaderLacksUnderTheSameNumbers() {
        firstLeader.setCommitsOnReceipt(false);
        broker.sendOrder("committed");
        fixture.runFor(5);
        firstLeader.node.powerOff();
        firstLeader.commitReceived();
        broker.sendOrder("lost");
        fixture.runFor(5);

        ScriptedMatcher newLeader = fixture.electLeader(1);
        fixture.runFor(20);

        long firstNumber =
                firstLeader.listMessages(RequestBatchDecoder::new).getLast().firstRequestNumber();
        assertThat(newLeader.listMessages(RequestBatchDecoder::new).getFirst().firstRequestNumber())
                .isEqualTo(firstNumber + 1);
        assertThat(listCommittedClOrdIds()).containsExactly("committed", "lost");
        assertThat(newLeader.listMessages(SubscribeDecoder::new))
                .extracting(SubscribeDecoder::nextReportIndex)
                .containsExactly(1L);
    }

    @ParameterizedTest
    @CsvSource({"4, 70, 0", "5, 10, 0", "5, 70, 1"})
    void recordsOnlySlowCommitsAndOnlyFromVersion5(int clusterVersion, int delayMs, int expectedRecordCount) {
        firstLeader.sendMessage(new MatcherStatusEncoder(), status -> status.activeVersion(clusterVersion));
        fixture.runFor(20);
        for (String clOrdId : List.of("A", "B")) {
            firstLeader.setCommitsOnReceipt(false);
            broker.sendOrder(clOrdId);
            fixture.runFor(delayMs);
            firstLeader.commitReceived();
            firstLeader.setState(NodeState.LEADER, 1);
            firstLeader.setCommitsOnReceipt(true);
            fixture.runFor(10);
        }
        fixture.runFor(600);

        assertThat(fixture.log.listRequests(CommitDelayDecoder::new))
                .hasSize(expectedRecordCount)
                .allSatisfy(delay -> assertThat(delay.maxDelayNs() / 1_000_000).isBetween(delayMs - 5L, delayMs + 10L));
    }

    @Test
    void queuesRequestsDuringAnElection() {
        fixture.loseMajority();
        broker.sendOrder("X");
        broker.sendCancel("C", "X");
        broker.expectSilence(400);

        fixture.electLeader(2);
        fixture.waitForOrder(1);

        assertThat(listCommittedClOrdIds()).containsExactly("X", "C");
    }

    @Test
    void resubmitsToACandidateOnceIfItWins() {
        ScriptedMatcher candidate = startCampaignWithOrderInDoubt();
        assertThat(candidate.listMessages(RequestBatchDecoder::new)).hasSize(1);

        candidate.setState(NodeState.LEADER, 2);
        fixture.runFor(20);

        assertThat(candidate.listMessages(RequestBatchDecoder::new)).hasSize(1);
    }

    @Test
    void resubmitsAgainToACandidateThatWinsAfterItsElectionTimedOut() {
        ScriptedMatcher candidate = startCampaignWithOrderInDoubt();

        candidate.setState(NodeState.FOLLOWER, 2);
        fixture.runFor(5);
        candidate.setState(NodeState.LEADER, 2);
        fixture.runFor(20);

        assertThat(listCommittedClOrdIds()).containsExactly("X");
    }

    @Test
    void returnsToTheLeaderWhenTheCandidateFails() {
        ScriptedMatcher candidate = startCampaignWithOrderInDoubt();

        candidate.node.powerOff();
        firstLeader.setCommitsOnReceipt(true);
        broker.sendOrder("Y");
        fixture.runFor(100);

        assertThat(listCommittedClOrdIds()).containsExactly("X", "Y");
    }

    @Test
    void neverReturnsToTheLeaderOfAnOlderTerm() {
        fixture.electLeader(1);
        fixture.runFor(20);
        int batchCount = firstLeader.listMessages(RequestBatchDecoder::new).size();

        fixture.loseMajority();
        broker.sendOrder("X");
        fixture.runFor(500);

        assertThat(firstLeader.listMessages(RequestBatchDecoder::new)).hasSize(batchCount);
    }

    @Test
    void resubmitsOnANewLinkToTheSameLeader() {
        firstLeader.setCommitsOnReceipt(false);
        broker.sendOrder("X");
        fixture.runFor(20);

        firstLeader.setCommitsOnReceipt(true);
        fixture.simulator.getNetwork().resetConnections(fixture.gatewayNode, firstLeader.node);
        fixture.runFor(200);

        assertThat(listCommittedClOrdIds()).containsExactly("X");
    }

    @Test
    void stopsWhenAnotherProcessHasRegistered() {
        sendLeaderStatus(/* incarnation= */ 7, 0);

        assertThat(fixture.gatewayNode.getStopReason().orElseThrow()).contains("another process");
    }

    @Test
    void stopsWhenTheLeaderLacksAConfirmedRequest() {
        fixture.runFor(20);
        sendLeaderStatus(getIncarnation(), 0);

        assertThat(fixture.gatewayNode.getStopReason().orElseThrow()).contains("lost confirmed entries");
    }

    @Test
    void stopsWhenTheLeaderHasAppliedARequestThatWasNeverSubmitted() {
        sendLeaderStatus(getIncarnation(), 1000);

        assertThat(fixture.gatewayNode.getStopReason().orElseThrow()).contains("has applied request 1000");
    }

    @Test
    void stopsAtAClusterVersionThatItDoesNotSupport() {
        firstLeader.sendMessage(new MatcherStatusEncoder(), status -> status.activeVersion(ClusterVersion.LATEST + 1));
        fixture.runFor(20);

        assertThat(fixture.gatewayNode.getStopReason().orElseThrow()).contains("upgrade this gateway");
    }

    private long getIncarnation() {
        return firstLeader.listMessages(RegisterClientDecoder::new).getFirst().incarnation();
    }

    private ScriptedMatcher startCampaignWithOrderInDoubt() {
        firstLeader.setCommitsOnReceipt(false);
        broker.sendOrder("X");
        fixture.runFor(5);
        ScriptedMatcher candidate = fixture.matchers.get(1);
        candidate.setState(NodeState.CANDIDATE, 2);
        fixture.runFor(5);
        return candidate;
    }

    private void sendLeaderStatus(long incarnation, long lastRequestNumber) {
        firstLeader.sendMessage(
                new MatcherStatusEncoder(),
                status -> status.state(NodeState.LEADER)
                        .term(1)
                        .windowBytes(1)
                        .incarnation(incarnation)
                        .lastRequestNumber(lastRequestNumber));
        fixture.runFor(20);
    }

    private List<String> listCommittedClOrdIds() {
        return fixture.log.listRequests(OrderRequestDecoder::new).stream()
                .map(OrderRequestDecoder::clOrdId)
                .toList();
    }
}
