package io.holdfast.config.file;

import io.holdfast.config.GatewayConfig;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.Sites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the tables of the matchers, gateways and learners, and checks that no two nodes share an ID or address. */
final class NodeTables {
    private static final List<String> MATCHER_KEYS =
            List.of("id", "site", "host", "bind_host", "port", "metrics_port", "generation");
    private static final List<String> GATEWAY_KEYS =
            List.of("id", "site", "host", "bind_host", "fix_port", "admin_port", "metrics_port", "retired");

    private static final List<String> LEARNER_KEYS =
            List.of("id", "site", "host", "bind_host", "admin_port", "fix_port", "binary_port", "metrics_port");

    private final TomlDocument document;
    private final Map<String, Integer> lineNumbersByAddress = new HashMap<>();

    NodeTables(TomlDocument document) {
        this.document = document;
    }

    /** Returns the matchers' tables in ID order. */
    List<Fields> listMatcherTables() {
        List<Fields> tables = sortById(document.getTables("matcher", MATCHER_KEYS));
        if (!ClusterFile.MATCHER_COUNTS.contains(tables.size())) {
            throw tables.getLast().createError("id", "there are " + tables.size() + " matchers; expected 1, 3, 5 or 7");
        }
        return tables;
    }

    List<MatcherConfig> readMatchers() {
        List<MatcherConfig> matchers = new ArrayList<>();
        for (Fields table : listMatcherTables()) {
            String host = table.getHost("host");
            matchers.add(new MatcherConfig(
                    host,
                    table.getHost("bind_host", host),
                    reservePort(table, "port", table.getPort("port")),
                    reservePort(table, "metrics_port", table.getOptionalPort("metrics_port")),
                    table.getLong("generation", 0, Long.MAX_VALUE / 2, 0),
                    readSite(table)));
        }
        return matchers;
    }

    /** Returns the gateways' tables in ID order. */
    List<Fields> listGatewayTables() {
        return sortById(document.getTables("gateway", GATEWAY_KEYS));
    }

    List<GatewayConfig> readGateways() {
        List<GatewayConfig> gateways = new ArrayList<>();
        List<Fields> tables = listGatewayTables();
        for (Fields table : tables) {
            String host = table.getHost("host");
            gateways.add(new GatewayConfig(
                    host,
                    table.getHost("bind_host", host),
                    reservePort(table, "fix_port", table.getPort("fix_port")),
                    reservePort(table, "admin_port", table.getPort("admin_port")),
                    reservePort(table, "metrics_port", table.getOptionalPort("metrics_port")),
                    isRetired(table),
                    readSite(table)));
        }
        if (gateways.stream().allMatch(GatewayConfig::isRetired)) {
            throw tables.getLast()
                    .createError("retired", "every gateway is retired; expected at least one that is not");
        }
        return gateways;
    }

    /** Returns the learners' tables in ID order. */
    List<Fields> listLearnerTables() {
        return document.hasTable("learner")
                ? sortById(document.getTables("learner", LEARNER_KEYS), LearnerConfig.MAX_COUNT)
                : List.of();
    }

    List<LearnerConfig> readLearners() {
        List<LearnerConfig> learners = new ArrayList<>();
        for (Fields table : listLearnerTables()) {
            String host = table.getHost("host");
            learners.add(new LearnerConfig(
                    (int) table.getLong("id", 0, LearnerConfig.MAX_COUNT - 1),
                    host,
                    table.getHost("bind_host", host),
                    reservePort(table, "admin_port", table.getPort("admin_port")),
                    reservePort(table, "fix_port", table.getOptionalPort("fix_port")),
                    reservePort(table, "binary_port", table.getOptionalPort("binary_port")),
                    reservePort(table, "metrics_port", table.getOptionalPort("metrics_port")),
                    readSite(table)));
        }
        return learners;
    }

    private static @Nullable String readSite(Fields table) {
        if (!table.hasValue("site")) {
            return null;
        }
        if (!Sites.isValidName(table.getText("site"))) {
            throw table.createValueError("site", Sites.NAME_EXPECTATION);
        }
        return table.getText("site");
    }

    private static boolean isRetired(Fields table) {
        return table.getBoolean("retired", false);
    }

    private static List<Fields> sortById(List<Fields> tables) {
        return sortById(tables, tables.size());
    }

    private static List<Fields> sortById(List<Fields> tables, int idCount) {
        Map<Long, Fields> tablesById = new TreeMap<>();
        for (Fields table : tables) {
            long id = table.getLong("id", 0, idCount - 1);
            Fields previous = tablesById.put(id, table);
            if (previous != null) {
                throw table.createError("id", "id " + id + " is already on line " + previous.getLineNumber("id"));
            }
        }
        return List.copyOf(tablesById.values());
    }

    private int reservePort(Fields table, String key, int port) {
        if (isRetired(table)) {
            return port;
        }
        String address = table.getHost("host") + ":" + port;
        Integer firstLineNumber = lineNumbersByAddress.putIfAbsent(address, table.getLineNumber(key));
        if (port != 0 && firstLineNumber != null) {
            throw table.createError(key, "the address " + address + " is already on line " + firstLineNumber);
        }
        return port;
    }
}
