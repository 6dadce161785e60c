package io.holdfast.config.file;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.StorageSettings;
import io.holdfast.config.TlsSettings;
import io.holdfast.config.TradingDay;
import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.RegulatoryTags;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the optional tables of cluster.toml. */
final class SettingTables {
    private static final long MAX_TIMEOUT_MS = Duration.ofDays(1).toMillis();
    private static final long MAX_RETENTION_HOURS = Duration.ofDays(366).toHours();
    private static final long MIB = 1024 * 1024;

    private SettingTables() {}

    static MatcherSettings readMatcherSettings(TomlDocument document, Duration defaultFailureTimeout) {
        Fields table = document.getTable(
                "replication",
                List.of(
                        "sequence_lease",
                        "gateway_lost_timeout_ms",
                        "min_failure_timeout_ms",
                        "snapshot_threshold_mib"));
        MatcherSettings defaults = MatcherSettings.DEFAULT;
        return new MatcherSettings(
                table.getLong("sequence_lease", 1024, 1 << 28, defaults.sequenceLease()),
                getTimeout(table, "gateway_lost_timeout_ms", defaults.gatewayLostTimeout()),
                getTimeout(table, "min_failure_timeout_ms", defaultFailureTimeout),
                MIB * table.getLong("snapshot_threshold_mib", 1, MIB, defaults.snapshotThresholdBytes() / MIB),
                readTradingDay(document),
                readStorageSettings(document));
    }

    static GatewaySettings readGatewaySettings(TomlDocument document) {
        Fields table = document.getTable(
                "fix",
                List.of(
                        "logon_timeout_ms",
                        "max_pending_logons",
                        "max_failed_logons_per_minute",
                        "sending_time_tolerance_ms",
                        "slow_reader_timeout_ms",
                        "isolation_timeout_ms",
                        "regulatory_tags"));
        GatewaySettings defaults = GatewaySettings.DEFAULT;
        return new GatewaySettings(
                getTimeout(table, "logon_timeout_ms", defaults.logonTimeout()),
                table.getInt("max_pending_logons", 1, defaults.maxPendingLogons()),
                table.getInt("max_failed_logons_per_minute", 1, defaults.maxFailedLogonsPerMinute()),
                getTimeout(table, "sending_time_tolerance_ms", defaults.sendingTimeTolerance()),
                getTimeout(table, "slow_reader_timeout_ms", defaults.slowReaderTimeout()),
                readRegulatoryTags(table),
                Duration.ofMillis(table.getLong(
                        "isolation_timeout_ms",
                        0,
                        MAX_TIMEOUT_MS,
                        defaults.isolationTimeout().toMillis())));
    }

    private static List<Integer> readRegulatoryTags(Fields table) {
        String key = "regulatory_tags";
        List<Integer> tags = table.hasValue(key)
                ? table.parseValue(
                        key,
                        text -> Arrays.stream(text.split("[,\\s]+", -1))
                                .map(Integer::valueOf)
                                .toList(),
                        "tag numbers such as \"376 5001\"")
                : List.of();
        for (int tag : tags) {
            if (tag < 0 || !RegulatoryTags.canBeKept(tag)) {
                throw table.createError(
                        key,
                        "tag " + tag + " cannot be kept with an order; expected a user-defined tag from 5000 to "
                                + AttributeFormat.MAX_TAG
                                + ", or a standard field that an order may have without effect and an ExecutionReport has too");
            }
        }
        return tags;
    }

    static @Nullable TlsSettings readTlsSettings(TomlDocument document, String tableName) {
        if (!document.hasTable(tableName)) {
            return null;
        }
        Fields table = document.getTable(tableName, List.of("key_store", "trust_store", "password_file"));
        return new TlsSettings(
                table.getPath("key_store"),
                table.hasValue("trust_store") ? table.getPath("trust_store") : null,
                TextFiles.readSecret(table.getPath("password_file")));
    }

    private static StorageSettings readStorageSettings(TomlDocument document) {
        Fields table = document.getTable(
                "storage",
                List.of("report_retention_hours", "stop_on_lost_report", "memory_budget_mib", "disk_budget_mib"));
        StorageSettings defaults = StorageSettings.DEFAULT;
        return new StorageSettings(
                Duration.ofHours(table.getLong(
                        "report_retention_hours",
                        0,
                        MAX_RETENTION_HOURS,
                        defaults.reportRetention().toHours())),
                table.getBoolean("stop_on_lost_report", defaults.stopsOnLostReport()),
                MIB * table.getInt("memory_budget_mib", 0, 0),
                MIB * table.getInt("disk_budget_mib", 0, 0));
    }

    private static @Nullable TradingDay readTradingDay(TomlDocument document) {
        if (!document.hasTable("trading_day")) {
            return null;
        }
        Fields table = document.getTable("trading_day", List.of("close_time", "time_zone"));
        return new TradingDay(
                table.parseValue("close_time", LocalTime::parse, "a 24-hour time such as 17:30"),
                table.parseValue("time_zone", ZoneId::of, "a time zone such as Europe/London"));
    }

    private static Duration getTimeout(Fields table, String key, Duration defaultValue) {
        return Duration.ofMillis(table.getLong(key, 1, MAX_TIMEOUT_MS, defaultValue.toMillis()));
    }
}
