package io.holdfast.cli.admin;

import io.holdfast.control.CommandException;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests.NodeRequest;
import io.holdfast.platform.NodeId;
import java.util.ArrayList;
import java.util.List;

/** The result of sending one request to several nodes, where one node's failure does not stop the rest. */
record Broadcast(List<NodeId> confirmedNodes, List<CommandException> failures) {
    static Broadcast sendToNodes(OperatorClient client, List<NodeId> nodes, NodeRequest request) {

        Broadcast broadcast = new Broadcast(new ArrayList<>(), new ArrayList<>());
        for (NodeId node : nodes) {
            try {
                client.sendCommand(node, request, "the request to " + node);
                broadcast.confirmedNodes.add(node);
            } catch (CommandException e) {
                broadcast.failures.add(e);
            }
        }
        return broadcast;
    }

    String describeNodes() {
        return confirmedNodes.isEmpty() ? "no node" : String.join(", ", listNodeNames());
    }

    Row toRow() {
        return new Row().addValue("nodes", listNodeNames()).addValue("failures", listFailureMessages());
    }

    /** The exit code is REFUSED only if every failed node answered; otherwise an outcome is unknown. */
    void checkFailures() {
        if (!failures.isEmpty()) {
            boolean isRefused = failures.stream().allMatch(e -> e.getExitCode() == CommandException.REFUSED);
            throw new CommandException(
                    isRefused ? CommandException.REFUSED : CommandException.UNAVAILABLE,
                    String.join("; ", listFailureMessages()));
        }
    }

    private List<String> listNodeNames() {
        return confirmedNodes.stream().map(NodeId::toString).toList();
    }

    private List<String> listFailureMessages() {
        return failures.stream().map(e -> String.valueOf(e.getMessage())).toList();
    }
}
