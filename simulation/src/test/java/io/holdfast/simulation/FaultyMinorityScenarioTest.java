package io.holdfast.simulation;

import static io.holdfast.platform.simulation.DiskOperation.READ;
import static io.holdfast.platform.simulation.DiskOperation.SYNC;
import static io.holdfast.platform.simulation.DiskOperation.WRITE;
import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.options.AuditSettings;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Faults accumulate on a minority of the matchers, and last until the brokers have finished. The first leader is matcher-0.
 * No broker may get a late response. journal/decisions/simulation.md names the seeds from which the scenarios come.
 */
class FaultyMinorityScenarioTest {
    /** A follower that gets no entries for this long needs a snapshot, whose download outlasts the response deadline. */
    private static final long FAULT_INTERVAL_NS = 4 * SECOND_NS;

    private static final long SNAPSHOT_BYTES_PER_SECOND = 1 << 20;

    private Simulation simulation;
    private SimulatedNetwork network;

    @Test
    void liftsTheRateLimitOfADownloadThatTheCommitsWaitFor() {
        createSimulation(3, 10);

        runFaults(() -> getNode(2).pause(), () -> {
            simulation.simulator.runFor(FAULT_INTERVAL_NS);
            getNode(2).resume();
            simulation.cluster.findLeader().orElseThrow().node.kill();
            simulation.cluster.waitUntil(
                    "a new leader commits",
                    () -> simulation.cluster.findLeader().isPresent(),
                    300 * MILLISECOND_NS);
        });
    }

    @Test
    void replacesASourceThatPausesEarlyInADownloadThatTheCommitsWaitFor() {
        createSimulation(3, 10);

        runFaults(() -> getNode(2).pause(), () -> {
            simulation.simulator.runFor(FAULT_INTERVAL_NS);
            // Without a link to the leader at first, matcher-2 knows of matcher-1's snapshot when it needs one.
            partitionMatcher(2, 0);
            getNode(2).resume();
            simulation.simulator.runFor(300 * MILLISECOND_NS);
            network.healAll();
            simulation.cluster.waitUntil(
                    "the download begins",
                    () -> !getNode(2).getDisk().listFiles("incoming").isEmpty());
            getNode(1).pause();
        });
    }

