package io.holdfast.testbed.chaos;

import io.holdfast.control.CommandException;
import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.options.AuditSettings;
import io.holdfast.loadgen.options.FeedOptions;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.ResultFormatter;
import io.holdfast.testbed.ActiveLoad;
import io.holdfast.testbed.TemporaryCluster;
import io.holdfast.testbed.TestbedOptions;
import io.holdfast.testbed.load.SecondsConverter;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code holdfast chaos}. The cluster's directory is temporary, and stays if the run fails. */
@Command(
        name = "chaos",
        sortOptions = false,
        description = "Inject seeded faults into a temporary local cluster under load, and check what brokers saw.")
public final class ChaosCommand implements Runnable {
    /** Frequent snapshots make a returning matcher download one, as it would in a long day. */
    private static final String SETTINGS = "\n[replication]\nsnapshot_threshold_mib = 8\n";

    /** The load outlasts the last episode by this much at most. */
    private static final Duration LAST_EPISODE_TIME = Duration.ofMinutes(1);

    /** With HeartBtInt=2 a broker leaves a silent gateway after 5 s, which the longer pauses exceed. */
    private static final SessionSettings SESSIONS = new SessionSettings(2, true, Duration.ofSeconds(4), 0.25, 0.25);

    private static final Misbehavior MISBEHAVIOR = new Misbehavior(0, 0, 0, 0.5, 0, 0.001, 0.0002);
    private static final AuditSettings AUDIT = new AuditSettings(0.25, 10_000, AuditSettings.DEFAULT.progressTimeout());

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "How long new episodes of faults begin.")
    private Duration duration = Duration.ofMinutes(1);

    @Option(
            names = "--episodes",
            split = ",",
            paramLabel = "KIND",
            showDefaultValue = Visibility.NEVER,
            description = "Only these of: ${COMPLETION-CANDIDATES}.")
    private List<Episode> episodes = List.of(Episode.values());

    @Option(names = "--learners", paramLabel = "N", description = "Learners, whose market data is checked too.")
    private int learnerCount;

    @Mixin
    private TestbedOptions testbed = new TestbedOptions(3, 120, 30, 50, 20_000, 5000);

    @Override
    public void run() {
        episodes = episodes.stream()
                .filter(episode -> learnerCount > 0 || episode != Episode.LEARNER)
                .toList();
        if (episodes.isEmpty()) {
            throw new IllegalArgumentException("--learners is 0; the episode learner needs at least 1");
        }
        System.out.println("Seed " + testbed.getSeed() + ": " + testbed.describeSize());
        try (TemporaryCluster cluster = testbed.createCluster(SETTINGS + formatDistantClose(), learnerCount)) {
            try {
                if (cluster.listMatchers().size() == 1) {
                    throw new IllegalArgumentException("--matchers is 1; expected 3, 5 or 7");
                }
                FaultFiles machines = new FaultFiles(cluster);
                if (usesBulkCancels()) {
                    cluster.enableCancelOnDisconnect();
                }
                cluster.startAll();
                runFaults(cluster, machines);
            } catch (CommandException e) {
                cluster.keepDirectory();
                throw new CommandException("seed %d failed: %s; the data and the logs are in %s"
                        .formatted(testbed.getSeed(), e.getMessage(), cluster.getDirectory()));
            } finally {
                testbed.saveLogs(cluster, "");
            }
        }
        System.out.println("Seed " + testbed.getSeed() + " passed.");
    }

    /** The checker excuses every expiry in a run with closes of the day, so no other kind of episode is in such a run. */
    private boolean usesBulkCancels() {
        return episodes.equals(List.of(Episode.LEARNER));
    }

    /** Only a wrong clock can cause this close of the day, whose expiries the checker reports. */
    private static String formatDistantClose() {
        LocalTime closeTime = LocalTime.now(ZoneOffset.UTC).minusMinutes(5).truncatedTo(ChronoUnit.MINUTES);
        return "[trading_day]\nclose_time = \"" + closeTime + "\"\ntime_zone = \"UTC\"\n";
    }

    private void runFaults(TemporaryCluster cluster, FaultFiles machines) {
        SplittableRandom random = new SplittableRandom(testbed.getSeed());
        // A lost gateway disk excuses repeated reports for the whole run, so half of the seeds have none.
        boolean losesGatewayDisks = random.nextBoolean();
        DiskFaults disks = new DiskFaults(cluster);
        try (RelayNetwork network = new RelayNetwork(cluster);
                ActiveLoad load = new ActiveLoad(planLoad(cluster, losesGatewayDisks))) {
            load.waitUntilTimed();
            FaultInjector injector =
                    new FaultInjector(cluster, load, network, disks, machines, losesGatewayDisks, usesBulkCancels());
            List<String> failures = new ArrayList<>();
            try {
                runEpisodes(injector, random);
            } catch (CommandException e) {
                failures.add(String.valueOf(e.getMessage()));
            }
            LoadResult result = load.finish();
            System.out.print("\n" + ResultFormatter.formatText(result));
            testbed.saveFile("timeline.csv", () -> ResultFormatter.formatTimelineCsv(result));
            if (result.hasViolations()) {
                failures.add("the checker found " + result.check().violationCounts());
            }
            if (!failures.isEmpty()) {
                throw new CommandException(String.join("; ", failures));
            }
        }
    }

    /** Each round has every kind once. An episode draws from its own generator, so its timing shifts no later one. */
    private void runEpisodes(FaultInjector injector, SplittableRandom random) {
        List<Episode> round = new ArrayList<>();
        while (injector.getElapsedTime().compareTo(duration) < 0) {
            if (round.isEmpty()) {
                round.addAll(episodes);
                Collections.shuffle(round, random);
            }
            round.removeLast().runEpisode(injector, random.split());
        }
    }

    private LoadOptions planLoad(TemporaryCluster cluster, boolean losesGatewayDisks) {
        return testbed.planLoad(cluster)
                .setWarmUp(Duration.ofSeconds(1))
                .setDuration(duration.plus(LAST_EPISODE_TIME))
                .setSessions(SESSIONS)
                .setMisbehavior(MISBEHAVIOR)
                .setAudit(AUDIT)
                .setCheck(
                        new CheckOptions(CheckOptions.DEFAULT.responseTimeout(), losesGatewayDisks, usesBulkCancels()))
                .setFeeds(
                        learnerCount == 0
                                ? null
                                : FeedOptions.forEachLearner(
                                        cluster.getNodes().getClusterFile().readFeeds()))
                .build();
    }
}
