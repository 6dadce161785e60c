package io.holdfast.cli.operator;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.cli.CommandException;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** Reads the history files of the nodes that answered in {@code status}. */
public record HistoryReader(OperatorClient client, ClusterStatus status) {
    private static final int RECENT_PAGE_BYTES = 2048;
    private static final int PAGE_BYTES = 60 * 1024;

    /** Requests the last lines of each node. The result waits for those that arrive within {@code timeout} from now. */
    public Supplier<List<HistoryEvent>> requestRecentEvents(History.Topic topic, Duration timeout) {
        List<CompletableFuture<List<DirectBuffer>>> replies = streamNodes()
                .map(node ->
                        client.requestItems(node, Requests.createListHistory(topic, 0, RECENT_PAGE_BYTES), timeout))
                .toList();
        return () -> replies.stream()
                .flatMap(reply -> reply.join().stream())
                .flatMap(page -> parsePage(page).stream())
                .toList();
    }

    /** Returns the last {@code maxCount} distinct lines of each node, and passes a node's failure to {@code onFailure}. */
    public List<HistoryEvent> readEvents(History.Topic topic, long maxCount, Consumer<CommandException> onFailure) {
        List<HistoryEvent> events = new ArrayList<>();
        for (NodeId node : streamNodes().toList()) {
            try {
                client.streamItems(node, cursor -> Requests.createListHistory(topic, cursor, PAGE_BYTES))
                        .flatMap(page -> parsePage(page).reversed().stream())
                        .distinct()
                        .limit(maxCount)
                        .forEach(events::add);
            } catch (CommandException e) {
                onFailure.accept(e);
            }
        }
        return events;
    }

    private Stream<NodeId> streamNodes() {
        return status.nodes().stream()
                .filter(node -> node.maxVersion() >= ClusterVersion.V3)
                .map(NodeStatus::node);
    }

    private static List<HistoryEvent> parsePage(DirectBuffer page) {
        return HistoryEvent.parseLines(page.getStringWithoutLengthUtf8(0, page.capacity()));
    }
}
