package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.ClusterVersion;
import java.util.HashMap;
import java.util.Map;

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

    void onLinkOpened(Link link) {
        if (link.getPeer().kind() != NodeId.Kind.OPERATOR) {
            maxVersions.put(link.getPeer(), link.getPeerMaxVersion());
        }
        if (maxVersions.size() == peerCount) {
            commonVersion = maxVersions.values().stream().reduce(ownMaxVersion, Math::min);
        }
    }

    void onLinkClosed(Link link) {
        if (maxVersions.remove(link.getPeer()) != null) {
            commonVersion = ClusterVersion.MIN_SERVED;
        }
    }
}
