package io.holdfast.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryRowsTest {
    private static final long SECOND_NS = 1_000_000_000;

    @Test
    void printsTheLongestLineOfACommandThatTwoReleasesHaveRecorded() {
        String command = "Halt" + " A".repeat(400);
        List<HistoryEvent> events = List.of(
                HistoryEvent.ofEpochNanos(1).addField("id", 7).addField("command", command),
                HistoryEvent.ofEpochNanos(1).addField("id", 7).addField("command", command + " B"),
                HistoryEvent.ofEpochNanos(1).addField("id", 7).addField("command", "Halt C"));

        assertThat(HistoryRows.mergeEvents(History.Topic.COMMANDS, events, 10))
                .extracting(row -> row.getValues().get("command"))
                .containsExactly(command + " B", "Halt C");
    }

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

    @Test
    void mergesOverlappingOverloadsOfAllGatewaysAndKeepsOneWithoutEnd() {
        List<HistoryEvent> events = List.of(
                HistoryEvent.ofEpochNanos(SECOND_NS),
                createOverloadEvent(1, 4, "A", 30),
                createOverloadEvent(2, 5, "B", 40),
                createOverloadEvent(3, 1, "A", 20),
                HistoryEvent.ofEpochNanos(60 * SECOND_NS));

        assertThat(HistoryRows.mergeEvents(History.Topic.OVERLOADS, events, 10))
                .extracting(row -> row.getValues().get("duration_ms") + " "
                        + row.getValues().get("rejects") + " " + row.getValues().get("firms"))
                .containsExactly(StatusView.toMillis(6 * SECOND_NS) + " 90 A (50), B (40)", "null null null");
    }

    private static HistoryEvent createOverloadEvent(int timeS, int durationS, String firm, long rejectCount) {
        return HistoryEvent.ofEpochNanos(timeS * SECOND_NS)
                .addDuration("duration", durationS * SECOND_NS)
                .addField("rejects", rejectCount)
                .addField("firm_0", firm)
                .addField("firm_rejects_0", rejectCount);
    }

    private static HistoryEvent createGatewayEvent(int timeS) {
        return HistoryEvent.ofEpochNanos(timeS * SECOND_NS).addField("silent_gateway", 0);
    }
}
