package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.Clock;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.RefusalLog;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.MalformedMessageException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes each link by the kind of its peer. It closes the link of an unknown peer or of a malformed message. */
final class LinkRouter implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(LinkRouter.class);

    private final Map<NodeId.Kind, LinkHandler> handlers = new EnumMap<>(NodeId.Kind.class);
    private final ClusterConfig config;
    private final int selfIndex;
    private final PeerVersions peerVersions;
    private final RefusalLog refusalLog;

    LinkRouter(ClusterConfig config, int selfIndex, PeerVersions peerVersions, Clock clock) {
        this.peerVersions = peerVersions;
        this.refusalLog = new RefusalLog(clock);
        this.config = config;
        this.selfIndex = selfIndex;
    }

    void setHandler(NodeId.Kind kind, LinkHandler handler) {
        handlers.put(kind, handler);
    }

    @Override
    public void onLinkOpened(Link link) {
        if (isKnownPeer(link.getPeer())) {
            peerVersions.onLinkOpened(link);
            getHandler(link).onLinkOpened(link);
        } else {
            refuseLink(link, "the configuration of this matcher has no such peer");
        }
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        try {
            return getHandler(link).onMessage(link, buffer, offset, length);
        } catch (MalformedMessageException e) {
            refuseLink(link, "malformed message: " + e.getMessage());
            return true;
        }
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        if (!isKnownPeer(link.getPeer())) {
            return;
        }
        peerVersions.onLinkClosed(link);
        getHandler(link).onLinkClosed(link, reason);
        if (link.getPeer().kind() == NodeId.Kind.GATEWAY) {
            LOG.info("the link to {} closed: {}", link.getPeer(), reason);
        }
    }

    private boolean isKnownPeer(NodeId peer) {
        int index = peer.index();
        return switch (peer.kind()) {
            case MATCHER -> index >= 0 && index < config.matchers().size() && index != selfIndex;
            case GATEWAY -> index >= 0 && index < config.gateways().size();
            case OPERATOR -> true;
        };
    }

    private LinkHandler getHandler(Link link) {
        return Objects.requireNonNull(handlers.get(link.getPeer().kind()));
    }

    private void refuseLink(Link link, String reason) {
        refusalLog.logRefusal(link.getPeer().toString(), reason);
        link.close(reason);
    }
}
