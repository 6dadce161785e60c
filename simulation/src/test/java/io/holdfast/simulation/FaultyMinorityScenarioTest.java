package io.holdfast.simulation;

import static io.holdfast.platform.simulation.DiskOperation.READ;
import static io.holdfast.platform.simulation.DiskOperation.SYNC;
import static io.holdfast.platform.simulation.DiskOperation.WRITE;
import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.MatcherSettings;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults accumulate on a minority that includes the first leader, matcher-0, and last until the brokers have finished. No
 * broker may get a late response. journal/simulation.md names the seed from which each scenario comes.
 */
class FaultyMinorityScenarioTest {
    /** A follower that gets no entries for this long needs a snapshot, whose download outlasts the response deadline. */
    private static final long FAULT_INTERVAL_NS = 4 * SECOND_NS;

    private static final long SNAPSHOT_BYTES_PER_SECOND = 1 << 20;

    private Simulation simulation;
    private SimulatedNetwork network;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void replacesLeaderWithHungStateFilesAlthoughReadsOfOneFollowerHang(int follower) {
        createSimulation(5, 25);

        runFaults(
                () -> hangDisk(0, "raft/", READ),
                () -> hangDisk(follower, "", READ),
                () -> hangDisk(0, "state/", READ, WRITE, SYNC));
    }

    @Test
    void replacesLeaderThatIsCutOffFromTwoFollowersBeforeItsOtherLinksCorruptFrames() {
        createSimulation(5, 50);

        runFaults(
                () -> partitionMatcher(0, 3, 4),
                () -> getNode(1).getDisk().setExtraLatencyNs(400 * MILLISECOND_NS),
                () -> simulation.cluster.members.forEach(member -> network.corruptNextWrite(getNode(0), member.node)),
                () -> restartHealthyMatcher(4));
    }

    @Test
    void replacesLeaderThatCannotSendToOneFollowerBeforeItsFsyncHangs() {
        createSimulation(5, 25);

        runFaults(
                () -> network.blockDirection(getNode(0), getNode(4)),
                () -> partitionMatcher(2, 0, 1, 3, 4),
                () -> hangDisk(0, "", SYNC));
    }

    @Test
    void replacesLeaderThatIsCutOffFromOneFollowerBeforeItsLogHangs() {
        createSimulation(3, 50);

        runFaults(
                () -> restartHealthyMatcher(1),
                () -> partitionMatcher(0, 1),
                () -> hangDisk(0, "raft/", READ, WRITE, SYNC));
    }

    @Test
    void replacesLeaderThatIsCutOffFromOneFollowerBeforeItReceivesNothing() {
        createSimulation(3, 50);

        runFaults(
                () -> restartHealthyMatcher(1),
                () -> partitionMatcher(0, 1),
                () -> simulation.cluster.members.forEach(member -> network.blockDirection(member.node, getNode(0))));
    }

    @Test
    void replacesLeaderThatCannotSendToOneFollowerBeforeItsWritesFail() {
        createSimulation(3, 50);

        runFaults(
                () -> network.blockDirection(getNode(0), getNode(2)),
                () -> getNode(0).getDisk().setExtraLatencyNs(MILLISECOND_NS),
                () -> {
                    simulation.cluster.matchers.getFirst().allowStop(StopCause.IO_ERROR);
                    getNode(0).getDisk().getFaults().failOperations(DiskFaults.PERSISTENT, "", WRITE);
                });
    }

    @Test
    void replacesLeaderThatCannotHearOneFollowerBeforeItsFsyncHangs() {
        createSimulation(5, 50);

        runFaults(
                () -> simulation.cluster.members.forEach(member -> network.blockDirection(member.node, getNode(4))),
                () -> network.blockDirection(getNode(3), getNode(0)),
                () -> getNode(4).powerOff(),
                () -> hangDisk(0, "", SYNC));
    }

