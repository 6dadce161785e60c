package io.holdfast.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.protocol.sbe.BudgetStateEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloodTranscriptTest {
    private static final int SESSION_COUNT = 12;
    private static final int GUARANTEED_BYTES_PER_SESSION = 64 * 1024;

    private final GatewayFixture fixture = new GatewayFixture(IntStream.range(0, SESSION_COUNT)
            .mapToObj(GatewayFixture::createSession)
            .toList());

    @Test
    void hidesNoFaultOfAReplaceBehindTheStorageLimit() {
        BrokerConnection broker = logOnWithOrder(fixture);
        restrictSession();

        broker.sendMessage("G", "11=Y|41=LIVE|55=SYM0|65=WI|54=1|38=90|40=2|44=10");

        assertThat(fixture.waitForOrder(1).refusal()).isEqualTo(Reason.UNSUPPORTED_INSTRUCTION);
    }

    @Test
    void throttlesNoCancelByOrderIdWhileTheSessionHasOpenOrders() {
        SessionDefinition session = GatewayFixture.createSession(0);
        GatewayFixture limited = new GatewayFixture(List.of(new SessionDefinition(
                session.senderCompId(),
                session.targetCompId(),
                session.firm(),
                session.username(),
                session.passwordHash(),
                session.fixVersion(),
                session.enabled(),
                session.dropCopy(),
                session.cancelOnDisconnect(),
                session.resetAtEndOfDay(),
                session.selfTradePolicy(),
                new SessionLimits(0, 1, 0, 0, 0),
                session.statusMessages())));
        BrokerConnection broker = logOnWithOrder(limited);

        for (int index = 1; index <= 4; index++) {
            broker.sendMessage("F", "11=C" + index + "|37=1|55=SYM0|54=1");

            assertThat(limited.waitForOrder(index).refusal()).isEqualTo(Reason.NONE);
        }
    }

    @Test
    void requestsAStoredAnswerForEveryRequestOfARestrictedSession() {
        BrokerConnection broker = logOnWithOrder(fixture);
        for (int count = 0; count < 10_001; count++) {
            restrictSession();
            broker.sendMessage("U1", "58=A");
            broker.expectMessageAfterTestRequests("380=3");
        }

        broker.sendCancel("C1", "UNKNOWN");
        broker.sendReplace("Y", "LIVE");
        broker.sendCancel("C2", "Y");
        broker.sendMessage("H", "11=LIVE|55=SYM0|54=1");
        broker.sendOrder("X");
        fixture.runFor(200);

        assertThat(fixture.log.listRequests(OrderRequestDecoder::new))
                .extracting(request -> request.refusal() + "|" + request.clOrdId())
                .containsExactly(
                        "NONE|LIVE", "NONE|C1", "STORAGE_BUDGET|Y", "NONE|C2", "NONE|LIVE", "STORAGE_BUDGET|X");
        assertThat(fixture.log.listRequests(SequenceRecordDecoder::new))
                .filteredOn(record -> record.bodyLength() > 0)
                .hasSize(10_001);
    }

    @Test
    void ignoresAnUnstoredAnswerToAnotherRequestWithTheSameMsgSeqNum() {
        BrokerConnection broker = fixture.logOn(0);
        fixture.getLeader().setCommitsOnReceipt(false);
        broker.sendOrder("X");
        broker.sendOrder("Y");
        fixture.runFor(10);

        fixture.getLeader()
                .sendReport(
                        -1,
                        "BEFORE-RESET",
                        report -> report.requestType(RequestType.STATUS)
                                .execType((byte) 'I')
                                .inboundSeqNum(3));

        broker.expectMessage("11=X|150=A");
        broker.expectMessage("11=Y|150=A");
    }

    @Test
    void readsTheCancelOfALiveOrderButNoOtherMessageWithoutCredit() {
        BrokerConnection broker = logOnWithOrder(fixture);
        fixture.getLeader().setFirmWorkRate(1);
        fixture.runFor(200);
        IntStream.range(0, 257).forEach(_ -> broker.sendMessage("0", "112=A"));

        broker.sendCancel("C1", "LIVE");
        broker.sendCancel("C2", "UNKNOWN");
        fixture.runFor(500);

        assertThat(fixture.log.listRequests(OrderRequestDecoder::new))
                .extracting(request -> request.clOrdId())
                .containsExactly("LIVE", "C1");
        assertThat(fixture.waitForOrder(2).clOrdId()).isEqualTo("C2");
    }

    private static BrokerConnection logOnWithOrder(GatewayFixture fixture) {
        BrokerConnection broker = fixture.logOn(0);
        broker.sendOrder("LIVE");
        fixture.waitForOrder(0);
        fixture.getLeader().sendReport(1, "LIVE", report -> report.inboundSeqNum(2));
        broker.expectMessage("150=0");
        return broker;
    }

    private void restrictSession() {
        fixture.getLeader()
                .sendMessage(new BudgetStateEncoder(), state -> state.putRestrictedSessions(new byte[] {1}, 0, 1));
        fixture.runFor(5);
    }

    /** The last message waits in the socket for longer than the tolerance of SendingTime. */
    @Test
    void answersEveryTestRequestOfAFloodAtTheAllowedRate() {
        int requestCount = 13_250;
        fixture.getLeader().setFirmWorkRate(100);
        fixture.runFor(200);
        BrokerConnection broker = fixture.logOn(0);
        long startNs = fixture.simulator.getNowNs();

        IntStream.range(0, requestCount).forEach(index -> broker.sendMessage("1", "112=" + index));

        IntStream.range(0, requestCount).forEach(index -> broker.expectMessage("35=0|112=" + index));
        assertThat((fixture.simulator.getNowNs() - startNs) / 1e9).isBetween(129.0, 131.0);
    }

    @Test
    void leavesPartOfTheBufferBudgetFreeOfDeferredRejects() {
        fixture.gatewayNode.kill();
        fixture.gatewayNode.setMaxHeapBytes(16 << 20);
        fixture.startGateway();
        GatewayMetrics metrics = fixture.getGateway().getMetrics();
        List<BrokerConnection> brokers =
                IntStream.range(0, SESSION_COUNT).mapToObj(fixture::logOn).toList();

        // No matcher answers the fetches, so the resends do not end.
        brokers.forEach(broker -> broker.sendMessage("2", "7=1|16=0"));
        for (int index = 0; index < 1500; index++) {
            brokers.forEach(broker -> broker.sendMessage("D", "11=BAD|21=4|55=SYM0|54=1|38=1|40=2|44=1"));
            fixture.runFor(1);
        }

        long budgetBytes = metrics.bufferBudgetBytes.getValue();
        assertThat(metrics.bufferBytes.getValue()).isBetween(budgetBytes / 4, budgetBytes * 3 / 4);
        brokers.forEach(BrokerConnection::closeConnection);
        fixture.waitUntil(() -> metrics.bufferBytes.getValue() == 0);
    }

    /** Without a gap the brokers' output piles up, and with one their input. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheBuffersOfBrokersThatDoNotReadWithinTheBudget(boolean hasGap) {
        fixture.gatewayNode.kill();
        fixture.gatewayNode.setMaxHeapBytes(2 << 20);
        fixture.startGateway();
        GatewayMetrics metrics = fixture.getGateway().getMetrics();
        List<BrokerConnection> brokers =
                IntStream.range(1, SESSION_COUNT).mapToObj(fixture::logOn).toList();

        for (BrokerConnection broker : brokers) {
            broker.setNextSeqNum(hasGap ? 3 : 2).setReadEnabled(false);
            IntStream.range(0, 500).forEach(_ -> broker.sendMessage("1", "112=" + "x".repeat(500)));
        }
        fixture.runFor(300);

        long budgetBytes = metrics.bufferBudgetBytes.getValue();
        assertThat(metrics.bufferBytes.getValue())
                .isBetween(budgetBytes, budgetBytes + SESSION_COUNT * GUARANTEED_BYTES_PER_SESSION);
        BrokerConnection neighbour = fixture.logOn(0);
        neighbour.sendMessage("D", "11=X|55=SYM0|54=1|38=100|40=2|44=10|58=" + "x".repeat(7000));
        fixture.waitForOrder(0);
        fixture.getLeader().sendReport(1, "X", report -> report.inboundSeqNum(2));
        neighbour.expectMessage("150=0");

        neighbour.closeConnection();
        brokers.forEach(BrokerConnection::closeConnection);
        fixture.waitUntil(() -> metrics.bufferBytes.getValue() == 0);
    }
}
