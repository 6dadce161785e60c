package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.matcher.replica.KnownGateways;
import io.holdfast.platform.Clock;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.RefusalLog;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.MalformedMessageException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;

/** Routes each link of one event loop by the kind of its peer. It closes the link of an unknown peer or of a malformed message. */
public final class LinkRouter implements LinkHandler {

    private final Map<NodeId.Kind, LinkHandler> handlers = new EnumMap<>(NodeId.Kind.class);
    private final ClusterConfig config;
    private final int selfIndex;
    private final KnownGateways knownGateways;
    /** Their peers may become known before they are reported closed. */
    private final List<Link> unknownLinks = new ArrayList<>();

    private final RefusalLog refusalLog;

    public LinkRouter(ClusterConfig config, int selfIndex, KnownGateways knownGateways, Clock clock) {
        this.knownGateways = knownGateways;
        this.refusalLog = new RefusalLog(clock);
        this.config = config;
        this.selfIndex = selfIndex;
    }

    public void setHandler(NodeId.Kind kind, LinkHandler handler) {
        handlers.put(kind, handler);
    }

    @Override
    public void onLinkOpened(Link link) {
        if (isKnownPeer(link.getPeer())) {
            getHandler(link).onLinkOpened(link);
        } else {
            unknownLinks.add(link);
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
        if (!unknownLinks.remove(link)) {
            getHandler(link).onLinkClosed(link, reason);
        }
    }

    private boolean isKnownPeer(NodeId peer) {
        int index = peer.index();
        return switch (peer.kind()) {
            case MATCHER -> index >= 0 && index < config.matchers().size() && index != selfIndex;
            case GATEWAY -> index >= 0 && index < knownGateways.getGateways().idCount();
            case LEARNER, OPERATOR -> handlers.containsKey(peer.kind());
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
