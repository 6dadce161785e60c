package io.holdfast.simulation;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.FeedEntry;
import io.holdfast.config.LearnerConfig;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.feed.FeedRecording;
import io.holdfast.loadgen.feed.FeedStatistics;
import io.holdfast.loadgen.feed.SubscriberFleet;
import io.holdfast.loadgen.options.FeedOptions;
import io.holdfast.marketdata.client.FeedClient;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.NodeState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The learners of one run, their subscribers and their faults. Those faults are not declared, so the checker excuses nothing that
 * brokers see of them.
 */
final class SimulatedLearners {
    static final long FIRST_SEED = 7_000_000_000L;

    private static final int LEARNER_COUNT = 2;
    private static final int FIRST_PORT = 400;
    private static final long MAX_LINK_DELAY_NS = 100 * Durations.MILLISECOND_NS;
    private static final long MAX_FAULT_GAP_NS = 1500 * Durations.MILLISECOND_NS;
    private static final long MAX_FAULT_DURATION_NS = 2 * Durations.SECOND_NS;

    private enum Fault {
        PAUSE,
        PARTITION,
        SLOW_LINK,
        KILL,
        POWER_LOSS,
        EMPTY_DISK,
        OLD_DISK,
        DAMAGED_FILE
    }

    final List<LearnerMember> members;

    private final Simulation simulation;
    private final Simulator simulator;
    private final RandomGenerator random;
    private final SubscriberFleet subscribers;
    private final Map<LearnerMember, SimulatedDisk.Image> oldDisks = new HashMap<>();
    private boolean injectsFaults;
    private long lastFaultNs;

    SimulatedLearners(Simulation simulation, Supplier<Phase> phaseSource) {
        this.simulation = simulation;
        simulator = simulation.simulator;
        random = new SplittableRandom(~simulation.seed).split();
        members = simulation.plan.config().learners().stream()
                .map(learner -> new LearnerMember(
                        learner.id(), simulation.plan, simulator, simulation.report, simulation.cluster.entryHashes))
                .toList();
        List<FeedEntry> feeds = members.stream().map(LearnerMember::getFeed).toList();
        subscribers = new SubscriberFleet(
                new FeedOptions(feeds, feeds.size(), feeds.size(), random.nextInt(3), Integer.MAX_VALUE),
                simulation.load.venue(),
                null,
                phaseSource);
    }

    static boolean isUsedBy(long seed) {
        return seed >= FIRST_SEED && new SplittableRandom(~seed).nextBoolean();
    }

    static ClusterPlan addLearners(ClusterPlan plan) {
        String host = ClusterConfig.LOOPBACK_HOST;
        List<LearnerConfig> learners = IntStream.range(0, LEARNER_COUNT)
                .mapToObj(id -> new LearnerConfig(
                        id, host, host, FIRST_PORT + 3 * id, FIRST_PORT + 3 * id + 1, FIRST_PORT + 3 * id + 2, 0))
                .toList();
        ClusterConfig config = plan.config();
        return new ClusterPlan(
                config.withNodes(config.matchers(), config.gateways(), learners),
                plan.machines(),
                plan.matcherOptions(),
                plan.maxInFlightCount());
    }

    /** Under a cluster version without market data, the subscribers keep trying. */
    void startNodes() {
        members.forEach(ClusterMember::startIfStopped);
        IntStream.range(0, subscribers.getGroupCount())
                .forEach(index -> simulator
                        .addNode("subscribers-" + index, environment -> subscribers.createGroup(index, environment))
                        .start());
        simulator.runUntil(subscribers::isSubscribed, 100 * Durations.MILLISECOND_NS);
    }

    void startFaults() {
        injectsFaults = true;
        members.forEach(this::scheduleFault);
    }

    void repairAll() {
        injectsFaults = false;
        members.forEach(this::repairLearner);
    }

    void waitUntilSubscribed() {
        try {
            simulation.cluster.waitUntil(
                    "the learners are current",
                    () -> members.stream().allMatch(learner -> learner.hasState(NodeState.LEARNER)));
        } catch (AssertionError e) {
            throw new AssertionError(e.getMessage() + ", " + members, e);
        }
        // Until its timeout, a subscriber of a learner that has lost power still counts as subscribed.
        simulation.cluster.waitUntil(
                "the subscribers are served",
                () -> simulator.getNowNs() > lastFaultNs + FeedClient.SILENCE_TIMEOUT_NS && subscribers.isSubscribed());
    }

    FeedRecording finishRecording() {
        simulation.cluster.waitUntil("the subscribers have all market data", subscribers::isSettled);
        members.forEach(ClusterMember::checkStopReason);
        members.forEach(ClusterMember::reportCounters);
        return subscribers.getRecording();
    }

    FeedStatistics getStatistics() {
        return subscribers.getStatistics();
    }

    private void scheduleFault(LearnerMember learner) {
        simulator.schedule(random.nextLong(MAX_FAULT_GAP_NS), () -> {
            if (injectsFaults) {
                injectFault(learner);
                simulator.schedule(random.nextLong(1 + random.nextLong(MAX_FAULT_DURATION_NS)), () -> {
                    repairLearner(learner);
                    scheduleFault(learner);
                });
            }
        });
    }

    private void injectFault(LearnerMember learner) {
        SimulatedNode node = learner.node;
        SimulatedDisk disk = node.getDisk();
        Fault fault = Draws.drawValue(random, List.of(Fault.values()));
        simulation.report.printTrace(() -> fault + " of " + learner.id);
        simulation.report.addCount("learner faults", 1);
        lastFaultNs = simulator.getNowNs();
        switch (fault) {
            case PAUSE -> node.pause();
            case PARTITION ->
                simulation.cluster.matchers.stream()
                        .filter(_ -> random.nextInt(4) > 0)
                        .forEach(matcher -> simulator.getNetwork().partition(node, matcher.node));
            case SLOW_LINK ->
                simulator
                        .getNetwork()
                        .setIngressConditions(
                                node,
                                new LinkConditions(
                                        random.nextLong(MAX_LINK_DELAY_NS),
                                        LinkConditions.UNLIMITED_BANDWIDTH,
                                        0,
                                        false));
            case KILL -> node.kill();
            case POWER_LOSS -> {
                node.powerOff();
                oldDisks.put(learner, disk.captureImage());
            }
            case EMPTY_DISK -> {
                node.powerOff();
                disk.wipe();
            }
            case OLD_DISK -> {
                node.powerOff();
                disk.restoreImage(oldDisks.computeIfAbsent(learner, _ -> disk.captureImage()));
            }
            case DAMAGED_FILE -> {
                node.powerOff();
                FileDamage.drawPath(disk, path -> !path.startsWith(DataDirectory.IDENTITY_FILE), random)
                        .ifPresent(path -> FileDamage.FLIPPED_BIT.applyTo(
                                disk, path, FileDamage.drawPosition(disk, path, random), random));
            }
        }
    }

    private void repairLearner(LearnerMember learner) {
        simulator.getNetwork().setIngressConditions(learner.node, LinkConditions.IDEAL);
        simulation.cluster.matchers.forEach(matcher -> simulator.getNetwork().heal(learner.node, matcher.node));
        learner.node.resume();
        learner.startIfStopped();
    }
}
