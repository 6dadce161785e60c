package io.holdfast.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.BudgetStateEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MatcherStatusEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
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
    void stopsSubmittingTheOrdersOfARestrictedSessionThatKeepsSending() {
        BrokerConnection broker = fixture.logOn(0);
        fixture.getLeader().sendMessage(new BudgetStateEncoder(), state -> state.exhausted(Flag.TRUE));
        fixture.runFor(5);

        for (int batch = 0; batch < 110; batch++) {
            IntStream.range(0, 100).forEach(_ -> broker.sendOrder("X"));
            fixture.runFor(2);
        }

        assertThat(fixture.getGateway().getMetrics().requests.getValue()).isBetween(9_990L, 10_100L);
    }

    @Test
    void storesNoRefusalOnceTheReserveIsUsedUpAndStillPassesACancel() {
        int sessionCount = 400;
        GatewayFixture venue = new GatewayFixture(IntStream.range(0, sessionCount + 1)
                .mapToObj(GatewayFixture::createSession)
                .toList());
        BrokerConnection broker = venue.logOn(0);
        List<BrokerConnection> others =
                IntStream.rangeClosed(1, sessionCount).mapToObj(venue::logOn).toList();
        venue.getLeader().sendMessage(new BudgetStateEncoder(), state -> state.exhausted(Flag.TRUE));
        venue.runFor(5);
        IntStream.range(0, 250).forEach(index -> others.forEach(other -> other.sendOrder("X" + index)));
        venue.waitUntil(() -> venue.getGateway().getMetrics().requests.getValue() == 100_000);

        broker.sendOrder("X");
        broker.expectMessage("35=j|34=2|45=2|379=X|380=0");
        broker.sendCancel("C", "W");
        venue.runFor(50);
        assertThat(venue.log.listRequests(OrderRequestDecoder::new))
                .filteredOn(request -> request.sessionId() == 0)
                .extracting(OrderRequestDecoder::requestType)
                .containsExactly(RequestType.CANCEL);
        assertThat(venue.log.listRequests(SequenceRecordDecoder::new))
                .filteredOn(record -> record.sessionId() == 0 && record.seqNum() == 2)
                .extracting(SequenceRecordDecoder::bodyLength)
                .containsExactly(0);

        venue.getLeader().sendMessage(new MatcherStatusEncoder(), status -> status.activeVersion(ClusterVersion.V3));
        venue.getLeader().sendMessage(new BudgetStateEncoder(), state -> state.exhausted(Flag.TRUE));
        venue.runFor(200);
        broker.sendReplace("Y", "V");
        broker.expectMessage("35=j|379=Y|380=0");
        venue.runFor(50);
        assertThat(venue.log.listRequests(OrderRequestDecoder::new))
                .filteredOn(request -> request.requestType() == RequestType.REPLACE)
                .extracting(request -> request.refusal().name())
                .containsExactly("BUSINESS_REJECTED");
    }

    /** The last message waits in the socket for longer than the tolerance of SendingTime. */
    @Test
    void answersEveryTestRequestOfAFloodAtTheAllowedRate() {
        int requestCount = 23_000;
        BrokerConnection broker = fixture.logOn(0);
        long startNs = fixture.simulator.getNowNs();

        IntStream.range(0, requestCount).forEach(index -> broker.sendMessage("1", "112=" + index));

        IntStream.range(0, requestCount).forEach(index -> broker.expectMessage("35=0|112=" + index));
        assertThat((fixture.simulator.getNowNs() - startNs) / 1e9).isBetween(129.0, 131.0);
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
