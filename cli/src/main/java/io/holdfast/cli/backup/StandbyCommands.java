package io.holdfast.cli.backup;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.config.file.SitePlan;
import io.holdfast.config.file.StandbyFiles;
import io.holdfast.config.file.StandbySettings;
import io.holdfast.config.file.TextFiles;
import io.holdfast.control.CommandException;
import io.holdfast.control.ConfigOption;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClientOptions;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.FileDisk;
import io.holdfast.platform.FileStatus;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.NodeState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast init-standby} and {@code promote-standby}. */
public final class StandbyCommands {
    private StandbyCommands() {}

    /** {@code holdfast init-standby}. */
    @Command(name = "init-standby", description = "Configure the spare nodes on which a learner can be promoted.")
    public static final class InitStandby implements Runnable {
        @Option(names = "--matchers", paramLabel = "N", description = "1, 3, 5 or 7.")
        private int matcherCount = 3;

        @Option(names = "--learners", paramLabel = "N", description = "For the promoted cluster's market data.")
        private int learnerCount = 1;

        @Option(
                names = "--base-port",
                paramLabel = "PORT",
                description = "First of 500 ports. By default the 500 after the venue's.")
        private @Nullable Integer basePort;

        @Option(names = "--matcher-hosts", split = ",", paramLabel = "HOST", description = "Assigned round-robin.")
        private List<String> matcherHosts = List.of(ClusterConfig.LOOPBACK_HOST);

        @Option(names = "--gateway-hosts", split = ",", paramLabel = "HOST", description = "Assigned round-robin.")
        private List<String> gatewayHosts = List.of(ClusterConfig.LOOPBACK_HOST);

        @Option(names = "--learner-hosts", split = ",", paramLabel = "HOST", description = "Assigned round-robin.")
        private List<String> learnerHosts = List.of(ClusterConfig.LOOPBACK_HOST);

        @Mixin
        private final ConfigOption configOption = new ConfigOption();

        @Override
        public void run() {
            ClusterFile venue = configOption.readFile();
            ClusterConfig config = venue.config();
            Path standbyPath = StandbyFiles.generateFiles(
                    venue,
                    new ClusterPlan(
                            matcherCount,
                            config.gateways().size(),
                            /* sessionCount= */ 1,
                            /* firmCount= */ 1,
                            /* symbolCount= */ 1,
                            Objects.requireNonNullElse(
                                    basePort, config.matchers().getFirst().port() + ClusterPlan.PORT_COUNT),
                            matcherHosts,
                            gatewayHosts,
                            learnerCount,
                            learnerHosts,
                            SitePlan.NONE));
            System.out.println("Wrote " + standbyPath
                    + (config.fixTls() == null && config.linkTls() == null
                            ? ""
                            : ". Add the files that its TLS tables name")
                    + ". Format and start none of its nodes. Prove it with: holdfast promote-standby LEARNER --drill");
        }
    }

    /** {@code holdfast promote-standby}. */
    @Command(
            name = "promote-standby",
            description =
                    "Make a new cluster on the spare nodes from a learner's state, after a majority is lost for good.")
    public static final class PromoteStandby implements Runnable {
        private static final String LAST_REPORTS_FILE = "last-reports.csv";

        /** While it exists, the state is copied, and the command continues with the recovery, or beside {@link #LAST_REPORTS_FILE} with the gateways. */
        private static final String UNFINISHED_FILE = LAST_REPORTS_FILE + ".unfinished";

        private static final String DRILL_FILE = "drill-" + LAST_REPORTS_FILE;
        private static final Duration LEARNER_TIMEOUT = Duration.ofSeconds(3);
        private static final Duration REPLAY_TIMEOUT = Duration.ofMinutes(10);

        @Parameters(paramLabel = "LEARNER", description = "For example learner-1.", showDefaultValue = Visibility.NEVER)
        private String learnerName = "";

        @Option(names = "--accept-data-loss", description = "Confirm that acknowledged orders may be lost.")
        private boolean isLossAccepted;

        @Option(
                names = "--drill",
                description =
                        "Promote the spare matchers without gateways, while the venue trades, and then wipe them.")
        private boolean isDrill;

        @Option(
                names = "--accept-earlier-copy",
                description = "Continue an interrupted promotion with its copy, whatever the learner holds now.")
        private boolean isEarlierCopyAccepted;

        @Option(
                names = "--node-script",
                paramLabel = "FILE",
                description = "Starts and wipes the spare nodes. By default they run on this machine.")
        private @Nullable Path nodeScript;

        @Option(
                names = "--data-dir",
                paramLabel = "D",
                description = "With --node-script: the empty data directory of the spare matcher-0, on this host.")
        private @Nullable Path dataDirectory;

        @Mixin
        private final ClientOptions clientOptions = new ClientOptions();

        @Mixin
        private final Output output = new Output();

        private final long startNs = System.nanoTime();

