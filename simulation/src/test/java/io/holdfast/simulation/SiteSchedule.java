package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.file.SitePlan;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.NodeState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Loses one of three sites, or cuts it off. The site either returns, or is retired; then survivors restart, and the site returns before or after its
 * replacement. The brokers of the other sites must get no late response until a survivor restarts.
 */
final class SiteSchedule {
    static final long FIRST_SEED = 8_000_000_000L;

    /** The brokers must not finish their audit before the last fault. */
    static final Duration MIN_LOAD_DURATION = Duration.ofSeconds(16);

    private static final long SEED_COUNT = 100_000_000;
    private static final long UNTIL_RETURN_NS = 1000 * SECOND_NS;

    /** An isolation follows its timeout, or a link's timeout and the confirmation, within this time. */
    private static final long ISOLATION_DELAY_NS = 3 * SECOND_NS;

    private enum Loss {
        POWER_LOSS,
        KILL,
        PAUSE,
        PARTITION
    }

    private final Simulation simulation;
    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final SimulatedSites sites;
    private final FaultTimeline timeline;
    private final NetworkFaults network;
    private final SimulatedFencing fencing;
    private final List<ClusterMember> lostMembers = new ArrayList<>();
    private final List<ClusterMember> survivors = new ArrayList<>();

    SiteSchedule(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
        simulator = simulation.simulator;
        cluster = simulation.cluster;
        sites = new SimulatedSites(simulator, cluster, simulation.plan.config().createSites());
        timeline = new FaultTimeline(simulation, simulator.getNowNs() + UNTIL_RETURN_NS);
        network = new NetworkFaults(simulation, timeline, random);
        fencing = new SimulatedFencing(simulator, cluster, member -> !lostMembers.contains(member));
    }

    /** The other seeds with sites have the usual faults. */
    static boolean isUsedBy(long seed) {
        return hasSites(seed) && seed % 4 != 0;
    }

    static boolean hasSites(long seed) {
        return seed >= FIRST_SEED && seed < FIRST_SEED + SEED_COUNT;
    }

    /** Gives {@code plan} five matchers, and two or four gateways. The next gateway, a session's backup, is at the other site. */
    static ClusterPlan addSites(ClusterPlan plan, RandomGenerator random) {
        ClusterConfig venue = plan.config();
        GatewaySettings settings = random.nextBoolean()
                ? venue.gatewaySettings()
                : venue.gatewaySettings().withIsolationTimeout(Duration.ofSeconds(2));
        ClusterConfig config = ClusterPlan.createConfig(
                        5, Draws.drawValue(random, List.of(2, 4)), venue.matcherSettings(), settings)
                .withDefinitions(venue.sessions(), venue.instruments())
                .withControls(venue.controls())
                .withLinkCompression(venue.compressesLinks());
        return new ClusterPlan(
                SimulatedSites.addSites(config, SitePlan.THREE_SITES),
                plan.machines(),
                plan.matcherOptions(),
                plan.maxInFlightCount());
    }

    void injectFaults() {
        sites.setRoundTrip(random.nextLong(2 * MILLISECOND_NS, 3 * MILLISECOND_NS));
        runForUpTo(SECOND_NS);
        String site = sites.findLeaderSite()
                .filter(_ -> random.nextBoolean())
                .orElse(Draws.drawValue(random, sites.sites().listNames()));
        lostMembers.addAll(sites.listMembers(site));
        survivors.addAll(sites.listOtherMembers(site));
        Loss loss = Draws.drawValue(
                random, List.of(Loss.POWER_LOSS, Loss.KILL, Loss.PAUSE, Loss.PARTITION, Loss.PARTITION));
        loseSite(loss);
        long durationNs = random.nextLong(9 * SECOND_NS);
        simulator.runFor(durationNs);
        checkIsolation(loss, durationNs);
        if (simulation.load.sessions().useBackup() && random.nextInt(3) > 0) {
            retireSite();
        }
    }

