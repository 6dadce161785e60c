package io.holdfast.testbed.bench;

import io.holdfast.config.FeedEntry;
import io.holdfast.config.TlsSettings;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.feed.FeedStatistics;
import io.holdfast.loadgen.feed.SubscriberFleet;
import io.holdfast.loadgen.options.FeedOptions;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.marketdata.client.FeedClient;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.node.warmup.WarmUpThread;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;

/** Measures the feeds and their cost to the orders, and then checks them through faults. Each load needs a cluster with empty books. */
final class MarketDataScenario {
    private static final int BINARY_SUBSCRIBER_COUNT = 10;
    private static final int FIX_SUBSCRIBER_COUNT = 1000;
    private static final int FIX_DEPTH = 10;
    private static final int FIX_SYMBOL_COUNT = 20;
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(1);

    /** Disconnects, which cancel orders, and mass requests. */
    private static final Misbehavior BULK_CANCELS = new Misbehavior(0, 0, 0, 2, 0, 0, 0.0002);

    private MarketDataScenario() {}

    static void runMarketData(Bench bench, Figures figures) {
        double baselineP99Us = (double) measureBaseline(bench, figures.createGroup("without_learners"));
        measureFeeds(bench, figures.createGroup("steady"), baselineP99Us);
        measureFaults(bench, figures.createGroup("faults"));
    }

    private static long measureBaseline(Bench bench, Figures figures) {
        bench.replaceCluster(0, _ -> {});
        long p99Us = bench.measureLoad(figures, bench.planLoad(bench.options.duration), Steps::waitUntilLoadEnds)
                .result()
                .latency()
                .p99Us();
        figures.addFigure("order_p99_ms", p99Us / 1e3);
        return p99Us;
    }

    private static void measureFeeds(Bench bench, Figures figures, double baselineP99Us) {
        waitForWarmUp(bench.replaceCluster(1, _ -> {}), NodeId.ofLearner(0));
        Measurement measurement =
                bench.measureLoad(figures, addSubscribers(bench, bench.planLoad(bench.options.duration)), steps -> {
                    steps.waitUntilLoadEnds();
                    steps.addAnalysis((_, _) -> addFeedFigures(
                            figures, steps.getLoad().getRun().getSubscribers().getStatistics()));
                });
        long p99Us = measurement.result().latency().p99Us();
        figures.addFigure("order_p99_ms", p99Us / 1e3);
        addLatencyCost(figures, (double) p99Us, baselineP99Us);
    }

    static void addLatencyCost(Figures figures, double p99, double baselineP99) {
        figures.addFigure("order_p99_cost_percent", 100 * (p99 / baselineP99 - 1), Target.atMost(5));
    }

    /** Under load the warm-up of {@code learner} would last into the measurement. */
    static void waitForWarmUp(TemporaryCluster cluster, NodeId learner) {
        LocalCluster nodes = cluster.getNodes();
        if (!Polling.waitUntil(
                () -> nodes.getClient().queryNode(learner).isServing()
                        && !WarmUpThread.isMatcherWarmingUp(nodes.getConfig(), cluster.readLog(learner)),
                TemporaryCluster.RECOVERY_TIMEOUT)) {
            throw new CommandException(
                    learner + " has not caught up after " + TemporaryCluster.RECOVERY_TIMEOUT.toSeconds() + " s");
        }
    }

    static void addFeedFigures(Figures figures, FeedStatistics statistics) {
        figures.addDiagnostic("messages", (double) statistics.messageCount());
        figures.addDiagnostic("fix_entries", (double) statistics.fixEntryCount());
        figures.addFigure("disconnects", statistics.disconnectCount(), Target.atMost(0));
        figures.addFigure("entry_to_subscriber_p50_ms", statistics.latencyP50Ns() / 1e6);
        figures.addFigure("entry_to_subscriber_p99_ms", statistics.latencyP99Ns() / 1e6, Target.atMost(2));
    }

