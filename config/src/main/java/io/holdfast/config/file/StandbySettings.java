package io.holdfast.config.file;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ConfigException;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.TradingDay;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Compares the settings that brokers can observe. Those that fit a cluster to its hosts and sites may differ on a standby. */
public final class StandbySettings {
    private StandbySettings() {}

    /** Throws unless {@code standby} can take the place of {@code venue}. */
    public static void requireVenueSettings(ClusterConfig venue, ClusterFile standby) {
        if (standby.config().clusterId().equals(venue.clusterId())) {
            throw new ConfigException(standby.path(), "has the venue's cluster_id; expected one of its own");
        }
        Map<String, Object> expectedValues = listValues(venue);
        Map<String, Object> values = listValues(standby.config());
        List<String> differences = expectedValues.keySet().stream()
                .filter(name -> !Objects.equals(expectedValues.get(name), values.get(name)))
                .map(name -> "%s is %s, expected %s"
                        .formatted(name, values.getOrDefault(name, "absent"), expectedValues.get(name)))
                .toList();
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

    private static Map<String, Object> listValues(ClusterConfig config) {
        MatcherSettings matcher = config.matcherSettings();
        GatewaySettings gateway = config.gatewaySettings();
        TradingDay day = matcher.tradingDay();
        Map<String, Object> values = new LinkedHashMap<>();
        values.put("the number of [[gateway]] tables", config.gateways().size());
        values.put("[trading_day]", day == null ? "absent" : day.closeTime() + " " + day.timeZone());
        values.put("sequence_lease", matcher.sequenceLease());
        values.put("gateway_lost_timeout_ms", matcher.gatewayLostTimeout().toMillis());
        values.put("report_retention_hours", matcher.storage().reportRetention().toHours());
        values.put("logon_timeout_ms", gateway.logonTimeout().toMillis());
        values.put("max_failed_logons_per_minute", gateway.maxFailedLogonsPerMinute());
        values.put("sending_time_tolerance_ms", gateway.sendingTimeTolerance().toMillis());
        values.put("slow_reader_timeout_ms", gateway.slowReaderTimeout().toMillis());
        values.put("regulatory_tags", gateway.regulatoryTags().stream().sorted().toList());
        values.put("[fix_tls]", config.fixTls() == null ? "absent" : "present");
        if (config.linkTls() != null) {
            values.put("[link_tls]", "present");
        }
        return values;
    }
}
