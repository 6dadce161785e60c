package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.learner.LearnerLog;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.matcher.DataDirectories;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.FormatIds;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.Simulator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Promotes a learner that has been through a seed's faults, with the steps of {@code holdfast promote-standby}. */
class StandbySimulationTest {
    private static final int SEED_COUNT = 8;
    private static final long ONE_WAY_DELAY_NS = 10 * Durations.MILLISECOND_NS;
    private static final long MAX_LOSS_NS = Durations.SECOND_NS;
    private static final String TERMS = "|55=SYM0|38=10|40=2|44=5|54=";

    static LongStream listSeeds() {
        return LongStream.iterate(SimulatedLearners.FIRST_SEED, seed -> seed + 1)
                .filter(SimulatedLearners::isUsedBy)
                .limit(Integer.getInteger("holdfast.seedCount", SEED_COUNT));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchersRecoverTheVenueFromTheLearnersSnapshot(long seed) {
        Simulation simulation = Simulation.runSeed(seed, /* printsTrace= */ false);
        SimulatedCluster cluster = simulation.cluster;
        LearnerMember learner = simulation.learners.orElseThrow().members.getFirst();
        MatcherMember restored = cluster.matchers.getFirst();

        LogCapture.runWithReport(simulation.report, () -> {
            long commitIndex = restored.getLog().getAppliedIndex();
            cluster.waitUntil(
                    "the learner has entry " + commitIndex,
                    () -> learner.getLog().getAppliedIndex() >= commitIndex);
            loseVenue(cluster);
            simulation.simulator.runFor(Durations.SECOND_NS);
            long expectedOrderCount = learner.getGauge("resting_orders");
            restoreFromLearner(cluster, learner, seed);
            simulation.learners.orElseThrow().members.forEach(member -> member.node.kill());
            cluster.forgetAppliedEntries();

            cluster.matchers.forEach(ClusterMember::startIfStopped);
            cluster.waitUntil("the state is loaded", () -> restored.getLog().getAppliedIndex() >= commitIndex);
            simulation.simulator.runFor(Durations.SECOND_NS);
            assertThat(cluster.findLeader()).isEmpty();
            assertThat(restored.getGauge("resting_orders")).isEqualTo(expectedOrderCount);
            cluster.matchers.forEach(
                    matcher -> SimulatedOperator.forceRecovery(simulation.simulator, matcher, /* operatorTimeNs= */ 0));

            cluster.waitUntil(
                    "every matcher has recorded the loss",
                    () -> cluster.matchers.stream().allMatch(matcher -> matcher.getGauge("trading_suspended") == 1));
            cluster.compareReplicas();
        });

        assertThat(simulation.report.getFailures()).isEmpty();
    }

    /** The venue is lost in the middle of a random flow, with a learner that is 10 ms away each way and may have restarted. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void promotionLosesOnlyTheLastOrdersAndRepeatsNoId(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        ClusterPlan plan = SimulatedLearners.addLearners(Scenarios.createPlan(ClusterPlan.createConfig(
                        random.nextBoolean() ? 3 : 5, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1))));
        Simulator simulator = new Simulator(seed, plan.machines());
        RunReport report = new RunReport(simulator, /* printsTrace= */ false);
        SimulatedCluster cluster = new SimulatedCluster(plan, simulator, report);
        LearnerMember learner = new LearnerMember(0, plan, simulator, report, cluster.entryHashes);
        LinkConditions distance = new LinkConditions(ONE_WAY_DELAY_NS, LinkConditions.UNLIMITED_BANDWIDTH, 0, false);
        simulator.getNetwork().setIngressConditions(learner.node, distance);
        simulator.getNetwork().setEgressConditions(learner.node, distance);
        ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));
        cluster.repairAll();
        learner.startIfStopped();
        logOnWithReset(cluster, broker);

        List<Long> sendTimesNs = new ArrayList<>();
        long faultsEndNs = simulator.getNowNs() + random.nextLong(2 * Durations.SECOND_NS);
        for (long lossNs = faultsEndNs + 2 * Durations.SECOND_NS; simulator.getNowNs() < lossNs; ) {
            if (simulator.getNowNs() < faultsEndNs && random.nextInt(50) == 0) {
                ClusterMember member = random.nextBoolean() ? learner : Draws.drawValue(random, cluster.matchers);
                member.node.powerOff();
                member.startIfStopped();
            }
            broker.sendMessage("D", "11=O" + sendTimesNs.size() + TERMS + (1 + random.nextInt(2)));
            sendTimesNs.add(simulator.getNowNs());
            simulator.runFor(random.nextLong(10 * Durations.MILLISECOND_NS));
        }
        long lossNs = simulator.getNowNs();
        List<String> oldReports = broker.listMessages("35=8");
        broker.disconnect();
        cluster.matchers.forEach(matcher -> simulator.getNetwork().partition(matcher.node, learner.node));
        loseVenue(cluster);
        simulator.runFor(Durations.SECOND_NS);
        restoreFromLearner(cluster, learner, seed);
        learner.node.kill();
        cluster.forgetAppliedEntries();
        cluster.matchers.forEach(ClusterMember::startIfStopped);
        simulator.runFor(Durations.SECOND_NS);
        cluster.matchers.forEach(
                matcher -> SimulatedOperator.forceRecovery(simulator, matcher, /* operatorTimeNs= */ 0));
        cluster.waitUntil("a leader", () -> cluster.findLeader().isPresent());
        cluster.gateways.forEach(ClusterMember::startIfStopped);
        logOnWithReset(cluster, broker);

        IntStream.range(0, sendTimesNs.size())
                .forEach(index -> broker.sendMessage("H", "11=O" + index + "|55=SYM0|54=1"));
        cluster.waitUntil("every status", () -> broker.listMessages("150=I").size() == sendTimesNs.size());
        List<String> statuses = broker.listMessages("150=I");
        int keptCount = (int) statuses.stream()
                .takeWhile(status -> !status.contains("|103=5|"))
                .count();
        assertThat(statuses.subList(keptCount, statuses.size())).allMatch(status -> status.contains("|103=5|"));
        assertThat(sendTimesNs.get(keptCount - 1)).isGreaterThan(lossNs - MAX_LOSS_NS);

        SimulatedOperator.resumeTrading(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(Durations.SECOND_NS);
        broker.takeMessages();
        broker.sendMessage("D", "11=BUY" + TERMS + 1);
        broker.sendMessage("D", "11=SELL" + TERMS + 2);
        cluster.waitUntil("both orders", () -> broker.listMessages("150=0").size() == 2);
        assertThat(listValues(broker.listMessages("150=0"), 37))
                .doesNotContainAnyElementsOf(listValues(oldReports, 37));
        for (int tag : List.of(17, 527)) {
            assertThat(listValues(broker.listMessages("35=8"), tag))
                    .isNotEmpty()
                    .doesNotContainAnyElementsOf(listValues(oldReports, tag));
        }
        assertThat(report.getFailures()).isEmpty();
    }

    private static void logOnWithReset(SimulatedCluster cluster, ScriptedBroker broker) {
        cluster.waitUntilLive();
        broker.logOn(/* isReset= */ true);
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
    }

    private static List<String> listValues(List<String> messages, int tag) {
        return messages.stream()
                .flatMap(message -> Arrays.stream(message.split("\\|")))
                .filter(field -> field.startsWith(tag + "="))
                .toList();
    }

    private static void loseVenue(SimulatedCluster cluster) {
        for (ClusterMember member : cluster.members) {
            member.node.powerOff();
            member.node.getDisk().wipe();
        }
    }

    private static void restoreFromLearner(SimulatedCluster cluster, LearnerMember learner, long seed) {
        MatcherMember restored = cluster.matchers.getFirst();
        Snapshot snapshot = leaseSnapshot(cluster, learner);
        DataDirectories.restoreDirectory(
                restored.getConfig(),
                restored.id,
                restored.node.getDisk(),
                FormatIds.generateId(new SplittableRandom(seed)),
                snapshot,
                () -> copyFiles(snapshot, learner.node.getDisk(), restored.node.getDisk()));
    }

    private static Snapshot leaseSnapshot(SimulatedCluster cluster, LearnerMember learner) {
        List<Snapshot> snapshots = new ArrayList<>();
        cluster.waitUntil("the learner's snapshot", () -> {
            LearnerLog log = learner.getLog();
            learner.node.execute(() -> log.leaseSnapshot(log.getAppliedIndex()).ifPresent(snapshots::add));
            return !snapshots.isEmpty();
        });
        return snapshots.getLast();
    }

    private static void copyFiles(Snapshot snapshot, Disk source, Disk target) {
        for (FileExtent extent : snapshot.extents()) {
            ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(extent.length()));
            try (DiskFile original = source.openFile(extent.path());
                    DiskFile copy = target.openFile(extent.path())) {
                original.read(bytes, 0);
                copy.write(bytes.flip(), 0);
                copy.sync();
            }
        }
        target.syncDirectory(StateMachine.STATE_DIRECTORY);
    }
}
