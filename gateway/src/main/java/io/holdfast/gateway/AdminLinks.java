package io.holdfast.gateway;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import org.agrona.DirectBuffer;

/** Splits the links on the admin port into those of other gateways and those of operators. */
record AdminLinks(LinkHandler gateways, LinkHandler operators) implements LinkHandler {
    @Override
    public void onLinkOpened(Link link) {
        getHandler(link).onLinkOpened(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        return getHandler(link).onMessage(link, buffer, offset, length);
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        getHandler(link).onLinkClosed(link, reason);
    }

    private LinkHandler getHandler(Link link) {
        return link.getPeer().kind() == NodeId.Kind.GATEWAY ? gateways : operators;
    }
}
