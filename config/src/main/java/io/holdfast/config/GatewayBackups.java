package io.holdfast.config;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Chooses the gateway at which another one's sessions have their backup address.
 *
 * @param gateways their indexes are their IDs
 */
public record GatewayBackups(List<GatewayConfig> gateways) {
    /**
     * Returns a gateway at another site if there is one, else another gateway, else {@code id}. That is the next one in ID order,
     * except that consecutive gateways of one site get different backups.
     */
    public int findBackup(int id) {
        List<Integer> successors = IntStream.range(1, gateways.size())
                .mapToObj(distance -> (id + distance) % gateways.size())
                .filter(other -> !gateways.get(other).isRetired())
                .toList();
        List<Integer> remoteIds =
                successors.stream().filter(other -> !areAtSameSite(id, other)).toList();
        if (remoteIds.isEmpty()) {
            return successors.isEmpty() ? id : successors.getFirst();
        }
        return remoteIds.get(successors.indexOf(remoteIds.getFirst()) % remoteIds.size());
    }

    /** Returns the backup of {@code id}, and then the gateways whose backup it is. */
    public IntStream streamPartners(int id) {
        return IntStream.concat(
                IntStream.of(findBackup(id)),
                GatewayConfig.toGatewaySet(gateways).streamMembers().filter(other -> findBackup(other) == id));
    }

    /** Tells whether both addresses of {@code broker} are at one site, although another site has a gateway. */
    public boolean needsOtherBackup(BrokerEntry broker) {
        int primary = broker.findPrimaryIndex(gateways).orElseThrow();
        return !areAtSameSite(primary, findBackup(primary))
                && broker.findBackupIndex(gateways).stream().anyMatch(backup -> areAtSameSite(primary, backup));
    }

    private boolean areAtSameSite(int id, int other) {
        return id == other
                || Sites.isSameName(gateways.get(id).site(), gateways.get(other).site());
    }
}
