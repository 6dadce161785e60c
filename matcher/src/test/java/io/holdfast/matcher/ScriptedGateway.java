package io.holdfast.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.MatcherStatusDecoder;
import io.holdfast.protocol.sbe.RegisterClientEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportDeliveryDecoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;

/** The request numbering and the sessions of one scripted gateway. Each call waits until its requests are applied. */
final class ScriptedGateway {
    private static final int ORDERS_PER_BATCH = 25;

    final ScriptedClient client;
    private final TestCluster cluster;
    private final int clientId;
    private int clientEpoch;
    private long lastRequestNumber;

    ScriptedGateway(TestCluster cluster, int clientId) {
        this.cluster = cluster;
        this.clientId = clientId;
        client = new ScriptedClient(cluster, NodeId.ofGateway(clientId));
    }

    MatcherStatusDecoder register(long incarnation) {
        int leaderIndex = cluster.waitForLeader();
        client.waitForMessage(leaderIndex, new MatcherStatusDecoder(), status -> status.windowBytes() > 0);
        client.sendMessage(
                leaderIndex,
                TestMessages.encodeMessage(
                        new RegisterClientEncoder(),
                        register -> register.clientId(clientId).incarnation(incarnation)));
        MatcherStatusDecoder status = client.waitForMessage(
                leaderIndex, new MatcherStatusDecoder(), candidate -> candidate.incarnation() == incarnation);
        clientEpoch = status.clientEpoch();
        lastRequestNumber = status.lastRequestNumber();
        return status;
    }

    /** Returns the new session epoch. */
    int logOn(int sessionId, long inboundSeqNum) {
        long logonId = cluster.simulator.getNowNs();
        submitRequests(List.of(TestMessages.encodeMessage(
                new LogonEncoder(),
                logon -> logon.sessionId(sessionId)
                        .logonId(logonId)
                        .inboundSeqNum(inboundSeqNum)
                        .sendingTimeNs(SimulatedNode.START_EPOCH_NS + logonId))));
        SessionStateDecoder state = client.waitForMessage(
                cluster.waitForLeader(), new SessionStateDecoder(), candidate -> candidate.logonId() == logonId);
        assertThat(state.logonOutcome()).isEqualTo(LogonOutcome.ACCEPTED);
        return state.sessionEpoch();
    }

    void submitOrders(int sessionId, int sessionEpoch, long firstSeqNum, int orderCount) {
        long endSeqNum = firstSeqNum + orderCount;
        for (long seqNum = firstSeqNum; seqNum < endSeqNum; seqNum += ORDERS_PER_BATCH) {
            submitRequests(LongStream.range(seqNum, Math.min(seqNum + ORDERS_PER_BATCH, endSeqNum))
                    .mapToObj(inboundSeqNum -> TestMessages.encodeOrder(sessionId, sessionEpoch, inboundSeqNum))
                    .toList());
        }
    }

    void submitRequests(List<UnsafeBuffer> requests) {
        int leaderIndex = cluster.waitForLeader();
        client.sendMessage(leaderIndex, numberRequests(requests));
        waitForLastRequest(leaderIndex);
    }

    /** Gives {@code requests} the next numbers, and returns their batch without sending it. */
    UnsafeBuffer numberRequests(List<UnsafeBuffer> requests) {
        UnsafeBuffer batch = TestMessages.encodeBatch(clientId, clientEpoch, lastRequestNumber + 1, requests);
        lastRequestNumber += requests.size();
        return batch;
    }

    void waitForLastRequest(int matcherIndex) {
        client.waitForMessage(
                matcherIndex,
                new MatcherStatusDecoder(),
                status -> status.clientEpoch() == clientEpoch && status.lastRequestNumber() == lastRequestNumber);
    }

    void subscribe(int matcherIndex, int sessionId, int sessionEpoch, long nextReportIndex) {
        client.sendMessage(matcherIndex, TestMessages.encodeSubscribe(sessionId, sessionEpoch, nextReportIndex));
    }

    ReportDecoder waitForReport(int matcherIndex, int sessionId, long reportIndex) {
        UnsafeBuffer report = new UnsafeBuffer();
        client.waitForMessage(
                        matcherIndex,
                        new ReportDeliveryDecoder(),
                        delivery -> delivery.sessionId() == sessionId && delivery.reportIndex() == reportIndex)
                .wrapReport(report);
        return TestMessages.decodeMessage(new ReportDecoder(), report);
    }

    List<Long> listReportIndexes(int matcherIndex, int sessionId) {
        return client.listMessages(matcherIndex, ReportDeliveryDecoder::new).stream()
                .filter(delivery -> delivery.sessionId() == sessionId)
                .map(ReportDeliveryDecoder::reportIndex)
                .toList();
    }
}
