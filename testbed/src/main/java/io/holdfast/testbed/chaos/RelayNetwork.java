package io.holdfast.testbed.chaos;

import io.holdfast.config.ClusterConfig;
import io.holdfast.control.operator.Requests;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Partitions a local cluster without privileges. Each link gets a relay on loopback, and the dialing node is given the
 * relay's port as that matcher's address. The links of operators and learners stay direct.
 */
final class RelayNetwork implements AutoCloseable {
    private final TemporaryCluster cluster;
    private final List<RelayedLink> links = new ArrayList<>();

    private record RelayedLink(NodeId dialer, NodeId matcher, Relay relay) {}

    RelayNetwork(TemporaryCluster cluster) {
        this.cluster = cluster;
        ClusterConfig config = cluster.getNodes().getConfig();
        for (NodeId dialer : config.listNodes()) {
            for (NodeId matcher : cluster.listMatchers()) {
                // A gateway dials every matcher, and a matcher those with a lower index.
                if (dialer.kind() == NodeId.Kind.GATEWAY
                        || (dialer.kind() == NodeId.Kind.MATCHER && dialer.index() > matcher.index())) {
                    links.add(new RelayedLink(
                            dialer,
                            matcher,
                            new Relay(config.matchers().get(matcher.index()).getAddress())));
                }
            }
        }
        routeLinks();
    }

    /** Routes every link through its relay. A node forgets the addresses when it restarts. */
    void routeLinks() {
        for (RelayedLink link : links) {
            cluster.getNodes()
                    .getClient()
                    .sendCommand(
                            link.dialer(),
                            Requests.createSetMatcherAddress(
                                    link.matcher().index(),
                                    ClusterConfig.LOOPBACK_HOST,
                                    link.relay().getPort()),
                            "the change of address");
        }
    }

    void blockTraffic(List<NodeId> senders, List<NodeId> receivers) {
        for (RelayedLink link : links) {
            if (senders.contains(link.dialer()) && receivers.contains(link.matcher())) {
                link.relay().blockDirection(Relay.Direction.TO_SERVER);
            }
            if (senders.contains(link.matcher()) && receivers.contains(link.dialer())) {
                link.relay().blockDirection(Relay.Direction.TO_CLIENT);
            }
        }
    }

    /** Flips one bit on each link of {@code node}. */
    void corruptLinks(NodeId node, RandomGenerator random) {
        links.stream()
                .filter(link -> link.dialer().equals(node) || link.matcher().equals(node))
                .forEach(link -> link.relay().corruptNextBytes(random));
    }

    boolean hasBlockedTraffic() {
        return links.stream().anyMatch(link -> link.relay().isBlocked());
    }

    void healNetwork(boolean resetsConnections) {
        links.forEach(link -> link.relay().unblockDirections(resetsConnections));
    }

    @Override
    public void close() {
        links.forEach(link -> link.relay().close());
    }
}
