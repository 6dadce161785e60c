package io.holdfast.config;

import io.holdfast.platform.NodeId;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.IntStream;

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

    public BrokerEntry withBackup(GatewayConfig backup) {
        return new BrokerEntry(
                senderCompId,
                targetCompId,
                firm,
                gateway,
                host,
                port,
                backup.host(),
                backup.fixPort(),
                username,
                password);
    }

    public OptionalInt findPrimaryIndex(List<GatewayConfig> gateways) {
        return IntStream.range(0, gateways.size())
                .filter(index -> NodeId.ofGateway(index).toString().equalsIgnoreCase(gateway))
                .findFirst();
    }

    /** Returns nothing if the backup address is that of no gateway, or of a retired one. */
    public OptionalInt findBackupIndex(List<GatewayConfig> gateways) {
        return IntStream.range(0, gateways.size())
                .filter(index ->
                        !gateways.get(index).isRetired() && gateways.get(index).hasFixAddress(backupHost, backupPort))
                .findFirst();
    }

    /** Returns where this session logs on once it has left {@code current}, or nothing if this row does not tell. */
    public Optional<NodeId> findOtherGateway(List<GatewayConfig> gateways, NodeId current) {
        return IntStream.concat(findPrimaryIndex(gateways).stream(), findBackupIndex(gateways).stream())
                .filter(index -> index != current.index())
                .mapToObj(NodeId::ofGateway)
                .findFirst();
    }

    /** Returns this session at the gateway {@code gatewayIndex}, with the backup that {@link GatewayBackups} chooses. */
    public BrokerEntry withPrimary(List<GatewayConfig> gateways, int gatewayIndex) {
        GatewayConfig primary = gateways.get(gatewayIndex);
        GatewayConfig backup = gateways.get(new GatewayBackups(gateways).findBackup(gatewayIndex));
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
