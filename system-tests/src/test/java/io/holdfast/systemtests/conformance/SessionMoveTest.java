package io.holdfast.systemtests.conformance;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.CloseDayEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves between two running gateways, refused Logons and scheduled resets leave the numbering whole. */
@Execution(ExecutionMode.SAME_THREAD)
class SessionMoveTest {
    @AutoClose
    private static final TestCluster CLUSTER = TestCluster.startCluster(1, 2, "");

    private final String symbol = CLUSTER.allocateSymbol();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void logonsAtPrimaryAndBackupInTurnSkipNoNumber(boolean closesFirst) {
        FixClient previous = CLUSTER.logOnNewSession(0);
        for (int moveCount = 1; moveCount <= 20; moveCount++) {
            previous.expectResponse(formatBuy("A" + moveCount, symbol, 10, "5"), "150=0|97=");
            if (closesFirst) {
                previous.close();
            }
            FixClient broker = new FixClient(previous.getSession());
            broker.setNextSeqNum(previous.getNextSeqNum());

            broker.logOn(CLUSTER.getFixAddress(moveCount % 2)).assertFields("34=" + (2 * moveCount + 1));

            previous.close();
            previous = broker;
        }
        previous.close();
    }

    @Test
    void contradictoryResetKeepsNumbersAndHistory() {
        try (FixClient broker = CLUSTER.logOnNewSession(0);
                FixClient refused = new FixClient(broker.getSession())) {
            ReceivedMessage report = broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0|34=2");
            broker.logOut();

            refused.sendLogon(CLUSTER.getFixAddress(1), "108=30|141=Y|789=9");
            refused.expectMessage("35=5|34=1");
            refused.expectDisconnect();

            broker.logOn(CLUSTER.getFixAddress(0)).assertFields("34=4");
            assertThat(broker.expectResponse("35=2|7=2|16=2", "43=Y").getContent())
                    .isEqualTo(report.getContent());
        }
    }

    @Test
    void refusedLogonAtBackupLeavesConnectionAndOrdersAlone() {
        try (FixClient broker = CLUSTER.logOnNewSession(0, "cancel_on_disconnect=true");
                FixClient refused = new FixClient(broker.getSession())) {
            broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");

            refused.setNextSeqNum(broker.getNextSeqNum());
            refused.sendLogon(CLUSTER.getFixAddress(1), "108=30|789=999999999");
            refused.expectDisconnect();

            broker.expectResponse(formatStatus("A", symbol), "34=3|150=I|39=0");
        }
    }

    @Test
    void scheduledResetLogsOutAfterTheLastExpiry() {
        int orderCount = 3000;
        try (FixClient dropCopy =
                        CLUSTER.logOnNewSession(1, "firm=RESET", "reset_at_end_of_day=true", "drop_copy=true");
                FixClient broker = CLUSTER.logOnNewSession(0, "firm=RESET", "reset_at_end_of_day=true")) {
            broker.expectResponses(orderCount, index -> formatBuy("A" + index, symbol, 10, "5"), "150=0");
            IntStream.range(0, orderCount).forEach(_ -> dropCopy.expectMessage("150=0"));
            UnsafeBuffer closeDay = new UnsafeBuffer(new byte[HEADER_LENGTH + CloseDayEncoder.BLOCK_LENGTH]);
            new CloseDayEncoder().wrapAndApplyHeader(closeDay, 0, new MessageHeaderEncoder());

            CLUSTER.commitCommand(closeDay);

            for (FixClient client : List.of(broker, dropCopy)) {
                IntStream.range(0, orderCount).forEach(_ -> client.expectMessage("150=C"));
                client.expectMessage("35=1");
                client.expectMessage("35=5");
            }
        }
    }
}
