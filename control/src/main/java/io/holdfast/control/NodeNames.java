package io.holdfast.control;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.Sites;
import io.holdfast.platform.NodeId;
import java.util.List;
import java.util.stream.Collectors;

/** Resolves the names of sites, and of nodes such as {@code matcher-2}, against a configuration. */
public final class NodeNames {
    private NodeNames() {}

    public static NodeId parseNode(ClusterConfig config, String name) {
        return findNode(config.listNodes(), name);
    }

    public static NodeId parseNode(ClusterConfig config, NodeId.Kind kind, String name) {
        return findNode(config.listNodes(kind), name);
    }

    /** Returns the matchers and gateways of the site {@code name}. */
    public static List<NodeId> parseSite(Sites sites, String name) {
        if (!sites.hasName(name)) {
            throw new CommandException(
                    CommandException.INVALID_INPUT,
                    "the site '" + name + "' is not "
                            + (sites.listNames().isEmpty()
                                    ? "in cluster.toml"
                                    : "one of " + String.join(", ", sites.listNames())));
        }
        return sites.listTradingNodes(name);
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