        @Override
        public void run() {
            if (isLossAccepted == isDrill) {
                throw new IllegalArgumentException(
                        "promote-standby can lose acknowledged orders; expected either --accept-data-loss or --drill");
            }
            if ((nodeScript == null) != (dataDirectory == null)) {
                throw new IllegalArgumentException("--node-script and --data-dir need each other");
            }
            clientOptions.runWithClient((venue, venueClient) -> {
                NodeId learner = NodeNames.parseNode(venue.config(), NodeId.Kind.LEARNER, learnerName);
                venueClient.refuseReadOnlyRole("promoting " + learner);
                Path directory = StandbyFiles.getDirectory(venue);
                checkDirectory(directory);
                try (LocalCluster spare = new LocalCluster(directory)) {
                    StandbySettings.requireVenueSettings(venue.config(), spare.getClusterFile());
                    Promotion promotion = new Promotion(
                            spare.getClusterFile(),
                            spare.getClient(),
                            nodeScript == null
                                    ? new SpareNodes.Local(spare)
                                    : new SpareNodes.Script(nodeScript, spare.getConfig()),
                            dataDirectory == null ? spare.getDataDirectory(Promotion.RESTORED_MATCHER) : dataDirectory);
                    if (FileStatus.isPresent(directory.resolve(LAST_REPORTS_FILE))) {
                        // A cluster that serves brokers is the venue, whatever the learner holds.
                        if (promotion.findRunningGateway().isEmpty()) {
                            requireCurrentCopy(venueClient, learner, directory);
                        }
                        promotion.startMatchers();
                        finishPromotion(promotion, directory, venue.config());
                        return;
                    }
                    promotion.requireNoGateway();
                    Consumer<Path> prepareMatchers = lastReportsPath -> {
                        waitForLearner(venueClient, learner);
                        StandbyFiles.copyDefinitions(venue, spare.getClusterFile());
                        long logIndex = promotion.copyState(venue.config(), venueClient, learner, !isDrill);
                        if (!isDrill) {
                            new CopiedIndexFile(directory).writeIndex(logIndex);
                        }
                        promotion.startMatchers();
                        promotion.requireEmptyMatchers();
                        promotion.requireVenueSettings(venue.config(), "and repeat the command");
                        promotion.writeLastReports(lastReportsPath);
                    };
                    if (isDrill) {
                        runDrill(promotion, prepareMatchers, directory);
                    } else {
                        if (FileStatus.isPresent(directory.resolve(UNFINISHED_FILE))) {
                            requireCurrentCopy(venueClient, learner, directory);
                            StandbyFiles.copyDefinitions(venue, spare.getClusterFile());
                        }
                        runPromotion(promotion, prepareMatchers, directory, venue.config());
                    }
                }
            });
        }

        /** The venue may have returned, and traded on, since the interrupted promotion has copied its state. */
        private void requireCurrentCopy(OperatorClient venueClient, NodeId learner, Path directory) {
            NodeStatus status = waitForReplay(venueClient, learner);
            long copiedIndex = new CopiedIndexFile(directory).readIndex();
            if (isEarlierCopyAccepted || (hasReplayed(status) && status.appliedIndex() == copiedIndex)) {
                return;
            }
            String copy = "an interrupted promotion has copied the state"
                    + (copiedIndex == 0 ? "" : " until entry " + copiedIndex);
            if (!hasReplayed(status)) {
                throw new CommandException(
                        CommandException.UNAVAILABLE,
                        copy + ", which cannot be compared with that of "
                                + new ClusterStatus(List.of(status)).describeProblems()
                                + ". If that learner is lost for good, add --accept-earlier-copy");
            }
            String advice = FileStatus.isPresent(directory.resolve(LAST_REPORTS_FILE))
                    ? "The spare cluster may have served brokers since, and then has the only copy of their orders."
                            + " To continue with it, add --accept-earlier-copy"
                    : "For the learner's state, stop the spare matchers, set their data aside, delete "
                            + directory.resolve(UNFINISHED_FILE)
                            + ", and repeat. For the copy, add --accept-earlier-copy";
            throw new CommandException(
                    CommandException.REFUSED,
                    copy + ", but " + learner + " has entry " + status.appliedIndex() + "; nothing was changed. "
                            + advice);
        }

        private void runPromotion(
                Promotion promotion, Consumer<Path> prepareMatchers, Path directory, ClusterConfig venue) {
            Path unfinishedPath = directory.resolve(UNFINISHED_FILE);
            if (FileStatus.isPresent(unfinishedPath)) {
                promotion.startMatchers();
            } else {
                try {
                    prepareMatchers.accept(unfinishedPath);
                } catch (RuntimeException e) {
                    // They hold only a copy of the learner's state, which would make a repeated command fail.
                    promotion.wipeMatchers();
                    throw e;
                }
            }
            promotion.recordLoss();
            promotion.raiseSequenceNumbers();
            try {
                TextFiles.writeText(
                        directory.resolve(LAST_REPORTS_FILE), Files.readString(unfinishedPath), TextFiles.Access.OWNER);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot read " + unfinishedPath + ": " + e, e);
            }
            finishPromotion(promotion, directory, venue);
        }