    @Test
    void replacesLeaderWithHungStateFilesAndThenItsSuccessorWhoseReadsHang() {
        createSimulation(5, 25);
        List<MatcherMember> followers = simulation.cluster.matchers.subList(1, 5);

        runFaults(() -> hangDisk(0, "raft/", READ), () -> {
            hangDisk(0, "state/", READ, WRITE, SYNC);
            Supplier<Optional<MatcherMember>> findCandidate = () -> followers.stream()
                    .filter(matcher -> matcher.getLog().getRole() == Role.CANDIDATE)
                    .findFirst();
            simulation.simulator.runUntil(() -> findCandidate.get().isPresent(), FAULT_INTERVAL_NS);
            hangDisk(findCandidate.get().orElseThrow().id.index(), "", READ);
        });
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

    @Test
    void returnsToTheLeaderFromACandidateThatCanNeitherSendToMatchersNorFsyncItsVote() {
        createSimulation(3, 10);

        runFaults(() -> {
            MatcherMember candidate = simulation.cluster.matchers.get(1);
            network.blockDirection(getNode(1), getNode(0));
            network.blockDirection(getNode(1), getNode(2));
            getNode(0)
                    .execute(() ->
                            simulation.cluster.matchers.getFirst().getLog().transferLeadership(1));
            hangDisk(1, "", WRITE, SYNC);
            simulation.cluster.waitUntil("matcher-1 campaigns", () -> candidate.hasState(NodeState.CANDIDATE));
        });

        // The count covers both gateways, during the 200 ms until the disk counts as stalled.
        assertThat(simulation.report.sumCounts("log FailoverLog")).isBetween(2L, 20L);
    }

    @Test
    void resendsPromptlyAlthoughOneFollowerAnswersSlowly() {
        createSimulation(3, 50);

        runFaults(() -> simulation.cluster.gateways.forEach(gateway -> network.setLinkConditions(
                getNode(1), gateway.node, LinkConditions.IDEAL.withDelayNs(150 * MILLISECOND_NS))));

        assertThat(simulation.simulator.getNowNs())
                .isLessThan(simulation.load.duration().toNanos() + 10 * SECOND_NS);
    }

    @Test
    void replacesLeaderWhoseStallsExhaustTheWindow() {
        createSimulation(3, 10, 3000);

        runFaults(this::starveLeaderOfCpu);
    }

    @Test
    void replacesLeaderWhoseStallsExhaustTheWindowUnderALongFailureTimeout() {
        createSimulation(3, 200, 3000);

        KnownIssue.expectFailure("[pending notices]", () -> runFaults(this::starveLeaderOfCpu));
    }

    @Test
    void replacesTheSlowSourceOfADownload() {
        runDownloadOverSlowLinks(7 * SECOND_NS, 200_000, 1);
    }

    @Test
    void finishesADownloadAlthoughEverySourceIsSlow() {
        runDownloadOverSlowLinks(60 * SECOND_NS, 2_000_000, 0, 1);
    }

    @Test
    void replacesASourceThatSlowsDownLateInADownload() {
        createSimulation(3, 10, 1000);
        MatcherMember matcher = simulation.cluster.matchers.get(2);
        AtomicBoolean isServingInTime = new AtomicBoolean();

        runFaults(() -> {
            matcher.node.kill();
            simulation.simulator.runFor(3 * FAULT_INTERVAL_NS + 3 * SECOND_NS);
            matcher.startIfStopped();
            simulation.simulator.runFor(2 * SECOND_NS);
            network.setLinkConditions(getNode(1), matcher.node, LinkConditions.IDEAL.withBitsPerSecond(200_000));
            simulation.simulator.runFor(8 * SECOND_NS);
            isServingInTime.set(matcher.isServing());
        });

        assertThat(isServingInTime).as("serves in time").isTrue();
    }

    private void createSimulation(int matcherCount, int failureTimeoutMs) {
        createSimulation(matcherCount, failureTimeoutMs, 500);
    }

    private void createSimulation(int matcherCount, int failureTimeoutMs, int requestsPerSecond) {
        MatcherSettings defaults = MatcherSettings.DEFAULT;
        MatcherSettings settings = new MatcherSettings(
                defaults.sequenceLease(),
                defaults.gatewayLostTimeout(),
                Duration.ofMillis(failureTimeoutMs),
                defaults.snapshotThresholdBytes(),
                null);
        ClusterPlan production =
                Scenarios.createPlan(ClusterPlan.createConfig(matcherCount, 2, settings, GatewaySettings.DEFAULT)
                        .withDefinitions(
                                IntStream.range(0, 4)
                                        .mapToObj(ClusterPlan::createSession)
                                        .toList(),
                                ClusterPlan.createInstruments(20)));
        ClusterPlan plan = new ClusterPlan(
                production.config(), production.machines(), createMatcherOptions(), production.maxInFlightCount());
        LoadOptions load = LoadOptions.builder(plan.createVenue())
                .setSeed(1)
                .setRate(requestsPerSecond)
                .setWarmUp(Duration.ZERO)
                .setDuration(Duration.ofSeconds(20))
                .setTraffic(new TrafficShape(1, 0, 0))
                .setAudit(AuditSettings.COMPLETE)
                .build();
        simulation = new Simulation(1, plan, load, false);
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
                small.deliveryLimits(),
                small.threading());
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
        assertThat(simulation.report.getCount("brokers PENDING_NOTICES"))
                .as("pending notices")
                .isZero();
        assertThat(simulation.report.getCount("brokers BUSINESS_REJECTS")).isZero();
    }

    private void transferLeadershipToFirstMatcher() {
        SimulatedCluster cluster = simulation.cluster;
        MatcherMember leader = cluster.findLeader().orElseThrow();
        leader.node.execute(() -> leader.getLog().transferLeadership(0));
        cluster.waitUntil(
                "matcher-0 leads", () -> cluster.findLeader().equals(Optional.of(cluster.matchers.getFirst())));
    }

    /** A time slice has room for about one commit, so each gateway gets one window in 102 ms. */
    private void starveLeaderOfCpu() {
        network.setAllLinkConditions(LinkConditions.IDEAL.withDelayNs(MILLISECOND_NS / 2));
        getNode(0).getCpu().setContention(2 * MILLISECOND_NS, 100 * MILLISECOND_NS);
    }

    /** Caps the links from {@code sourceIndexes} to matcher-2 when it has begun to download a snapshot from matcher-1. */
    private void runDownloadOverSlowLinks(long timeoutNs, long bitsPerSecond, int... sourceIndexes) {
        createSimulation(3, 10);
        MatcherMember matcher = simulation.cluster.matchers.get(2);

        runFaults(() -> {
            matcher.node.kill();
            simulation.simulator.runFor(2 * FAULT_INTERVAL_NS);
            matcher.startIfStopped();
            simulation.cluster.waitUntil(
                    "the download begins",
                    () -> !matcher.node.getDisk().listFiles("incoming").isEmpty());
            for (int sourceIndex : sourceIndexes) {
                network.setLinkConditions(
                        getNode(sourceIndex), matcher.node, LinkConditions.IDEAL.withBitsPerSecond(bitsPerSecond));
            }
            simulation.cluster.waitUntil(matcher.id + " serves", matcher::isServing, timeoutNs);
        });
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
