package io.holdfast.control;

import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.NodeId;
import java.util.List;
import java.util.stream.Collectors;

/** Resolves node names such as {@code matcher-2} against a configuration. */
public final class NodeNames {
    private NodeNames() {}

    public static NodeId parseNode(ClusterConfig config, String name) {
        return findNode(config.listNodes(), name);
    }

    public static NodeId parseNode(ClusterConfig config, NodeId.Kind kind, String name) {
        return findNode(config.listNodes(kind), name);
    }

    private static NodeId findNode(List<NodeId> nodes, String name) {
        return nodes.stream()
                .filter(node -> node.toString().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new CommandException(
                        CommandException.INVALID_INPUT,
                        "the node '" + name + "' is not "
                                + (nodes.isEmpty()
                                        ? "in cluster.toml"
                                        : "one of "
                                                + nodes.stream()
                                                        .map(NodeId::toString)
                                                        .collect(Collectors.joining(", ")))));
    }
}
