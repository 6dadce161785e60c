package io.holdfast.simulation;

import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Cuts off a minority of the matchers and replaces them while they keep running. The old processes then meet the matchers and
 * gateways that missed the command, and one on a stale disk, in random partitions. At the end each old process must have stopped.
 */
final class ReplacementSchedule {
    static final long FIRST_SEED = 5_100_000_000L;
    private static final long SEED_COUNT = 100_000_000;
    private static final long COMMAND_TIMEOUT_NS = 500 * Durations.MILLISECOND_NS;
    private static final long UNTIL_HEALED_NS = 1000 * Durations.SECOND_NS;
    private static final List<FaultType> CONCURRENT_FAULTS = List.of(
            FaultType.MATCHER_KILL,
            FaultType.MATCHER_POWER_LOSS,
            FaultType.MATCHER_PAUSE,
            FaultType.MATCHER_SLOW_DISK,
            FaultType.LEADER_TRANSFER,
            FaultType.LINK_RESET,
            FaultType.SNAPSHOT);

    private final Simulation simulation;
    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final NetworkFaults network;
    private final FaultInjector injector;
    private final SimulatedFencing fencing;
    private final List<MatcherMember> oldMatchers;
    private final List<ClusterMember> cutOffMembers = new ArrayList<>();

    ReplacementSchedule(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
        simulator = simulation.simulator;
        cluster = simulation.cluster;
        FaultTimeline timeline = new FaultTimeline(simulation, simulator.getNowNs() + UNTIL_HEALED_NS);
        network = new NetworkFaults(simulation, timeline, random);
        injector = new FaultInjector(simulation, timeline, List.of(), random);
        fencing = new SimulatedFencing(simulator, cluster, member -> !cutOffMembers.contains(member));
        oldMatchers = fencing.listOldMatchers();
    }

    static boolean isUsedBy(long seed, ClusterPlan plan) {
        return seed >= FIRST_SEED
                && seed < FIRST_SEED + SEED_COUNT
                && plan.config().matchers().size() > 1;
    }

    void injectFaults() {
        runForUpTo(Durations.SECOND_NS);
        List<MatcherMember> lostMatchers = cluster.drawMinority(random);
        MatcherMember staleMatcher = Draws.drawValue(
                random,
                cluster.matchers.stream()
                        .filter(matcher -> !lostMatchers.contains(matcher))
                        .toList());
        SimulatedDisk.Image staleImage = staleMatcher.node.getDisk().captureImage();
        setPartition(Stream.concat(
                        lostMatchers.stream(), cluster.gateways.stream().skip(1).filter(_ -> random.nextBoolean()))
                .toList());
        // A lost matcher that is not replaced misses the command.
        for (MatcherMember lost : lostMatchers.subList(0, random.nextInt(4) == 0 ? 1 : lostMatchers.size())) {
            MatcherMember replacement = replaceMatcher(lost);
            if (random.nextInt(4) == 0) {
                setPartition(Stream.concat(cutOffMembers.stream(), Stream.of(replacement))
                        .toList());
                replaceMatcher(replacement);
            }
        }
        if (random.nextBoolean()) {
            restoreStaleDisk(staleMatcher, staleImage);
        }
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            setPartition(streamProcesses()
                    .filter(member -> random.nextInt(4) < (oldMatchers.contains(member) ? 3 : 1))
                    .toList());
            injector.injectFault(
                    Draws.drawValue(random, CONCURRENT_FAULTS),
                    Draws.drawValue(random, cluster.matchers),
                    random.nextLong(COMMAND_TIMEOUT_NS));
            runForUpTo(3 * Durations.SECOND_NS);
        }
        endFaults();
    }

    private MatcherMember replaceMatcher(MatcherMember old) {
        MatcherMember replacement = fencing.replaceMatcher(old);
        simulation.report.addCount("operation replace", 1);
        simulation.report.printTrace(() -> "OPERATION replace: " + old.id);
        network.partitionMember(replacement, cutOffMembers, UNTIL_HEALED_NS);
        fencing.publishAddresses();
        replacement.startIfStopped();
        runForUpTo(2 * Durations.SECOND_NS);
        return replacement;
    }

    /** The disk and its cluster.toml have forgotten every replacement, and it meets only the lost nodes. */
    private void restoreStaleDisk(MatcherMember matcher, SimulatedDisk.Image image) {
        cluster.waitUntil(
                "the replacements have recovered",
                () -> cluster.matchers.stream().allMatch(other -> cutOffMembers.contains(other) || other.isServing()));
        simulator.runFor(COMMAND_TIMEOUT_NS);
        simulation.report.addCount("stale disks beside a replaced matcher", 1);
        matcher.node.powerOff();
        matcher.node.getDisk().restoreImage(image);
        matcher.faults.recordDiskLoss();
        matcher.setListedMatchers(simulation.plan.config().matchers());
        setPartition(Stream.of(cutOffMembers, List.of(matcher), cluster.gateways)
                .<ClusterMember>flatMap(List::stream)
                .distinct()
                .toList());
        matcher.startIfStopped();
        runForUpTo(3 * Durations.SECOND_NS);
    }

    private void endFaults() {
        setPartition(List.of());
        cluster.repairAll();
        simulator.runFor(COMMAND_TIMEOUT_NS);
        fencing.publishAddresses();
        cluster.waitUntil(
                "every replaced process has stopped",
                () -> oldMatchers.stream().noneMatch(old -> old.node.isRunning()));
        oldMatchers.forEach(ClusterMember::checkStopReason);
    }

    private void setPartition(List<? extends ClusterMember> side) {
        simulator.getNetwork().healAll();
        cutOffMembers.clear();
        cutOffMembers.addAll(side);
        List<ClusterMember> others = listReachable(streamProcesses().toList());
        side.forEach(member -> network.partitionMember(member, others, UNTIL_HEALED_NS));
    }

    private Stream<ClusterMember> streamProcesses() {
        return Stream.concat(cluster.members.stream(), oldMatchers.stream());
    }

    private List<ClusterMember> listReachable(List<? extends ClusterMember> members) {
        return members.stream()
                .filter(member -> !cutOffMembers.contains(member))
                .map(ClusterMember.class::cast)
                .toList();
    }

    private void runForUpTo(long maxDurationNs) {
        simulator.runFor(random.nextLong(maxDurationNs));
    }
}
