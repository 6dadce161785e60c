package io.holdfast.cli.admin;

import io.holdfast.cli.CommandException;
import io.holdfast.cli.Output.Row;
import io.holdfast.cli.operator.OperatorClient;
import io.holdfast.cli.operator.Requests.NodeRequest;
import io.holdfast.platform.NodeId;
import java.util.ArrayList;
import java.util.List;

/** The result of sending one request to several nodes, where one node's failure does not stop the rest. */
record Broadcast(List<String> confirmedNodes, List<String> failures) {
    static Broadcast sendToNodes(OperatorClient client, List<NodeId> nodes, NodeRequest request) {
        Broadcast broadcast = new Broadcast(new ArrayList<>(), new ArrayList<>());
        for (NodeId node : nodes) {
            try {
                client.sendCommand(node, request, "the request to " + node);
                broadcast.confirmedNodes.add(node.toString());
            } catch (CommandException e) {
                broadcast.failures.add(String.valueOf(e.getMessage()));
            }
        }
        return broadcast;
    }

    String describeNodes() {
        return confirmedNodes.isEmpty() ? "no node" : String.join(", ", confirmedNodes);
    }

    Row toRow() {
        return new Row().addValue("nodes", confirmedNodes).addValue("failures", failures);
    }

    void checkFailures() {
        if (!failures.isEmpty()) {
            throw new CommandException(CommandException.UNAVAILABLE, String.join("; ", failures));
        }
    }
}
