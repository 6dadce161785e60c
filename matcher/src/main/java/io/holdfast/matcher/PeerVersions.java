package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.ClusterVersion;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Tracks the cluster versions that the other matchers and the gateways have announced on their open links. */
final class PeerVersions {
    private final Map<NodeId, Integer> maxVersions = new HashMap<>();
    private final int peerCount;
    private final int ownMaxVersion;
    private int commonVersion = ClusterVersion.MIN_SERVED;

    PeerVersions(ClusterConfig config) {
        peerCount = config.listNodes().size() - 1;
        ownMaxVersion = config.maxClusterVersion();
    }

    /** Returns the highest version that every node supports. An absent node may return with any that can link. */
    int getCommonVersion() {
        return commonVersion;
    }

    /** Returns a handler that tracks each link, and passes every event to {@code handler}. */
    LinkHandler observeLinks(LinkHandler handler) {
        return new LinkHandler() {
            @Override
            public void onLinkOpened(Link link) {
                addLink(link);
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
        if (maxVersions.size() == peerCount) {
            commonVersion = maxVersions.values().stream().reduce(ownMaxVersion, Math::min);
        }
    }

    private void removeLink(Link link) {
        if (maxVersions.remove(link.getPeer()) != null) {
            commonVersion = ClusterVersion.MIN_SERVED;
        }
    }
}