    @Test
    void recoversRestartedMatcherThatIsCutOffFromTheLeader() {
        createSimulation(3, 10);

        runFaults(() -> partitionMatcher(0, 2), this::transferLeadershipToFirstMatcher, () -> restartHealthyMatcher(2));
    }

    @Test
    void recoversRestartedMatcherWhileTheLeaderCommitsWithAReplacementThatNeverRecovers() {
        createSimulation(3, 50);

        runFaults(
                () -> getNode(0).kill(),
                () -> {
                    getNode(0).getDisk().removeFiles("raft/0");
                    getNode(0).start();
                    hangDisk(0, "state/", READ);
                },
                () -> restartHealthyMatcher(
                        simulation.cluster.findLeader().orElseThrow().id.index()));
    }

    private void createSimulation(int matcherCount, int failureTimeoutMs) {
        MatcherSettings defaults = MatcherSettings.DEFAULT;
        Simulation template = Scenarios.createSimulation(
                1,
                new Scenarios.Scale(matcherCount, 2, 4, 500, Duration.ofSeconds(20)),
                new MatcherSettings(
                        defaults.sequenceLease(),
                        defaults.gatewayLostTimeout(),
                        Duration.ofMillis(failureTimeoutMs),
                        defaults.snapshotThresholdBytes(),
                        null),
                ClusterPlan::createSession,
                0);
        ClusterPlan plan = new ClusterPlan(
                template.plan.config(),
                template.plan.machines(),
                createMatcherOptions(),
                template.plan.maxInFlightCount());
        simulation = new Simulation(1, plan, template.load, false);
        network = simulation.simulator.getNetwork();
    }

    private static MatcherOptions createMatcherOptions() {
        MatcherOptions small = MatcherOptions.createForSimulation();
        RaftConfig.Sizes sizes = small.logSizes();
        return new MatcherOptions(
                small.engineConfig(),
                new RaftConfig.Sizes(
                        sizes.maxEntryLength(),
                        sizes.cacheBytes(),
                        sizes.segmentBytes(),
                        sizes.snapshotThresholdBytes(),
                        SNAPSHOT_BYTES_PER_SECOND),
                small.linkOptions(),
                small.deliveryLimits());
    }

    private void runFaults(Runnable... faults) {
        simulation.runWithFaults(() -> {
            transferLeadershipToFirstMatcher();
            for (Runnable fault : faults) {
                fault.run();
                simulation.simulator.runFor(FAULT_INTERVAL_NS);
            }
            simulation.waitUntilPhase(Phase.DONE);
        });

        assertThat(simulation.report.getFailures()).isEmpty();
        assertThat(simulation.report.getCount("brokers PENDING_NOTICES")).isZero();
        assertThat(simulation.report.getCount("brokers BUSINESS_REJECTS")).isZero();
    }

    private void transferLeadershipToFirstMatcher() {
        SimulatedCluster cluster = simulation.cluster;
        MatcherMember leader = cluster.findLeader().orElseThrow();
        leader.node.execute(() -> leader.getLog().transferLeadership(0));
        cluster.waitUntil(
                "matcher-0 leads", () -> cluster.findLeader().equals(Optional.of(cluster.matchers.getFirst())));
    }

    private void restartHealthyMatcher(int matcherIndex) {
        MatcherMember matcher = simulation.cluster.matchers.get(matcherIndex);
        matcher.node.kill();
        matcher.startIfStopped();
        simulation.cluster.waitUntil(matcher.id + " serves", matcher::isServing, 10 * SECOND_NS);
    }

    private void partitionMatcher(int matcherIndex, int... otherIndexes) {
        for (int otherIndex : otherIndexes) {
            network.partition(getNode(matcherIndex), getNode(otherIndex));
        }
    }

    private void hangDisk(int matcherIndex, String pathPrefix, DiskOperation... operations) {
        getNode(matcherIndex).getDisk().getFaults().hangOperations(pathPrefix, operations);
    }

    private SimulatedNode getNode(int matcherIndex) {
        return simulation.cluster.matchers.get(matcherIndex).node;
    }
}