    private void loseSite(Loss loss) {
        recordOperation("site " + loss);
        simulation.declaredFaults.hasGatewayFault = true;
        for (ClusterMember member : lostMembers) {
            switch (loss) {
                case POWER_LOSS, KILL -> {
                    member.faults.recordNodeFault(UNTIL_RETURN_NS);
                    timeline.stopMember(
                            member, loss == Loss.KILL ? SimulatedNode::kill : SimulatedNode::powerOff, UNTIL_RETURN_NS);
                }
                case PAUSE -> timeline.pauseMember(member, UNTIL_RETURN_NS);
                case PARTITION -> network.partitionMember(member, survivors, UNTIL_RETURN_NS);
            }
        }
    }

    private void checkIsolation(Loss loss, long durationNs) {
        long timeoutNs =
                simulation.plan.config().gatewaySettings().isolationTimeout().toNanos();
        for (GatewayMember gateway : cluster.gateways) {
            boolean isIsolated = gateway.getGauge("gateway_isolated") > 0;
            simulation.report.addCount("isolated gateways", isIsolated ? 1 : 0);
            if (survivors.contains(gateway)) {
                if (isIsolated
                        || gateway.getCounter("gateway_pending_notices")
                                        + gateway.getCounter("gateway_unavailable_rejects")
                                > 0) {
                    simulation.report.addFailure("the loss of another site has disturbed " + gateway.id);
                }
            } else if (isIsolated
                    ? durationNs < timeoutNs
                    : loss == Loss.PARTITION && durationNs > timeoutNs + ISOLATION_DELAY_NS) {
                simulation.report.addFailure(
                        gateway.id + " has isolated=" + isIsolated + " after " + durationNs + " ns");
            }
        }
    }

    private void retireSite() {
        recordOperation("retire site");
        waitUntilSurvivorsServe();
        fencing.retireMembers(lostMembers);
        restartSurvivors();
        boolean returnsFirst = random.nextBoolean();
        if (returnsFirst) {
            returnSite();
        }
        for (MatcherMember old :
                cluster.matchers.stream().filter(lostMembers::contains).toList()) {
            recordOperation("replace");
            MatcherMember replacement = fencing.replaceMatcher(old);
            if (!returnsFirst) {
                network.partitionMember(replacement, lostMembers, UNTIL_RETURN_NS);
            }
            fencing.publishAddresses();
            replacement.startIfStopped();
            runForUpTo(SECOND_NS);
        }
        if (!returnsFirst) {
            returnSite();
        }
    }

    /** Any of them may lose power, also all at once. */
    private void restartSurvivors() {
        runForUpTo(SECOND_NS);
        recordOperation("restart survivors");
        for (ClusterMember member : Draws.drawSubset(random, survivors, random.nextInt(1, survivors.size() + 1))) {
            timeline.stopMember(member, SimulatedNode::powerOff, random.nextLong(SECOND_NS));
        }
        simulator.runFor(SECOND_NS);
        waitUntilSurvivorsServe();
    }

    /** Each returning process must stop, and no other. */
    private void returnSite() {
        recordOperation("return of a retired site");
        simulator.getNetwork().healAll();
        for (ClusterMember member : lostMembers) {
            member.node.resume();
            if (!member.node.isRunning()) {
                member.node.start();
            }
        }
        cluster.waitUntil(
                "every retired process has stopped",
                () -> lostMembers.stream().noneMatch(member -> member.node.isRunning()));
        lostMembers.forEach(ClusterMember::checkStopReason);
        // A journal that is never read again counts as lost, with all that it has got since the retirement.
        lostMembers.forEach(member -> member.faults.recordDiskLoss());
    }

    private void waitUntilSurvivorsServe() {
        cluster.waitUntil(
                "the survivors serve",
                () -> survivors.stream()
                        .allMatch(member -> member instanceof MatcherMember matcher
                                ? matcher.isServing()
                                : member.hasState(NodeState.READY)));
    }

    private void recordOperation(String name) {
        simulation.report.addCount("operation " + name, 1);
        simulation.report.printTrace(() -> "OPERATION " + name + ", lost: " + lostMembers);
    }

    private void runForUpTo(long maxDurationNs) {
        simulator.runFor(random.nextLong(maxDurationNs));
    }
}
