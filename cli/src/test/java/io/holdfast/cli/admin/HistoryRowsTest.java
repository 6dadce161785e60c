package io.holdfast.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryRowsTest {
    private static final long SECOND_NS = 1_000_000_000;

    @Test
    void givesSilentGatewayOneRowOfItsOwnAcrossLeaderChange() {
        List<HistoryEvent> events = List.of(
                HistoryEvent.ofEpochNanos(1).addField("cause", "no majority").addDuration("duration", 3 * SECOND_NS),
                createGatewayEvent(0).addField("cause", "gateway-0 fell silent"),
                createGatewayEvent(4).addField("cause", "gateway-0 fell silent"),
                createGatewayEvent(4).addDuration("duration", 12 * SECOND_NS));

        assertThat(HistoryRows.mergeEvents(History.Topic.OUTAGES, events, 10))
                .extracting(row ->
                        row.getValues().get("cause") + ": " + row.getValues().get("duration_ms"))
                .containsExactly(
                        "gateway-0 fell silent: " + StatusView.toMillis(16 * SECOND_NS),
                        "no majority: " + StatusView.toMillis(3 * SECOND_NS));
    }

    private static HistoryEvent createGatewayEvent(int timeS) {
        return HistoryEvent.ofEpochNanos(timeS * SECOND_NS).addField("silent_gateway", 0);
    }
}
