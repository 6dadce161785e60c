package io.holdfast.config;

import io.holdfast.platform.NodeId;
import java.util.List;

/** The client side of one FIX session: a row of brokers.csv. */
public record BrokerEntry(
        String senderCompId,
        String targetCompId,
        String firm,
        String gateway,
        String host,
        int port,
        String backupHost,
        int backupPort,
        String username,
        Secret password) {
    public BrokerEntry withPassword(Secret newPassword) {
        return new BrokerEntry(
                senderCompId, targetCompId, firm, gateway, host, port, backupHost, backupPort, username, newPassword);
    }

    /** Returns this session at the gateway {@code gatewayIndex}, with the next one that is not retired as its backup. */
    public BrokerEntry withPrimary(List<GatewayConfig> gateways, int gatewayIndex) {
        GatewayConfig primary = gateways.get(gatewayIndex);
        GatewayConfig backup = gateways.get(GatewayConfig.toGatewaySet(gateways).findNextMember(gatewayIndex));
        return new BrokerEntry(
                senderCompId,
                targetCompId,
                firm,
                NodeId.ofGateway(gatewayIndex).toString(),
                primary.host(),
                primary.fixPort(),
                backup.host(),
                backup.fixPort(),
                username,
                password);
    }
}
