package io.holdfast.config.file;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ConfigException;
import io.holdfast.config.ControlDefinitions;
import io.holdfast.config.FeedEntry;
import io.holdfast.config.FirmDefinition;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.MachineProfile;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.TradingDay;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.TradingCalendar;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A parsed cluster.toml.
 *
 * @param config the configuration without sessions and instruments, whose files only {@link #readDefinitions} opens
 */
public record ClusterFile(Path path, ClusterConfig config, KeyFiles keyFiles, Path sessionsPath, Path instrumentsPath) {
    public static final String FILE_NAME = "cluster.toml";
    public static final List<Integer> MATCHER_COUNTS = List.of(1, 3, 5, 7);

    static final int FORMAT_VERSION = 1;
    static final String SECRET_FILE_NAME = "cluster.secret";
    static final String SESSIONS_FILE_NAME = "sessions.csv";
    static final String INSTRUMENTS_FILE_NAME = "instruments.csv";

    private static final int MAX_CLUSTER_ID_LENGTH = 64;
    private static final long MAX_SPIN_TIME_US = 1_000_000;
    static final List<String> ROOT_KEYS = List.of(
            "format_version",
            "cluster_id",
            "credentials_file",
            "secret_file",
            "sessions_file",
            "instruments_file",
            "metrics_bind_host",
            "spin_time_us",
            "single_threaded_matcher",
            "link_compression");
    static final List<String> TABLE_NAMES = List.of(
            "matcher", "gateway", "learner", "replication", "fix", "trading_day", "storage", "fix_tls", "link_tls");

    /** Reads cluster.toml. The keys are read when a process opens its links. */
    public static ClusterFile readFile(Path path) {
        TomlDocument document = new TomlDocument(path);
        Fields root = document.getRootTable(ROOT_KEYS, TABLE_NAMES);
        if (root.getLong("format_version", 0, Integer.MAX_VALUE) != FORMAT_VERSION) {
            throw root.createValueError("format_version", String.valueOf(FORMAT_VERSION));
        }
        NodeTables nodeTables = new NodeTables(document);
        List<MatcherConfig> matchers = nodeTables.readMatchers();
        List<GatewayConfig> gateways = nodeTables.readGateways();
        MachineProfile profile = MachineProfile.detectProfile(matchers, gateways);
        KeyFiles keyFiles = new KeyFiles(
                root.getPath("credentials_file", CredentialsFile.FILE_NAME),
                root.getPath("secret_file", SECRET_FILE_NAME),
                null);
        ClusterConfig config = new ClusterConfig(
                root.getName("cluster_id", MAX_CLUSTER_ID_LENGTH),
                keyFiles,
                matchers,
                gateways,
                nodeTables.readLearners(),
                root.getHost("metrics_bind_host", ClusterConfig.LOOPBACK_HOST),
                readSpinTime(root, profile.getSpinTime(NodeId.Kind.MATCHER)),
                readSpinTime(root, profile.getSpinTime(NodeId.Kind.GATEWAY)),
                root.getBoolean("single_threaded_matcher", !profile.hasCoresForMatcherThreads()),
                root.getBoolean("link_compression", profile.nodesPerHost() < matchers.size() + gateways.size()),
                SettingTables.readTlsSettings(document, "fix_tls"),
                SettingTables.readTlsSettings(document, "link_tls"),
                SettingTables.readMatcherSettings(document, profile.getMinFailureTimeout()),
                SettingTables.readGatewaySettings(document),
                List.of(),
                List.of(),
                ControlDefinitions.NONE,
                ClusterVersion.LATEST);
        return new ClusterFile(
                path,
                config,
                keyFiles,
                root.getPath("sessions_file", SESSIONS_FILE_NAME),
                root.getPath("instruments_file", INSTRUMENTS_FILE_NAME));
    }

    /** Returns whether {@code text} can be the value of a {@code host} key. */
    public static boolean isHost(String text) {
        return Fields.isHost(text);
    }

    /** Returns the configuration with the current content of sessions.csv, instruments.csv, and any firms.csv and calendar.csv. */
    public ClusterConfig readDefinitions() {
        List<SessionDefinition> sessions = SessionsFile.readSessions(sessionsPath);
        Path firmsPath = path.resolveSibling(FirmsFile.FILE_NAME);
        List<FirmDefinition> firms =
                FileStatus.isPresent(firmsPath) ? FirmsFile.readFirms(firmsPath, sessions) : List.of();
        return config.withDefinitions(sessions, InstrumentsFile.readInstruments(instrumentsPath))
                .withControls(new ControlDefinitions(firms, readCalendar()));
    }

    public List<BrokerEntry> readBrokers() {
        return BrokersFile.readBrokers(getBrokersPath(), config.listNodes(NodeId.Kind.GATEWAY));
    }

    /** Returns the rows of feeds.csv, of which there must be at least one. */
    public List<FeedEntry> readFeeds() {
        Path feedsPath = path.resolveSibling(FeedsFile.FILE_NAME);
        requireLearners();
        List<FeedEntry> feeds = FeedsFile.readFeeds(feedsPath);
        if (feeds.isEmpty()) {
            throw new ConfigException(feedsPath, "has no rows");
        }
        return feeds;
    }

    public List<LearnerConfig> requireLearners() {
        if (config.learners().isEmpty()) {
            throw new ConfigException(path, "has no [[learner]], and only learners publish market data");
        }
        return config.learners();
    }

    public Path getSubscribersPath() {
        return path.resolveSibling(SubscribersFile.FILE_NAME);
    }

    public Path getBrokersPath() {
        return path.resolveSibling(BrokersFile.FILE_NAME);
    }

    /** Rewrites the host, the generation and any {@code site} of one matcher, and its {@code bind_host} if that named the old host, if the result is valid and {@code commit} then returns. */
    public <T> T replaceMatcher(
            int matcherIndex, String host, @Nullable String site, long generation, Supplier<T> commit) {
        TomlDocument document = new TomlDocument(path);
        Fields table = new NodeTables(document).listMatcherTables().get(matcherIndex);
        boolean bindsOldHost = table.getText("bind_host", "").equals(table.getText("host"));
        TomlDocument newDocument = document.replaceValues(
                        table, bindsOldHost ? Map.of("host", host, "bind_host", host) : Map.of("host", host))
                .setLiteral(table, "generation", Long.toString(generation), "host");
        if (site != null) {
            newDocument = newDocument.setLiteral(
                    new NodeTables(newDocument).listMatcherTables().get(matcherIndex),
                    "site",
                    '"' + site + '"',
                    "host");
        }
        validateNodeTables(newDocument);
        T result = commit.get();
        newDocument.writeFile();
        return result;
    }

    private @Nullable TradingCalendar readCalendar() {
        Path calendarPath = path.resolveSibling(CalendarFile.FILE_NAME);
        if (!FileStatus.isPresent(calendarPath)) {
            return null;
        }
        TradingDay tradingDay = config.matcherSettings().tradingDay();
        if (tradingDay == null) {
            throw new ConfigException(
                    calendarPath, 1, "its hours need the time_zone of a [trading_day] table in " + path.getFileName());
        }
        return CalendarFile.readCalendar(calendarPath, tradingDay);
    }

    /** Appends the table of {@code gateway} with the next ID, if the result is valid and {@code commit} then returns. */
    public void addGateway(GatewayConfig gateway, Runnable commit) {
        writeAfterCommit(
                new TomlDocument(path)
                        .appendText(
                                ClusterGenerator.formatGateway(config.gateways().size(), gateway)),
                commit);
    }

    /** Marks gateways as retired, and matchers with {@code generation}, if the result is valid and {@code commit} then returns. */
    public void retireNodes(List<NodeId> nodes, long generation, Runnable commit) {
        TomlDocument document = new TomlDocument(path);
        for (NodeId node : nodes) {
            NodeTables tables = new NodeTables(document);
            document = node.kind() == NodeId.Kind.GATEWAY
                    ? document.setLiteral(tables.listGatewayTables().get(node.index()), "retired", "true", "id")
                    : document.setLiteral(
                            tables.listMatcherTables().get(node.index()),
                            "generation",
                            generation + " # retired",
                            "host");
        }
        writeAfterCommit(document, commit);
    }

    /** Appends the table of {@code learner}, if the result is valid and {@code commit} then returns. */
    public void addLearner(LearnerConfig learner, Runnable commit) {
        writeAfterCommit(new TomlDocument(path).appendText(ClusterGenerator.formatLearner(learner)), commit);
    }

    /** Removes the table of a learner, if the result is valid and {@code commit} then returns. */
    public void removeLearner(int id, Runnable commit) {
        TomlDocument document = new TomlDocument(path);
        Fields table = new NodeTables(document)
                .listLearnerTables()
                .get(config.learners().indexOf(config.getLearner(id)));
        writeAfterCommit(document.removeTable(table, "id"), commit);
    }

    private static void writeAfterCommit(TomlDocument document, Runnable commit) {
        validateNodeTables(document);
        commit.run();
        document.writeFile();
    }

    private static void validateNodeTables(TomlDocument document) {
        document.getRootTable(ROOT_KEYS, TABLE_NAMES);
        NodeTables nodeTables = new NodeTables(document);
        nodeTables.readMatchers();
        nodeTables.readGateways();
        nodeTables.readLearners();
    }

    private static Duration readSpinTime(Fields root, Duration defaultTime) {
        return Duration.of(
                root.getLong("spin_time_us", 0, MAX_SPIN_TIME_US, defaultTime.toNanos() / 1000), ChronoUnit.MICROS);
    }
}
