package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.simulation.FaultHistory.StoredData;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/** The matchers and gateways of one run. */
final class SimulatedCluster {
    private static final long RECOVERY_TIMEOUT_NS = 20 * SECOND_NS;
    private static final long OPERATOR_DELAY_NS = 5 * SECOND_NS;
    private static final long POLL_INTERVAL_NS = 5 * MILLISECOND_NS;

    final List<MatcherMember> matchers = new ArrayList<>();
    final List<GatewayMember> gateways = new ArrayList<>();
    final List<ClusterMember> members = new ArrayList<>();

    final Long2LongHashMap entryHashes = new Long2LongHashMap(0);
    private final Simulator simulator;
    private final RunReport report;
    private boolean isForcedRecoveryAllowed;
    private Consumer<GatewayMember> onGatewayStopped = _ -> {};
    private int expectedVersion = ClusterVersion.LATEST;

    SimulatedCluster(ClusterPlan plan, Simulator simulator, RunReport report) {
        this.simulator = simulator;
        this.report = report;
        for (int index = 0; index < plan.config().matchers().size(); index++) {
            matchers.add(new MatcherMember(index, plan, simulator, report, entryHashes));
        }
        for (int index = 0; index < plan.config().gateways().size(); index++) {
            gateways.add(new GatewayMember(index, plan, simulator, report));
        }
        members.addAll(matchers);
        members.addAll(gateways);
    }

    Optional<MatcherMember> findLeader() {
        return matchers.stream()
                .filter(matcher -> matcher.hasState(NodeState.LEADER))
                .max(Comparator.comparingLong(matcher -> matcher.getLog().getTerm()));
    }

    /** Returns the largest minority of the matchers, which has the leader more often than not. */
    List<MatcherMember> drawMinority(RandomGenerator random) {
        return Stream.concat(
                        findLeader().filter(_ -> random.nextBoolean()).stream(),
                        Draws.drawSubset(random, matchers, matchers.size()).stream())
                .distinct()
                .limit(matchers.size() / 2)
                .toList();
    }

    /** Ends every fault that can be ended, and starts every node. */
    void repairAll() {
        simulator.getNetwork().healAll();
        for (ClusterMember member : members) {
            simulator.getNetwork().setEgressConditions(member.node, LinkConditions.IDEAL);
            simulator.getNetwork().setIngressConditions(member.node, LinkConditions.IDEAL);
            members.forEach(other -> simulator.getNetwork().resetLinkConditions(member.node, other.node));
            member.node.getCpu().clearContention();
            member.node.resume();
            member.node.getDisk().setExtraLatencyNs(0);
            member.node.getDisk().setMaxJitterNs(0);
            member.node.getDisk().setFull(false);
            member.node.getDisk().getFaults().releaseOperations();
            member.node.getDisk().getFaults().clearFailures();
            member.setClockOffset(0);
            member.startIfStopped();
        }
    }

    /** Declares that a majority may have lost log entries, all of which one other matcher still holds. */
    void allowForcedRecovery(Consumer<GatewayMember> onGatewayStopped) {
        this.onGatewayStopped = onGatewayStopped;
        isForcedRecoveryAllowed = true;
    }

    /** Takes the last gateway out of service and out of the cluster.toml of every other node, before any has started. */
    void omitLastGateway() {
        gateways.getLast().isInService = false;
        members.subList(0, members.size() - 1).forEach(member -> member.setListedGatewayCount(gateways.size() - 1));
    }

    /** Gives the ID of {@code old}, which may keep running, to a new machine with an empty disk. */
    MatcherMember replaceMatcher(MatcherMember old) {
        MatcherMember replacement = new MatcherMember(old.id.index(), old.plan, simulator, report, entryHashes);
        replacement.node.getDisk().wipe();
        replacement.faults.recordDiskLoss();
        matchers.set(old.id.index(), replacement);
        members.set(old.id.index(), replacement);
        return replacement;
    }

    /** Declares that committed entries are lost, so that others may take their indexes. */
    void forgetAppliedEntries() {
        entryHashes.clear();
    }

    void expectVersion(int version) {
        expectedVersion = version;
    }

    boolean isServedBy(List<MatcherMember> servingMatchers) {
        return findLeader().isPresent()
                && servingMatchers.stream().allMatch(MatcherMember::isServing)
                && gateways.stream().allMatch(gateway -> !gateway.isInService || gateway.hasState(NodeState.READY));
    }

    void waitUntilLive() {
        long forceTimeNs = simulator.getNowNs() + OPERATOR_DELAY_NS;
        waitUntil("the operator acts", () -> isServedBy(matchers) || simulator.getNowNs() >= forceTimeNs);
        if (!confirmDisksIfAdvised() && isForcedRecoveryAllowed) {
            forceRecoveryIfAdvised();
        }
        waitUntil(
                "the cluster is live",
                () -> isServedBy(matchers),
                RECOVERY_TIMEOUT_NS - (isForcedRecoveryAllowed ? 0 : OPERATOR_DELAY_NS));
        if (report.getCount("forced recoveries") > 0) {
            waitUntil("trading has resumed", () -> {
                findLeader().ifPresent(leader -> SimulatedOperator.resumeTrading(simulator, leader));
                simulator.runFor(SECOND_NS);
                return isServedBy(matchers)
                        && matchers.stream().allMatch(matcher -> matcher.getGauge("trading_suspended") == 0);
            });
        }
    }

