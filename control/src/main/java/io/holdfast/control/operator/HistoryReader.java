package io.holdfast.control.operator;

import io.holdfast.admin.FlightLog;
import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.admin.HistoryFile;
import io.holdfast.control.CommandException;
import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** Reads the history files of the nodes that answered in {@code status}. */
public record HistoryReader(OperatorClient client, ClusterStatus status) {
    private static final int RECENT_PAGE_BYTES = 2048;
    private static final int PAGE_BYTES = 60 * 1024;

    /** Requests the last lines of each node. The result waits for those that arrive within {@code timeout} from now. */
    public Supplier<List<HistoryEvent>> requestRecentEvents(History.Topic topic, Duration timeout) {
        List<CompletableFuture<List<DirectBuffer>>> replies = streamNodes()
                .map(node -> client.requestItems(
                        node,
                        Requests.createListHistory(topic.getOwnFile().getNumber(), 0, RECENT_PAGE_BYTES),
                        timeout))
                .toList();
        return () -> replies.stream()
                .flatMap(reply -> reply.join().stream())
                .flatMap(page -> parsePage(page).stream())
                .toList();
    }

    /** Returns the distinct lines of all nodes, whose files are not in time order. A node's failure goes to {@code onFailure}. */
    public List<HistoryEvent> readEvents(History.Topic topic, Consumer<CommandException> onFailure) {
        Set<HistoryEvent> events = new LinkedHashSet<>();
        for (NodeId node : streamNodes().toList()) {
            try {
                streamEvents(node, topic.getOwnFile()).forEach(events::add);
                if (status.getNode(node).isMatcher()) {
                    streamEvents(node, topic.getCopyFile()).forEach(events::add);
                }
            } catch (CommandException e) {
                onFailure.accept(e);
            }
        }
        return List.copyOf(events);
    }

    /** Returns the saved samples of the flight recorder of {@code node} from {@code startTime} on, the latest first. */
    Stream<HistoryEvent> streamFlightSamples(NodeId node, Instant startTime) {
        return IntStream.range(0, FlightLog.PATHS.size())
                .mapToObj(index -> (short) (FlightLog.FIRST_TOPIC_NUMBER + index))
                .flatMap(topicNumber ->
                        client.streamItems(node, cursor -> Requests.createListHistory(topicNumber, cursor, PAGE_BYTES)))
                .flatMap(page -> parsePage(page).reversed().stream())
                .takeWhile(sample -> !sample.time().isBefore(startTime));
    }

    private Stream<HistoryEvent> streamEvents(NodeId node, HistoryFile file) {
        return client.streamItems(node, cursor -> Requests.createListHistory(file.getNumber(), cursor, PAGE_BYTES))
                .flatMap(page -> parsePage(page).stream());
    }

    Stream<NodeId> streamNodes() {
        return status.nodes().stream().filter(node -> node.state() != null).map(NodeStatus::node);
    }

    private static List<HistoryEvent> parsePage(DirectBuffer page) {
        return HistoryEvent.parseLines(page.getStringWithoutLengthUtf8(0, page.capacity()));
    }
}