    private static void measureFaults(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.replaceCluster(2, TemporaryCluster::enableCancelOnDisconnect);
        LoadOptions.Builder plan = addSubscribers(bench, bench.planLoadForFaults(6))
                .setMisbehavior(BULK_CANCELS)
                .setCheck(new CheckOptions(
                        CheckOptions.DEFAULT.responseTimeout(),
                        /* allowDiskLoss= */ false,
                        /* allowOperatorActions= */ true));
        bench.runLoad(figures, plan, steps -> {
            SubscriberFleet subscribers = steps.getLoad().getRun().getSubscribers();
            LocalCluster nodes = cluster.getNodes();
            subscribers.pollMaxSilenceNs();
            LatencyWindow snapshotWindow = steps.timeWindow(() -> fetchSnapshot(nodes));
            long snapshotSilenceNs = subscribers.pollMaxSilenceNs();

            NodeId leader = nodes.getClient().findLeader();
            subscribers.pollMaxSilenceNs();
            LatencyWindow killWindow =
                    steps.timeWindow(() -> steps.runStep("leader_kill", () -> nodes.killNode(leader)));
            long leaderSilenceNs = subscribers.pollMaxSilenceNs();
            steps.runStep("learner_kill", () -> nodes.killNode(NodeId.ofLearner(0)));
            long learnerSilenceNs = subscribers.pollMaxSilenceNs();
            LatencyWindow restartWindow =
                    steps.timeWindow(() -> steps.runStep("restart", Duration.ZERO, () -> startNodes(cluster)));

            NodeId gateway = cluster.listGateways().getLast();
            restartLearnerDuring(steps, cluster, "cancel_on_disconnect", NodeId.ofLearner(1), () -> {
                if (cluster.listGateways().size() > 1) {
                    steps.killGateway(gateway);
                }
            });
            String firm = nodes.getClusterFile().readBrokers().getFirst().firm();
            restartLearnerDuring(
                    steps,
                    cluster,
                    "mass_cancel",
                    NodeId.ofLearner(0),
                    () -> nodes.getClient().commitCommand(Requests.encodeCancelFirmOrders(firm), "the mass cancel"));
            restartLearnerDuring(
                    steps,
                    cluster,
                    "close",
                    NodeId.ofLearner(1),
                    () -> nodes.getClient().commitCommand(Requests.encodeCloseDay(), "the close of the day"));
            steps.addAnalysis((recording, _) -> {
                double worstWaitMs =
                        killWindow.summarizeLatency(recording.sessions()).maxUs() / 1e3;
                figures.addFigure(
                        "snapshot_s", (snapshotWindow.endNs() - snapshotWindow.startNs()) / 1e9, Target.atMost(3));
                figures.addFigure("snapshot_silence_ms", snapshotSilenceNs / 1e6);
                figures.addFigure(
                        "snapshot_order_wait_ms",
                        snapshotWindow.summarizeLatency(recording.sessions()).maxUs() / 1e3);
                figures.addFigure("leader_kill_order_wait_ms", worstWaitMs);
                figures.addFigure(
                        "leader_kill_silence_ms", leaderSilenceNs / 1e6, Target.atMost(Math.floor(worstWaitMs + 5)));
                figures.addFigure("learner_kill_silence_ms", learnerSilenceNs / 1e6, Target.atMost(200));
                figures.addFigure("restart_s", (restartWindow.endNs() - restartWindow.startNs()) / 1e9);
                figures.addDiagnostic("snapshots", subscribers.getStatistics().snapshotCount());
            });
        });
    }

    /** Kills {@code learner} while the orders of {@code bulkCancel} are being removed, and waits until it serves again. */
    private static void restartLearnerDuring(
            Steps steps, TemporaryCluster cluster, String kind, NodeId learner, Runnable bulkCancel) {
        steps.runStep(kind, () -> {
            bulkCancel.run();
            cluster.getNodes().killNode(learner);
            startNodes(cluster);
        });
    }

    /** The next fault must not take the last learner that has the subscribers' position. */
    private static void startNodes(TemporaryCluster cluster) {
        cluster.startAll();
        OperatorClient client = cluster.getNodes().getClient();
        if (!Polling.waitUntil(
                () -> cluster.listLearners().stream().map(client::queryNode).allMatch(NodeStatus::isServing),
                TemporaryCluster.RECOVERY_TIMEOUT)) {
            throw new CommandException(
                    "a learner has not caught up after " + TemporaryCluster.RECOVERY_TIMEOUT.toSeconds() + " s");
        }
    }

    private static LoadOptions.Builder addSubscribers(Bench bench, LoadOptions.Builder plan) {
        return plan.setFeeds(planSubscribers(bench.getCluster().getNodes()));
    }

    static FeedOptions planSubscribers(LocalCluster nodes) {
        return new FeedOptions(
                nodes.getClusterFile().readFeeds(),
                BINARY_SUBSCRIBER_COUNT,
                FIX_SUBSCRIBER_COUNT,
                FIX_DEPTH,
                FIX_SYMBOL_COUNT);
    }

    static void fetchSnapshot(LocalCluster nodes) {
        TlsSettings tls = nodes.getConfig().fixTls();
        try (EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING)) {
            FeedClient client = new FeedClient(
                    loop,
                    tls == null ? null : tls.createContext(),
                    nodes.getClusterFile().readFeeds(),
                    new FeedClient.Listener() {
                        @Override
                        public void onFollowing(FeedEntry feed) {
                            loop.stop();
                        }
                    });
            long deadlineNs = loop.getClock().getNanoTime() + SNAPSHOT_TIMEOUT.toNanos();
            loop.run(nowNs -> {
                if (nowNs >= deadlineNs) {
                    throw new CommandException("no snapshot after " + SNAPSHOT_TIMEOUT.toSeconds() + " s");
                }
                return client.doWork(nowNs);
            });
        }
    }
}