        /** Changes no replicated state, so it can be repeated after brokers have logged on. */
        private void finishPromotion(Promotion promotion, Path directory, ClusterConfig venue) {
            promotion.startGateways(venue);
            promotion.requireVenueSettings(
                    venue,
                    "restart it, and repeat the command. The standby is promoted, and its gateways accept Logons");
            String note = promotion.queryNote();
            int sessionCount = promotion.countSessions();
            Path unfinishedPath = directory.resolve(UNFINISHED_FILE);
            try {
                Files.delete(unfinishedPath);
                FileDisk.forceDirectory(directory);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot delete " + unfinishedPath + ": " + e, e);
            }
            printResult(
                    "Promoted " + learnerName,
                    note,
                    sessionCount,
                    directory.resolve(LAST_REPORTS_FILE),
                    " Keep the old cluster from the brokers, and use --config "
                            + directory.resolve(ClusterFile.FILE_NAME) + " from now on.");
        }

        private void runDrill(Promotion promotion, Consumer<Path> prepareMatchers, Path directory) {
            try {
                prepareMatchers.accept(directory.resolve(DRILL_FILE));
                promotion.requireReachableMatchers();
                String note = promotion.recordLoss();
                int sessionCount = promotion.raiseSequenceNumbers();
                promotion.requireServingMatchers();
                printResult(
                        "The drill promoted a copy of " + learnerName,
                        note,
                        sessionCount,
                        directory.resolve(DRILL_FILE),
                        " The venue is unchanged.");
            } finally {
                promotion.wipeMatchers();
            }
        }

        private void printResult(String action, String note, int sessionCount, Path lastReportsPath, String advice) {
            long durationS = Math.ceilDiv(System.nanoTime() - startNs, TimeUnit.SECONDS.toNanos(1));
            output.printResult(
                    "%s in %d s: %s. %s has the last report of %d sessions.%s"
                            .formatted(action, durationS, note, lastReportsPath, sessionCount, advice),
                    new Row()
                            .addValue("drill", isDrill)
                            .addValue("duration_s", durationS)
                            .addValue("note", note)
                            .addValue("session_count", sessionCount)
                            .addValue("last_reports_file", lastReportsPath.toString()));
        }

        private void checkDirectory(Path directory) {
            if (!FileStatus.isPresent(directory.resolve(ClusterFile.FILE_NAME))) {
                throw new IllegalArgumentException(directory + " has no " + ClusterFile.FILE_NAME
                        + "; configure the spare nodes with 'holdfast init-standby'");
            }
            if (FileStatus.isPresent(directory.resolve(UNFINISHED_FILE))
                    ? isDrill
                    : FileStatus.isPresent(directory.resolve(LAST_REPORTS_FILE))) {
                throw new CommandException(
                        CommandException.REFUSED,
                        "the standby in " + directory + " has been promoted; nothing was changed");
            }
        }

        /** Returns once the learner has applied all that it holds. A drill needs a current one. */
        private void waitForLearner(OperatorClient venueClient, NodeId learner) {
            NodeStatus status = waitForReplay(venueClient, learner);
            if (isDrill ? status.state() != NodeState.LEARNER : !hasReplayed(status)) {
                throw new CommandException(
                        CommandException.UNAVAILABLE,
                        "cannot use the state of " + learner + ": "
                                + new ClusterStatus(List.of(status)).describeProblems());
            }
        }

        private static boolean hasReplayed(NodeStatus learner) {
            return learner.appliedIndex() >= Math.max(1, learner.durableIndex());
        }

        /** Returns the learner's last status. It refuses a promotion while the venue has a leader. */
        private NodeStatus waitForReplay(OperatorClient venueClient, NodeId learner) {
            NodeStatus status = Polling.pollUntil(
                    () -> venueClient.queryNode(learner),
                    sample -> sample.state() == (isDrill ? NodeState.LEARNER : NodeState.RECOVERING),
                    LEARNER_TIMEOUT);
            if (!isDrill
                    && (status.state() == NodeState.LEARNER
                            || ClusterStatus.waitForElection(venueClient::queryMatchers)
                                    .findLeader()
                                    .isPresent())) {
                throw new CommandException(CommandException.REFUSED, "the cluster has a leader; nothing was changed");
            }
            if (!isDrill) {
                status = Polling.pollUntil(
                        () -> venueClient.queryNode(learner),
                        sample -> sample.state() == null || sample.appliedIndex() >= sample.durableIndex(),
                        REPLAY_TIMEOUT);
            }
            return status;
        }
    }
}
