package io.holdfast.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.gateway.metrics.GatewayMetrics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingStatusBudgetTest {
    /** More than the pending cancels that fit in the bytes which an exhausted budget guarantees. */
    private static final int ORDER_COUNT = 100;

    private static final int SESSION_COUNT = 12;

    private final GatewayFixture fixture = new GatewayFixture(IntStream.range(0, SESSION_COUNT)
            .mapToObj(GatewayFixture::createSession)
            .toList());

    @Test
    void marksAFillAsPendingWhileOtherSessionsExhaustTheBuffersBudget() {
        fixture.gatewayNode.kill();
        fixture.gatewayNode.setMaxHeapBytes(256 << 10);
        fixture.startGateway();
        BrokerConnection broker = fixture.logOn(0);
        for (int index = 1; index <= ORDER_COUNT; index++) {
            int number = index;
            broker.sendOrder("X" + number);
            fixture.waitForOrder(number - 1);
            fixture.getLeader()
                    .sendReport(
                            number,
                            "X" + number,
                            report -> report.orderId(number).inboundSeqNum(number + 1));
            broker.expectMessage("150=0");
        }
        for (int sessionIndex = 1; sessionIndex < SESSION_COUNT; sessionIndex++) {
            BrokerConnection other = fixture.logOn(sessionIndex);
            other.setReadEnabled(false);
            for (int index = 0; index < 500; index++) {
                other.sendMessage("1", "112=" + "x".repeat(500));
            }
        }
        fixture.runFor(300);

        for (int index = 1; index <= ORDER_COUNT; index++) {
            broker.sendCancel("C" + index, "X" + index);
        }
        for (int index = 1; index <= ORDER_COUNT; index++) {
            broker.expectMessage("150=6");
        }
        GatewayMetrics metrics = fixture.getGateway().getMetrics();
        assertThat(metrics.bufferBytes.getValue()).isGreaterThan(metrics.bufferBudgetBytes.getValue());
        fixture.getLeader()
                .sendReport(
                        ORDER_COUNT + 1,
                        "X" + ORDER_COUNT,
                        report ->
                                report.orderId(ORDER_COUNT).execType((byte) 'F').ordStatus((byte) '1'));

        broker.expectMessage("150=F|39=6");
    }
}
