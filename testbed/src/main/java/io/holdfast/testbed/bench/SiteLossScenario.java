package io.holdfast.testbed.bench;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.Sites;
import io.holdfast.config.file.SitePlan;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.SessionMoves;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.node.fault.MachineFaults;
import io.holdfast.node.fault.NetworkFaults;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.ActiveLoad;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The leader's site falls silent. Its processes are killed a few seconds later, so that all its brokers turn to their backup at once,
 * which is the worst case for the other site.
 */
final class SiteLossScenario {
    private static final String LOST_SITE = "a";
    private static final int BACKUP_ADDRESS_INDEX = 1;
    private static final int MATCHER_COUNT = SitePlan.THREE_SITES.matcherSites().size();
    private static final Duration ROUND_TRIP = Duration.ofNanos(2_500_000);

    /** Outlasts the timeouts of the links and of a lost gateway, as a broker's heartbeat timeout does. */
    private static final Duration SILENCE_TIME = Duration.ofSeconds(4);

    private static final Duration WINDOW_TIME = Duration.ofSeconds(2);
    private static final int MAX_TRANSFER_ATTEMPT_COUNT = 20;
    private static final String MOVE = "move";

    private final Bench bench;
    private final TemporaryCluster cluster;
    private final ClusterConfig config;
    private final Sites sites;
    private final List<NodeId> lostNodes;
    private final List<BrokerEntry> brokers;
    private final List<Trial> trials = new ArrayList<>();

    /** {@code reconnects} lasts from the kill until every session is logged on without a gap, and {@code move} a little longer. */
    private record Trial(LatencyWindow noFault, LatencyWindow loss, LatencyWindow reconnects, LatencyWindow move) {}

    private SiteLossScenario(Bench bench) {
        this.bench = bench;
        cluster = bench.replaceCluster(SitePlan.THREE_SITES);
        config = cluster.getNodes().getConfig();
        sites = config.createSites();
        lostNodes = sites.listNodes(LOST_SITE);
        brokers = cluster.getNodes().getClusterFile().readBrokers();
    }

    static void runSiteLoss(Bench bench, Figures figures) {
        new SiteLossScenario(bench).measureTrials(figures);
    }

    private void measureTrials(Figures figures) {
        bench.requireTwoGateways();
        if (cluster.listMatchers().size() != MATCHER_COUNT) {
            throw new CommandException(
                    "--matchers is " + cluster.listMatchers().size() + "; this scenario needs " + MATCHER_COUNT);
        }
        config.listNodes().forEach(this::delayOtherSites);
        int trialCount = bench.options.faultCount;
        // Each trial also needs time for the site's return.
        Measurement measurement = bench.runLoad(figures, bench.planLoadForFaults(2 * trialCount), steps -> {
            for (int index = 0; index < trialCount; index++) {
                if (index > 0) {
                    steps.runStep("return", () -> restoreSite(steps));
                }
                trials.add(runTrial(steps));
            }
            steps.addAnalysis((recording, _) -> {
                addOtherSessions(recording, figures.createGroup("other_sessions"));
                addMovedSessions(recording, figures.createGroup("moved_sessions"));
            });
        });
        Bench.checkLoadOffered(
                figures, measurement.result(), measurement.result().generator().skippedCount());
        figures.addMaximum("moved_sessions.from_kill_max_s", measurement.getDurationsS(MOVE), null);
        restoreNodes();
    }

    private Trial runTrial(Steps steps) {
        steps.runStep("transfer", this::moveLeadershipToLostSite);
        LatencyWindow noFault = steps.timeWindow(() -> Polling.sleepFor(WINDOW_TIME));
        LatencyWindow loss = steps.timeWindow(() -> {
            Polling.sleepFor(Steps.GAP_TIME);
            // A snapshot or a slow disk may have moved the leadership meanwhile.
            moveLeadershipToLostSite();
            steps.beginStep("loss", Instant.now(), SILENCE_TIME.plus(WINDOW_TIME));
            bench.getFaultFiles().replaceFaults(lostNodes, MachineFaults.NONE.withNetwork(NetworkFaults.ISOLATED));
            steps.endStep(SILENCE_TIME);
        });
        steps.beginStep(MOVE, Instant.now());
        LatencyWindow reconnects = steps.timeWindow(() -> moveSessions(steps.getLoad()));
        long endNs = steps.timeWindow(() -> steps.endStep(WINDOW_TIME)).endNs();
        return new Trial(noFault, loss, reconnects, new LatencyWindow(reconnects.startNs(), endNs));
    }

    /** A transfer is refused while another one runs, or while its target lags. */
    private void moveLeadershipToLostSite() {
        OperatorClient client = cluster.getNodes().getClient();
        for (int attempt = 1; !lostNodes.contains(client.findLeader()); attempt++) {
            try {
                client.transferLeadership(lostNodes.get(attempt % 2));
            } catch (CommandException e) {
                if (attempt == MAX_TRANSFER_ATTEMPT_COUNT) {
                    throw e;
                }
                Polling.sleepFor(Steps.GAP_TIME);
            }
        }
    }

