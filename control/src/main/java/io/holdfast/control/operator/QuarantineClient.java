package io.holdfast.control.operator;

import io.holdfast.platform.NodeId;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.QuarantineReport;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;

/** Carries the messages of a quarantine to the nodes. One that has not answered a query within {@code timeout} is left out. */
public record QuarantineClient(OperatorClient client, Duration timeout) implements QuarantineProcedure.Nodes {
    @Override
    public Map<NodeId, QuarantineReport> queryNodes(List<NodeId> nodes) {
        Map<NodeId, CompletableFuture<List<DirectBuffer>>> replies = new LinkedHashMap<>();
        nodes.forEach(node -> replies.put(node, client.requestItems(node, Requests.createQueryQuarantine(), timeout)));
        Map<NodeId, QuarantineReport> reports = new LinkedHashMap<>();
        replies.forEach((node, reply) ->
                reply.join().forEach(item -> reports.put(node, QuarantineReport.decodeMessage(item, 0))));
        return reports;
    }

    @Override
    public Set<NodeId> storeRequest(List<NodeId> replicas, FailedRequest request) {
        return replicas.parallelStream()
                .filter(replica -> tryStoreRequest(replica, request))
                .collect(Collectors.toSet());
    }

    private boolean tryStoreRequest(NodeId replica, FailedRequest request) {
        try {
            CommandOutcome outcome = client.requestOutcome(replica, request::encodeMessage);
            if (outcome == CommandOutcome.FORBIDDEN) {
                OperatorClient.checkOutcome(outcome, "the quarantine");
            }
            return outcome == CommandOutcome.OK;
        } catch (UnservedRequestException _) {
            return false;
        }
    }
}
