package io.holdfast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.learner.LearnerLog;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.matcher.DataDirectories;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.FormatIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Promotes a learner that has been through a seed's faults, with the steps of {@code holdfast promote-standby}. */
class StandbySimulationTest {
    private static final int SEED_COUNT = 8;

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
            for (ClusterMember member : cluster.members) {
                member.node.powerOff();
                member.node.getDisk().wipe();
            }
            simulation.simulator.runFor(Durations.SECOND_NS);
            long expectedOrderCount = learner.getGauge("resting_orders");
            Snapshot snapshot = leaseSnapshot(simulation, learner);
            DataDirectories.restoreDirectory(
                    restored.getConfig(),
                    restored.id,
                    restored.node.getDisk(),
                    FormatIds.generateId(new SplittableRandom(seed)),
                    snapshot,
                    () -> copyFiles(snapshot, learner.node.getDisk(), restored.node.getDisk()));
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

    private static Snapshot leaseSnapshot(Simulation simulation, LearnerMember learner) {
        List<Snapshot> snapshots = new ArrayList<>();
        simulation.cluster.waitUntil("the learner's snapshot", () -> {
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