    private void moveSessions(ActiveLoad load) {
        long lossCount = load.getSessionLossCount()
                + brokers.stream().filter(this::isAtLostSite).count();
        lostNodes.forEach(node -> cluster.getProcess(node).destroyForcibly());
        if (!Polling.waitUntil(() -> load.getSessionLossCount() >= lossCount, TemporaryCluster.RECOVERY_TIMEOUT)) {
            throw new CommandException("not every session of site " + LOST_SITE + " was logged on there");
        }
        load.waitUntilSynchronized();
    }

    private void restoreSite(Steps steps) {
        restoreNodes();
        lostNodes.stream().filter(NodeId::isReplica).forEach(cluster::waitUntilCaughtUp);
        DrainScenario.rebalanceSessions(
                new SessionMoves(cluster.getNodes().getClient(), config, SessionMoves.DEFAULT_RECONNECT_TIMEOUT_S),
                brokers,
                steps.getLoad());
    }

    private void restoreNodes() {
        lostNodes.forEach(cluster.getNodes()::killNode);
        lostNodes.forEach(this::delayOtherSites);
        cluster.startAll();
    }

    /** The dialing end of each link adds the whole round trip. */
    private void delayOtherSites(NodeId node) {
        List<Integer> ports = config.listNodes().stream()
                .filter(other -> !sites.areAtSameSite(node, other))
                .map(other -> config.getOperatorAddress(other).getPort())
                .toList();
        bench.getFaultFiles()
                .replaceFaults(
                        List.of(node), MachineFaults.NONE.withNetwork(NetworkFaults.ofSendDelay(ports, ROUND_TRIP)));
    }

    private boolean isAtLostSite(BrokerEntry broker) {
        return lostNodes.contains(
                NodeId.ofGateway(broker.findPrimaryIndex(config.gateways()).orElseThrow()));
    }

    private void addOtherSessions(Recording recording, Figures figures) {
        Set<String> names = brokers.stream()
                .filter(broker -> !isAtLostSite(broker))
                .map(BrokerEntry::senderCompId)
                .collect(Collectors.toSet());
        List<SessionHistory> sessions = recording.sessions().stream()
                .filter(session -> names.contains(session.getProfile().name()))
                .toList();
        addWaits(Trial::noFault, sessions, figures.createGroup("no_fault"), null);
        addWaits(Trial::loss, sessions, figures.createGroup("loss"), Target.atMost(100));
        addWaits(Trial::move, sessions, figures.createGroup(MOVE), null);
    }

    /** The time counts from the first Logon of any session at its backup. */
    private void addMovedSessions(Recording recording, Figures figures) {
        double[] durationsS = trials.stream()
                .map(Trial::reconnects)
                .mapToDouble(window -> (window.endNs()
                                - recording.sessions().stream()
                                        .flatMapToLong(SiteLossScenario::streamBackupConnectTimesNs)
                                        .filter(timeNs -> timeNs >= window.startNs())
                                        .min()
                                        .orElseThrow())
                        / 1e9)
                .toArray();
        for (Trial trial : trials) {
            addLogonTimes(recording, trial.reconnects(), figures);
        }
        figures.addMedian("median_s", Arrays.stream(durationsS), Target.atMost(2));
        figures.addMaximum("max_s", Arrays.stream(durationsS), Target.atMost(2));
    }

    /** Shows how much of the time goes to the Logons, and how much to the resends after them. */
    private static void addLogonTimes(Recording recording, LatencyWindow window, Figures figures) {
        Event event = new Event();
        long[] replyTimesNs = recording.sessions().stream()
                .flatMapToLong(session -> IntStream.range(1, session.getEventCount())
                        .filter(index -> session.getEvent(index, event).getType() == EventType.LOGON)
                        .mapToLong(_ -> event.getTimeNs()))
                .filter(timeNs -> timeNs >= window.startNs() && timeNs <= window.endNs())
                .sorted()
                .toArray();
        for (int percent : new int[] {0, 50, 90, 100}) {
            long timeNs = replyTimesNs[(replyTimesNs.length - 1) * percent / 100];
            figures.addDiagnostic("logon_reply_p" + percent + "_ms", (timeNs - window.startNs()) / 1e6);
        }
    }

    private static LongStream streamBackupConnectTimesNs(SessionHistory session) {
        Event event = new Event();
        return IntStream.range(1, session.getEventCount())
                .filter(index -> session.getEvent(index, event).getType() == EventType.CONNECTED
                        && event.getCode() == BACKUP_ADDRESS_INDEX)
                .mapToLong(_ -> event.getTimeNs());
    }

    private void addWaits(
            Function<Trial, LatencyWindow> selectWindow,
            List<SessionHistory> sessions,
            Figures figures,
            @Nullable Target target) {
        List<LatencyWindow> windows = trials.stream().map(selectWindow).toList();
        double[] worstWaitsMs = windows.stream()
                .mapToDouble(window -> window.summarizeLatency(sessions).maxUs() / 1e3)
                .toArray();
        figures.addMedian("median_ms", Arrays.stream(worstWaitsMs), target);
        figures.addMaximum("max_ms", Arrays.stream(worstWaitsMs), target);
        figures.addFigure(
                "refusals",
                (double) windows.stream()
                        .mapToLong(window -> window.countRefusals(sessions))
                        .sum(),
                Target.atMost(0));
    }
}
