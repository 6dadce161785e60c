package io.holdfast.testbed.demo;

import io.holdfast.control.CommandException;
import io.holdfast.loadgen.LoadRun;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.broker.Progress;
import io.holdfast.loadgen.feed.FeedStatistics;
import io.holdfast.loadgen.options.FeedOptions;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.ResultFormatter;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** {@code holdfast demo}. The cluster's directory is temporary, and stays only if the run fails. */
@Command(
        name = "demo",
        description = "Trade on a temporary local cluster, kill its leader, and print what brokers saw.")
public final class DemoCommand implements Callable<Integer> {
    private static final Duration WARM_UP_TIME = Duration.ofSeconds(8);
    private static final Duration TIMED_DURATION = Duration.ofSeconds(8);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(1);
    private static final int INTERVALS_BEFORE_KILL = 4;

    /** Part of the line that a gateway logs for each failover. */
    private static final String FAILOVER_LOG_TEXT = "in_doubt=";

    @Override
    public Integer call() throws InterruptedException {
        DemoSize size = DemoSize.selectSize(Runtime.getRuntime().availableProcessors());
        try (PortReservation ports = PortReservation.reservePorts(size.gatewayCount());
                TemporaryCluster cluster = new TemporaryCluster(
                        TemporaryCluster.getDefaultParentDirectory(),
                        size.createPlan(ports.getBasePort()),
                        "",
                        false)) {
            try {
                runDemo(cluster, size);
            } catch (RuntimeException e) {
                cluster.keepDirectory();
                throw e;
            }
        }
        return 0;
    }

    private static void runDemo(TemporaryCluster cluster, DemoSize size) throws InterruptedException {
        Path directory = cluster.getDirectory();
        System.out.println("Starting a cluster in " + directory + ": matchers " + size.matcherCount() + ", gateways "
                + size.gatewayCount() + ", and a learner for market data.");
        cluster.startAll();
        System.out.println("Trading on " + size.sessionCount() + " FIX sessions at " + size.requestsPerSecond()
                + " requests/s.\n");
        LoadResult result = runLoad(
                cluster.getNodes(),
                LoadOptions.builder(cluster.readVenue())
                        .setRate(size.requestsPerSecond())
                        .setWarmUp(WARM_UP_TIME)
                        .setDuration(TIMED_DURATION)
                        .setFeeds(FeedOptions.forEachLearner(
                                cluster.getNodes().getClusterFile().readFeeds()))
                        .build());

        System.out.println("\nLongest wait from an order to its answer, at the broker's socket");
        System.out.print(LatencyChart.formatChart(
                result.timeline(), result.faults().getFirst().offsetMs()));
        System.out.println("\nHow the gateways settled the orders in doubt");
        for (NodeId gateway : cluster.listGateways()) {
            cluster.readLog(gateway)
                    .lines()
                    .filter(line -> line.contains(FAILOVER_LOG_TEXT))
                    .forEach(line -> System.out.println(gateway + line.substring(line.indexOf(": "))));
        }
        System.out.println("\nWhat the brokers saw");
        System.out.print(ResultFormatter.formatText(result));
        if (result.hasViolations()) {
            throw new CommandException("the checker found violations; the logs are in " + directory);
        }
    }

    private static LoadResult runLoad(LocalCluster cluster, LoadOptions options) throws InterruptedException {
        try (LoadRun run = LoadRun.start(options)) {
            printProgressUntil(run, Phase.TIMED, Integer.MAX_VALUE);
            printProgressUntil(run, Phase.DONE, INTERVALS_BEFORE_KILL);
            NodeId leader = cluster.getClient().findLeader();
            ProcessHandle process = cluster.findProcess(leader).orElseThrow();
            run.markFault("SIGKILL to " + leader);
            process.destroyForcibly();
            System.out.println(">>> Killed the leader, " + leader + ", with SIGKILL.");
            cluster.killNode(leader);
            System.out.println(">>> The new leader is " + cluster.getClient().findLeader() + ".");
            printProgressUntil(run, Phase.DONE, Integer.MAX_VALUE);
            LoadResult result = run.finish();
            FeedStatistics feed = run.getSubscribers().getStatistics();
            System.out.printf(
                    Locale.ROOT,
                    "%nMarket data: %,d order-by-order messages, %,d FIX entries, %d disconnects, longest silence %.1f ms%n",
                    feed.messageCount(),
                    feed.fixEntryCount(),
                    feed.disconnectCount(),
                    run.getSubscribers().pollMaxSilenceNs() / 1e6);
            return result;
        }
    }

    /** Each phase of a run has its own timeout, so this ends without {@code maxLineCount} too. */
    private static void printProgressUntil(LoadRun run, Phase phase, int maxLineCount) throws InterruptedException {
        for (int count = 0; count < maxLineCount && !run.waitUntilPhase(phase, PROGRESS_INTERVAL); count++) {
            Progress progress = run.getProgress();
            System.out.printf(
                    Locale.ROOT,
                    "%-8s %,5d logged on %,10d sent   p50 %6.2f ms   p99 %7.2f ms   max %7.2f ms   %d logouts %,9d on the feed%n",
                    progress.phase().name().toLowerCase(Locale.ROOT),
                    progress.loggedOnCount(),
                    progress.sentCount(),
                    progress.latencyP50Us() / 1e3,
                    progress.latencyP99Us() / 1e3,
                    progress.latencyMaxUs() / 1e3,
                    progress.sessionLossCount(),
                    run.getSubscribers().getMessageCount());
        }
    }
}
