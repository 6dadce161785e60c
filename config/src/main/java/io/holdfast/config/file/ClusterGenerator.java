package io.holdfast.config.file;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ConfigException;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.PasswordHash;
import io.holdfast.config.Secret;
import io.holdfast.config.SessionDefinition;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.Messages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the files of a new cluster. */
public final class ClusterGenerator {
    public static final String VENUE_COMP_ID = "VENUE";

    private static final long TICK_SIZE = Messages.PRICE_SCALE / 100;
    private static final String ROOT_TEMPLATE = """
            # Every node reads this file. Paths are relative to it. docs/configuration.md lists all keys.
            format_version = %d
            cluster_id = "%s"
            credentials_file = "%s"
            sessions_file = "%s"
            instruments_file = "%s"
            """;
    private static final String MATCHER_TEMPLATE = """

            [[matcher]]
            id = %d
            host = "%s"
            port = %d
            metrics_port = %d
            """;
    private static final String GATEWAY_TEMPLATE = """

            [[gateway]]
            id = %d
            host = "%s"
            fix_port = %d
            admin_port = %d
            metrics_port = %d
            """;

    private static final String LEARNER_TEMPLATE = """

            [[learner]]
            id = %d
            host = "%s"
            admin_port = %d
            fix_port = %d
            binary_port = %d
            metrics_port = %d
            """;

    private ClusterGenerator() {}

    /** Writes all files into {@code directory}, which must not hold a cluster, and returns the path of cluster.toml. */
    public static Path generateCluster(Path directory, ClusterPlan plan) {
        List<GatewayConfig> gateways = plan.listGateways();
        List<LearnerConfig> learners = plan.listLearners();
        Path configPath = directory.resolve(ClusterFile.FILE_NAME);
        if (FileStatus.isPresent(configPath)) {
            throw new ConfigException(configPath, "already exists; init never replaces a cluster's secrets");
        }
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw new ConfigException(directory, e);
        }
        new KeyFiles(
                        directory.resolve(CredentialsFile.FILE_NAME),
                        directory.resolve(ClusterFile.SECRET_FILE_NAME),
                        null)
                .generateCredentials(Stream.of(
                                IntStream.range(0, plan.matcherCount()).mapToObj(NodeId::ofMatcher),
                                IntStream.range(0, plan.gatewayCount()).mapToObj(NodeId::ofGateway),
                                learners.stream().map(LearnerConfig::getNodeId))
                        .flatMap(nodes -> nodes)
                        .toList());
        writeSessions(directory, plan, gateways);
        if (!learners.isEmpty()) {
            SubscribersFile.addSubscriber(
                    directory.resolve(SubscribersFile.FILE_NAME),
                    SubscribersFile.FIRST_USERNAME,
                    learners,
                    directory.resolve(FeedsFile.FILE_NAME));
        }
        InstrumentsFile.writeInstruments(
                directory.resolve(ClusterFile.INSTRUMENTS_FILE_NAME),
                IntStream.range(0, plan.symbolCount())
                        .mapToObj(index -> new InstrumentDefinition(formatText("SYM%04d", index), TICK_SIZE, 1))
                        .toList());
        // cluster.toml comes last, so that an interrupted run can be repeated.
        TextFiles.writeText(configPath, formatToml(plan.listMatchers(), gateways, learners), TextFiles.Access.EVERYONE);
        return configPath;
    }

    /** Returns the client side of {@code session}, with {@code gatewayIndex} as its primary. */
    public static BrokerEntry createBroker(
            SessionDefinition session, Secret password, List<GatewayConfig> gateways, int gatewayIndex) {
        return new BrokerEntry(
                        session.senderCompId(),
                        session.targetCompId(),
                        session.firm(),
                        "",
                        "",
                        0,
                        "",
                        0,
                        session.username(),
                        password)
                .withPrimary(gateways, gatewayIndex);
    }

    /** Gives each firm a run of consecutive sessions, so that its sessions land on different gateways. */
    private static void writeSessions(Path directory, ClusterPlan plan, List<GatewayConfig> gateways) {
        SecureRandom random = new SecureRandom();
        List<SessionDefinition> sessions = new ArrayList<>();
        List<BrokerEntry> brokers = new ArrayList<>();
        for (int firmIndex = 0; firmIndex < plan.firmCount(); firmIndex++) {
            String firm = formatText("F%03d", firmIndex + 1);
            int firmSessionCount = Math.ceilDiv(plan.sessionCount() - firmIndex, plan.firmCount());
            for (int number = 1; number <= firmSessionCount; number++) {
                Secret password = PasswordHash.generatePassword();
                SessionDefinition session = new SessionDefinition(
                        formatText("%sS%02d", firm, number),
                        VENUE_COMP_ID,
                        firm,
                        PasswordHash.hashPassword(password.text(), random));
                brokers.add(createBroker(session, password, gateways, sessions.size() % gateways.size()));
                sessions.add(session);
            }
        }
        SessionsFile.writeSessions(directory.resolve(ClusterFile.SESSIONS_FILE_NAME), sessions);
        BrokersFile.writeBrokers(directory.resolve(BrokersFile.FILE_NAME), brokers);
    }

    private static String formatToml(
            List<MatcherConfig> matchers, List<GatewayConfig> gateways, List<LearnerConfig> learners) {
        StringBuilder text = new StringBuilder(formatText(
                ROOT_TEMPLATE,
                ClusterFile.FORMAT_VERSION,
                UUID.randomUUID(),
                CredentialsFile.FILE_NAME,
                ClusterFile.SESSIONS_FILE_NAME,
                ClusterFile.INSTRUMENTS_FILE_NAME));
        for (int id = 0; id < matchers.size(); id++) {
            MatcherConfig matcher = matchers.get(id);
            text.append(formatText(MATCHER_TEMPLATE, id, matcher.host(), matcher.port(), matcher.metricsPort()))
                    .append(formatSite(matcher.site()));
        }
        for (int id = 0; id < gateways.size(); id++) {
            text.append(formatGateway(id, gateways.get(id)));
        }
        learners.forEach(learner -> text.append(formatLearner(learner)));
        return text.toString();
    }

    static String formatLearner(LearnerConfig learner) {
        return formatText(
                        LEARNER_TEMPLATE,
                        learner.id(),
                        learner.host(),
                        learner.adminPort(),
                        learner.fixPort(),
                        learner.binaryPort(),
                        learner.metricsPort())
                + formatBindHost(learner.host(), learner.bindHost())
                + formatSite(learner.site());
    }

    private static String formatSite(@Nullable String site) {
        return site == null ? "" : "site = \"" + site + "\"\n";
    }

    private static String formatBindHost(String host, String bindHost) {
        return bindHost.equals(host) ? "" : "bind_host = \"" + bindHost + "\"\n";
    }

    static String formatGateway(int id, GatewayConfig gateway) {
        return formatText(
                        GATEWAY_TEMPLATE,
                        id,
                        gateway.host(),
                        gateway.fixPort(),
                        gateway.adminPort(),
                        gateway.metricsPort())
                + formatBindHost(gateway.host(), gateway.bindHost())
                + formatSite(gateway.site());
    }

    @SuppressWarnings("AnnotateFormatMethod")
    private static String formatText(String template, Object... values) {
        return String.format(Locale.ROOT, template, values);
    }
}
