package io.holdfast.matcher;

import io.holdfast.engine.Engine;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.GatewaySet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Follows the gateways that the log adds and retires, and tells the gateways and the other parts of this matcher. */
final class MembershipPublisher {
    private final Map<NodeId, Link> gatewayLinks = new LinkedHashMap<>();
    private final Engine engine;
    private final Consumer<GatewaySet> changeListener;
    private GatewaySet gateways;
    private long changeCount;

    MembershipPublisher(GatewaySet configured, Engine engine, Consumer<GatewaySet> changeListener) {
        this.engine = engine;
        this.changeListener = changeListener;
        gateways = configured;
    }

    void onLinkOpened(Link link) {
        gatewayLinks.put(link.getPeer(), link);
        sendMembership(link);
    }

    void publishChanges() {
        if (engine.getSessions().getGatewayChangeCount() > changeCount) {
            changeCount = engine.getSessions().getGatewayChangeCount();
            gateways = gateways.mergeWith(engine.getSessions().getGateways());
            changeListener.accept(gateways);
            gatewayLinks.values().forEach(this::sendMembership);
        }
    }

    private void sendMembership(Link link) {
        if (changeCount > 0) {
            DirectBuffer message = gateways.encodeMessage();
            if (!link.offer(message, 0, message.capacity())) {
                link.close("the send buffer is full");
            }
        }
    }
}
