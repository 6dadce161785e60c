package io.holdfast.matcher;

import io.holdfast.config.Metrics;
import io.holdfast.config.Sites;
import io.holdfast.matcher.replica.KnownGateways;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.Predicate;

/** Counts the other sites to which this matcher has no link, although they are not retired. */
final class SiteMonitor {
    private static final long POLL_INTERVAL_NS = 1_000_000_000L;

    private final List<List<NodeId>> otherSites;
    private final Predicate<NodeId> isLinked;
    private final KnownGateways knownGateways;
    private final IntSupplier retiredMatcherSet;
    private final Metrics.Gauge unreachableCount;
    private long nextPollNs = Long.MIN_VALUE;

    SiteMonitor(
            Sites sites,
            NodeId localId,
            Predicate<NodeId> isLinked,
            KnownGateways knownGateways,
            IntSupplier retiredMatcherSet,
            Metrics metrics) {
        this.isLinked = isLinked;
        this.knownGateways = knownGateways;
        this.retiredMatcherSet = retiredMatcherSet;
        otherSites = sites.listNames().stream()
                .map(sites::listTradingNodes)
                .filter(nodes -> !nodes.contains(localId))
                .toList();
        unreachableCount = metrics.addGauge(
                "unreachable_sites", "Sites to which this matcher has no link, and that are not retired.");
    }

    void pollTimer(long nowNs) {
        if (nowNs >= nextPollNs && !otherSites.isEmpty()) {
            nextPollNs = nowNs + POLL_INTERVAL_NS;
            unreachableCount.setValue(otherSites.stream()
                    .filter(nodes -> nodes.stream().noneMatch(isLinked)
                            && !nodes.stream().allMatch(this::isRetired))
                    .count());
        }
    }

    private boolean isRetired(NodeId node) {
        return node.kind() == NodeId.Kind.GATEWAY
                ? knownGateways.getGateways().isRetired(node.index())
                : (retiredMatcherSet.getAsInt() & Membership.toSet(node.index())) != 0;
    }
}
