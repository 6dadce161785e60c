package io.holdfast.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.protocol.sbe.BudgetStateEncoder;
import io.holdfast.protocol.sbe.Flag;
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

        IntStream.range(0, 11_000).forEach(index -> broker.sendOrder("X" + index));
        fixture.runFor(900);

        assertThat(fixture.getGateway().getMetrics().requests.getValue()).isBetween(9_990L, 10_100L);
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
