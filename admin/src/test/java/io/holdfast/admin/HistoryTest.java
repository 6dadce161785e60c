package io.holdfast.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private static final String PATH = "history/outages.v1";
    private static final long SECOND_NS = 1_000_000_000;

    private final Simulator simulator = new Simulator(1);
    private History history;
    private final SimulatedNode node = simulator.addNode("node", environment -> {
        history = new History(environment);
        return _ -> 0;
    });

    @Test
    void pagesBackwardsThroughEveryLineAfterPowerLoss() {
        List<String> causes =
                IntStream.range(0, 200).mapToObj(index -> "cause " + index).toList();
        node.start();
        causes.forEach(this::recordCause);

        node.powerOff();
        node.start();

        assertThat(readCauses()).isEqualTo(causes);
    }

    @Test
    void losesOnlyTheLinesThatAreDamagedTornOrUnwritable() {
        node.start();
        List.of("damaged", "intact", "torn").forEach(this::recordCause);
        node.getDisk().corruptByte(PATH, 5);
        node.getDisk().truncateFile(PATH, node.getDisk().getFileSize(PATH) - 3);
        node.getDisk().getFaults().failOperations(1, "history/", DiskOperation.WRITE);
        recordCause("unwritable");

        recordCause("text with\na line break");

        assertThat(readCauses()).containsExactly("intact", "text with?a line break");
    }

    @Test
    void keepsTheWholeTextOfTheLongestCommand() {
        String command = "x".repeat(4096) + " reason='news'";

        assertThat(HistoryEvent.parseLines(HistoryEvent.ofEpochNanos(1)
                        .addField("command", command)
                        .formatLine()))
                .extracting(event -> event.fields().get("command"))
                .containsExactly(command);
    }

    private void recordCause(String cause) {
        node.execute(() -> history.recordEvent(
                History.Topic.OUTAGES, () -> HistoryEvent.ofEpochNanos(1).addField("cause", cause)));
        simulator.runFor(SECOND_NS / 10);
    }

    private List<String> readCauses() {
        List<History.Page> pages = new ArrayList<>();
        do {
            long endPosition = pages.isEmpty() ? 0 : pages.getFirst().startPosition();
            node.execute(() -> history.readPage(
                    History.Topic.OUTAGES.getOwnFile().getPath(),
                    endPosition,
                    300,
                    page -> pages.addFirst(page.orElseThrow())));
            simulator.runFor(SECOND_NS / 10);
        } while (pages.getFirst().startPosition() > 0);
        return pages.stream()
                .map(History.Page::text)
                .flatMap(text -> HistoryEvent.parseLines(text.getStringWithoutLengthUtf8(0, text.capacity())).stream())
                .map(event -> event.fields().get("cause"))
                .toList();
    }
}