    /** Runs the simulation until {@code condition} holds, and throws AssertionError if it takes too long. */
    void waitUntil(String description, BooleanSupplier condition) {
        waitUntil(description, condition, RECOVERY_TIMEOUT_NS);
    }

    void waitUntil(String description, BooleanSupplier condition, long timeoutNs) {
        long deadlineNs = simulator.getNowNs() + timeoutNs;
        while (!condition.getAsBoolean()) {
            if (simulator.getNowNs() >= deadlineNs) {
                throw new AssertionError("timeout until " + description + ": " + members);
            }
            simulator.runFor(POLL_INTERVAL_NS);
        }
    }

    /**
     * Makes every replica apply a checksum round that covers all reports so far. A replica that differs logs an error,
     * which fails the run.
     */
    void compareReplicas() {
        waitUntil(
                "all damage that was found is repaired",
                () -> matchers.stream().allMatch(matcher -> matcher.getGauge("storage_unrepaired") == 0));
        waitUntil(
                "cluster version " + expectedVersion + " is active",
                () -> matchers.stream().allMatch(matcher -> matcher.getGauge("cluster_version") == expectedVersion));
        long index = matchers.stream()
                .mapToLong(matcher -> matcher.getLog().getAppliedIndex())
                .max()
                .orElseThrow();
        // A leader publishes its checksum within a second of any change.
        long deadlineNs = simulator.getNowNs() + SECOND_NS + 100 * MILLISECOND_NS;
        waitUntil(
                "the checksums are compared",
                () -> simulator.getNowNs() >= deadlineNs
                        || matchers.stream()
                                .allMatch(matcher -> matcher.getStateMachine().getCheckpointIndex() > index));
        waitUntil(
                "the replicas hold the same orders",
                () -> matchers.stream()
                                .map(matcher ->
                                        List.of(matcher.getGauge("resting_orders"), matcher.getGauge("cl_ord_ids")))
                                .distinct()
                                .count()
                        == 1);
    }

    void finishRun() {
        members.forEach(ClusterMember::checkStopReason);
        members.forEach(ClusterMember::reportCounters);
        if (report.getCount("metric malformed_commands") > 0) {
            report.addFailure("the engine skipped a malformed command");
        }
    }

    /** Only beside a replacement, whose earlier disk is absent, may a cluster that is all present need this command. */
    private boolean confirmDisksIfAdvised() {
        boolean isAdvised = matchers.stream()
                .anyMatch(matcher ->
                        matcher.toString().contains("on the original disk, or run `holdfast confirm-disks`"));
        if (isAdvised) {
            if (mayLackRecoveryEvidence()) {
                report.addKnownLimit("a restarted bare majority needs confirm-disks");
            } else {
                report.addFailure(
                        "confirm-disks is advised without a lost disk, a second restart and a gateway's stop: "
                                + matchers);
            }
            report.printTrace(() -> "the operator confirms the disks: " + matchers);
            report.addCount("disk confirmations", 1);
            matchers.forEach(
                    matcher -> matcher.node.execute(() -> matcher.getLog().confirmDisk()));
        }
        return isAdvised;
    }

    /** One matcher lost data, another may be on an old disk, and a gateway may have forgotten the commits that it saw. */
    private boolean mayLackRecoveryEvidence() {
        return matchers.stream()
                        .anyMatch(matcher -> !matcher.faults
                                .listLossTimesNs(StoredData.RECORDS)
                                .isEmpty())
                && matchers.stream()
                                .filter(matcher ->
                                        !matcher.faults.listStopTimesNs().isEmpty())
                                .count()
                        > 1
                && gateways.stream()
                        .anyMatch(gateway -> !gateway.isInService
                                || !gateway.faults.listStopTimesNs().isEmpty());
    }

    /** The operator stops the gateways for it, as docs/operations.md says. Their journals then count as lost. */
    private void forceRecoveryIfAdvised() {
        if (matchers.stream().anyMatch(matcher -> matcher.toString().contains("force-recovery"))) {
            report.printTrace(() -> "the operator forces the recovery: " + matchers);
            report.addCount("forced recoveries", 1);
            for (GatewayMember gateway : gateways) {
                if (gateway.node.isRunning()) {
                    onGatewayStopped.accept(gateway);
                    gateway.node.kill();
                }
                gateway.faults.recordDataLoss(List.of(StoredData.RECORDS));
            }
            matchers.forEach(
                    matcher -> matcher.node.execute(() -> matcher.getLog().forceRecovery(0)));
            gateways.forEach(ClusterMember::startIfStopped);
        }
    }
}
