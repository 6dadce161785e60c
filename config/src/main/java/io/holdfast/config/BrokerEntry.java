package io.holdfast.config;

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
}
