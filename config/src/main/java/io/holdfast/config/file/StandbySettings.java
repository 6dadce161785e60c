package io.holdfast.config.file;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ConfigException;
import io.holdfast.config.VenueSettings;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import java.util.List;

/** Compares a standby's configuration files with the venue's settings. */
public final class StandbySettings {
    private StandbySettings() {}

    /** Throws unless {@code standby} can take the place of {@code venue}. */
    public static void requireVenueSettings(ClusterConfig venue, ClusterFile standby) {
        if (standby.config().clusterId().equals(venue.clusterId())) {
            throw new ConfigException(standby.path(), "has the venue's cluster_id; expected one of its own");
        }
        List<String> differences =
                VenueSettings.fromConfig(standby.config()).listDifferences(VenueSettings.fromConfig(venue));
        if (!differences.isEmpty()) {
            throw new ConfigException(
                    standby.path(),
                    "differs from the venue's settings: " + String.join("; ", differences)
                            + ". Edit it, and copy it to the spare hosts");
        }
        requireGatewayCredentials(venue, standby);
    }

    /** A drill starts no gateway, so it would not notice one that cannot link. */
    private static void requireGatewayCredentials(ClusterConfig venue, ClusterFile standby) {
        List<String> names = standby.keyFiles().readCredentials().stream()
                .map(Credential::name)
                .toList();
        for (NodeId gateway : venue.listNodes(NodeId.Kind.GATEWAY)) {
            if (!names.contains(gateway.toString())) {
                throw new ConfigException(
                        standby.keyFiles().credentialsPath(),
                        "has no key of %s. Run 'holdfast credentials add %s --config %s', and copy its files to the spare hosts"
                                .formatted(gateway, gateway, standby.path()));
            }
        }
    }
}
