package io.holdfast.config;

import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Which nodes can fail together. A node without a site's name is a site of its own. Names are compared without case. */
public final class Sites {
    public static final String NAME_EXPECTATION =
            "up to 32 letters, digits, dots, dashes or underscores that start with a letter or digit and are no node's name";

    private static final Pattern NAME_PATTERN =
            Pattern.compile("(?i)(?!(?:matcher|gateway|learner)-\\d+$)[a-z0-9][a-z0-9._-]{0,31}");

    private final Membership membership;
    private final Map<NodeId, String> namesByNode = new LinkedHashMap<>();
    private final NavigableMap<String, List<NodeId>> nodesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    Sites(ClusterConfig config) {
        membership = config.getMembership();
        for (NodeId node : config.listNodes()) {
            String name = switch (node.kind()) {
                case MATCHER -> config.matchers().get(node.index()).site();
                case GATEWAY -> config.gateways().get(node.index()).site();
                default -> config.getLearner(node.index()).site();
            };
            if (name != null) {
                namesByNode.put(node, name);
                List<NodeId> nodes = nodesByName.computeIfAbsent(name, _ -> new ArrayList<>());
                if (!config.isRetiredMatcher(node)) {
                    nodes.add(node);
                }
            }
        }
    }

    public static boolean isValidName(String text) {
        return NAME_PATTERN.matcher(text).matches();
    }

    /** Returns {@code name}, the value of the command-line option {@code option}, if it is valid. */
    public static String checkName(String option, String name) {
        if (!isValidName(name)) {
            throw new IllegalArgumentException(option + " has the site '" + name + "'; expected " + NAME_EXPECTATION);
        }
        return name;
    }

    static boolean isSameName(@Nullable String name, @Nullable String otherName) {
        return name != null && name.equalsIgnoreCase(otherName);
    }

    public List<String> listNames() {
        return List.copyOf(nodesByName.keySet());
    }

    public @Nullable String findName(NodeId node) {
        return namesByNode.get(node);
    }

    /** Returns the nodes of the site {@code name} that are not retired, in the order of {@link ClusterConfig#listNodes}. */
    public List<NodeId> listNodes(String name) {
        return List.copyOf(nodesByName.getOrDefault(name, List.of()));
    }

    /** Like {@link #listNodes}, without the learners, for which nothing waits. */
    public List<NodeId> listTradingNodes(String name) {
        return listNodes(name).stream()
                .filter(node -> node.kind() != NodeId.Kind.LEARNER)
                .toList();
    }

    public boolean hasName(String name) {
        return nodesByName.containsKey(name);
    }

    public boolean areAtSameSite(NodeId node, NodeId other) {
        return node.equals(other) || isSameName(findName(node), findName(other));
    }

    /** Returns a warning if one site holds a majority of the matchers. */
    public Optional<String> findMajorityWarning() {
        return listNames().stream()
                .filter(name -> membership.isQuorum(Membership.toSet(listNodes(name))))
                .findFirst()
                .map(name -> "Site " + name + " holds a majority of the matchers ("
                        + Membership.formatSet(Membership.toSet(listNodes(name)))
                        + "). Its loss stops the venue, and can lose accepted orders.");
    }

    /** Returns the member set of the matchers at sites with a gateway. It is empty without sites. */
    public int getPreferredLeaderSet() {
        return Membership.toSet(nodesByName.values().stream()
                .filter(nodes -> nodes.stream().anyMatch(node -> node.kind() == NodeId.Kind.GATEWAY))
                .flatMap(List::stream)
                .toList());
    }
}
