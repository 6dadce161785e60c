package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.GatewaySet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.agrona.DirectBuffer;

/** Tracks the cluster versions that the other matchers and the gateways have announced on their open links. */
final class PeerVersions {
    private final Map<NodeId, Integer> maxVersions = new HashMap<>();
    private final Membership membership;
    private final int selfSet;
    private final IntSupplier retiredSet;
    private final int ownMaxVersion;
    private GatewaySet gateways;

    private int linkedVersion;
    private int unlinkedMatcherSet;
    private boolean areGatewaysLinked;

    PeerVersions(ClusterConfig config, int selfIndex, IntSupplier retiredSet) {
        this.retiredSet = retiredSet;
        membership = new Membership(config.matchers().size());
        selfSet = Membership.toSet(selfIndex);
        gateways = config.getGatewaySet();
        ownMaxVersion = config.maxClusterVersion();
    }

    /** Returns the highest version that every node supports. An absent node that is not retired may return with any that can link. */
    int getCommonVersion() {
        return areGatewaysLinked && (unlinkedMatcherSet & ~retiredSet.getAsInt()) == 0
                ? linkedVersion
                : ClusterVersion.getMinLinkedVersion(ownMaxVersion);
    }

    boolean isLinked(NodeId peer) {
        return maxVersions.containsKey(peer);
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
        unlinkedMatcherSet = membership.getComplement(Membership.toSet(maxVersions.keySet()) | selfSet);
        areGatewaysLinked = gateways.streamMembers().mapToObj(NodeId::ofGateway).allMatch(this::isLinked);
        linkedVersion = getLinkedVersion();
    }
}
