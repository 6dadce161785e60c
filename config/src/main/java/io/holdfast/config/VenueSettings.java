package io.holdfast.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The settings that brokers can observe. Those that fit a cluster to its hosts and sites are not among them. */
public record VenueSettings(Map<String, String> valuesByName) {
    private static final String ABSENT = "absent";

    public static VenueSettings fromConfig(ClusterConfig config) {
        MatcherSettings matcher = config.matcherSettings();
        GatewaySettings gateway = config.gatewaySettings();
        TradingDay day = matcher.tradingDay();
        Map<String, Object> values = new LinkedHashMap<>();
        values.put("the number of [[gateway]] tables", config.gateways().size());
        values.put("[trading_day]", day == null ? ABSENT : day.closeTime() + " " + day.timeZone());
        values.put("sequence_lease", matcher.sequenceLease());
        values.put("gateway_lost_timeout_ms", matcher.gatewayLostTimeout().toMillis());
        values.put("report_retention_hours", matcher.storage().reportRetention().toHours());
        values.put("logon_timeout_ms", gateway.logonTimeout().toMillis());
        values.put("max_failed_logons_per_minute", gateway.maxFailedLogonsPerMinute());
        values.put("sending_time_tolerance_ms", gateway.sendingTimeTolerance().toMillis());
        values.put("slow_reader_timeout_ms", gateway.slowReaderTimeout().toMillis());
        values.put("regulatory_tags", gateway.regulatoryTags().stream().sorted().toList());
        values.put("[fix_tls]", config.fixTls() == null ? ABSENT : "present");
        if (config.linkTls() != null) {
            values.put("[link_tls]", "present");
        }
        Map<String, String> valuesByName = new LinkedHashMap<>();
        values.forEach((name, value) -> valuesByName.put(name, value.toString()));
        return new VenueSettings(valuesByName);
    }

    public static VenueSettings decodeBytes(byte[] bytes) {
        return new VenueSettings(new String(bytes, UTF_8)
                .lines()
                .map(line -> line.split("=", 2))
                .collect(Collectors.toMap(fields -> fields[0], fields -> fields[1])));
    }

    /** Returns one line {@code name=value} for each setting. */
    public byte[] encodeBytes() {
        return valuesByName.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining("\n"))
                .getBytes(UTF_8);
    }

    /** Describes each setting of {@code expected} that has another value here. */
    public List<String> listDifferences(VenueSettings expected) {
        return expected.valuesByName.entrySet().stream()
                .filter(entry -> !entry.getValue().equals(valuesByName.get(entry.getKey())))
                .map(entry -> "%s is %s, expected %s"
                        .formatted(entry.getKey(), valuesByName.getOrDefault(entry.getKey(), ABSENT), entry.getValue()))
                .toList();
    }
}
