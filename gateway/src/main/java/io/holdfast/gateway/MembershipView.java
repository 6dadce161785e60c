package io.holdfast.gateway;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.GatewayMembershipDecoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * The gateways that this one knows. It tells every matcher, so that one with an old disk and an old cluster.toml still
 * waits for each gateway that may have seen a commit.
 */
final class MembershipView {
    private final Map<NodeId, Link> matcherLinks = new LinkedHashMap<>();
    private final NodeId nodeId;
    private final Consumer<GatewaySet> changeListener;
    private final Consumer<String> stopNode;
    private GatewaySet gateways;

    MembershipView(
            NodeId nodeId, GatewaySet configured, Consumer<GatewaySet> changeListener, Consumer<String> stopNode) {
        this.nodeId = nodeId;
        this.changeListener = changeListener;
        this.stopNode = stopNode;
        gateways = configured;
    }

    /** Call it before the link's first GatewayStatus. */
    void onMatcherLinkOpened(Link link) {
        matcherLinks.put(link.getPeer(), link);
        sendMembership(link);
    }

    /** Returns false unless the message is a GatewayMembership. */
    boolean tryHandleMessage(DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) != GatewayMembershipDecoder.TEMPLATE_ID) {
            return false;
        }
        GatewaySet merged = gateways.mergeWith(GatewaySet.decodeMessage(buffer, offset));
        if (merged.isRetired(nodeId.index())) {
            stopNode.accept(nodeId + " has been retired");
            return true;
        }
        // A matcher sends the message only after a change, which cluster.toml may already show.
        changeListener.accept(merged);
        if (!merged.equals(gateways)) {
            gateways = merged;
            matcherLinks.values().forEach(this::sendMembership);
        }
        return true;
    }

    private void sendMembership(Link link) {
        DirectBuffer message = gateways.encodeMessage();
        if (!link.offer(message, 0, message.capacity())) {
            link.close("the send buffer is full");
        }
    }
}
