package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.GatewaySet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Tracks the cluster versions that the other matchers and the gateways have announced on their open links. */
final class PeerVersions {
    private final Map<NodeId, Integer> maxVersions = new HashMap<>();
    private final int matcherCount;
    private final int ownMaxVersion;
    private GatewaySet gateways;

    private int commonVersion = ClusterVersion.MIN_SERVED;

    PeerVersions(ClusterConfig config) {
        matcherCount = config.matchers().size();
        gateways = config.getGatewaySet();
        ownMaxVersion = config.maxClusterVersion();
    }

    /** Returns the highest version that every node supports. An absent node may return with any that can link. */
    int getCommonVersion() {
        return commonVersion;
    }

    /** Returns the highest version that this node and every linked one support. */
    int getLinkedVersion() {
        return maxVersions.values().stream().reduce(ownMaxVersion, Math::min);
    }

    void setGateways(GatewaySet newGateways) {
        gateways = newGateways;
        updateCommonVersion();
    }

    /** Returns a handler that tracks each link, passes every event to {@code handler}, and each new link to {@code openListener}. */
    LinkHandler observeLinks(LinkHandler handler, Consumer<Link> openListener) {
        return new LinkHandler() {
            @Override
            public void onLinkOpened(Link link) {
                addLink(link);
                openListener.accept(link);
                handler.onLinkOpened(link);
            }

            @Override
            public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
                return handler.onMessage(link, buffer, offset, length);
            }

            @Override
            public void onLinkClosed(Link link, String reason) {
                removeLink(link);
                handler.onLinkClosed(link, reason);
            }
        };
    }

    private void addLink(Link link) {
        maxVersions.put(link.getPeer(), link.getPeerMaxVersion());
        updateCommonVersion();
    }

    private void removeLink(Link link) {
        maxVersions.remove(link.getPeer());
        updateCommonVersion();
    }

    private void updateCommonVersion() {
        long linkedMatcherCount = maxVersions.keySet().stream()
                .filter(peer -> peer.kind() == NodeId.Kind.MATCHER)
                .count();
        boolean areAllLinked = linkedMatcherCount == matcherCount - 1
                && gateways.streamMembers().allMatch(id -> maxVersions.containsKey(NodeId.ofGateway(id)));
        commonVersion = areAllLinked ? getLinkedVersion() : ClusterVersion.MIN_SERVED;
    }
}
