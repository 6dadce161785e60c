package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.MatcherSettings;
import io.holdfast.platform.Generations;
import io.holdfast.platform.Membership;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Five matchers recover from old disks, and those that the forced recovery has given up return. */
class ForcedRecoverySimulationTest {
    private static final int MATCHER_COUNT = 5;
    private static final int UNUSED_PORT = 110;
    private static final long RETIREMENT_GENERATION = 3;

    private final ClusterPlan plan = Scenarios.createPlan(
            ClusterPlan.createConfig(MATCHER_COUNT, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
    private Simulator simulator;
    private SimulatedCluster cluster;
    private ScriptedBroker broker;

    static LongStream listSeeds() {
        return LongStream.range(0, Integer.getInteger("holdfast.seedCount", 16));
    }

    /** A seed draws the absent matchers, whether they know a retirement that the old disks lack, and where a first command ends. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void stopsOnlyTheAbsentMatchersAndKeepsLaterOrders(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        startCluster(seed);
        List<MatcherMember> absent = Draws.drawSubset(random, cluster.matchers, 1 + random.nextInt(2));
        List<MatcherMember> survivors = listOtherMatchers(absent);
        Map<MatcherMember, SimulatedDisk.Image> images = survivors.stream()
                .collect(Collectors.toMap(
                        matcher -> matcher, matcher -> matcher.node.getDisk().captureImage()));
        for (int count = random.nextInt(5); count > 0; count--) {
            cluster.findLeader().orElseThrow().node.powerOff();
            simulator.runFor(SECOND_NS);
            cluster.repairAll();
            cluster.waitUntilLive();
        }
        enterOrder("LOST");
        if (random.nextBoolean()) {
            retireMatchers(survivors.subList(0, 1 + random.nextInt(2)), absent);
        }
        long lostTerm = absent.getFirst().getLog().getTerm();
        powerOffCluster();
        cluster.gateways.getFirst().node.getDisk().wipe();
        survivors.forEach(matcher -> matcher.node.getDisk().restoreImage(images.get(matcher)));
        if (random.nextBoolean()) {
            survivors.getLast().node.getDisk().wipe();
        }
        cluster.forgetAppliedEntries();
        absent.forEach(MatcherMember::separateHistory);
        startMatchers(survivors);

        List<Runnable> interruptedSteps = listRecoverySteps(survivors);
        interruptedSteps.subList(0, random.nextInt(interruptedSteps.size() + 1)).forEach(Runnable::run);
        simulator.runFor(2 * SECOND_NS);
        listRecoverySteps(survivors).forEach(Runnable::run);
        cluster.gateways.getFirst().node.start();
        cluster.waitUntil("the recovery", () -> cluster.isServedBy(survivors));
        simulator.runFor(SECOND_NS);
        MatcherMember leader = cluster.findLeader().orElseThrow();
        assertThat(leader.getGauge("trading_suspended")).isOne();
        assertThat(leader.getLog().getTerm()).isGreaterThan(lostTerm);
        SimulatedOperator.resumeTrading(simulator, leader);
        simulator.runFor(SECOND_NS);
        enterOrder("KEPT");
        if (random.nextBoolean()) {
            survivors.forEach(matcher -> matcher.node.kill());
        }
        startMatchers(absent);
        startMatchers(survivors);
        simulator.runFor(8 * SECOND_NS);

        assertThat(survivors).allMatch(MatcherMember::isServing);
        assertThat(absent)
                .allSatisfy(matcher ->
                        assertThat(matcher.node.getStopReason().orElseThrow()).contains("has fenced"));
        assertThat(requestResponse("H", "11=KEPT|55=SYM0|54=1", "150=I")).contains("|39=0|");
    }

    @Test
    void stopsOnlyTheRetiredSiteAfterItHasForcedARecovery() {
        startCluster(1);
        List<MatcherMember> retired = List.copyOf(cluster.matchers.subList(0, 2));
        List<MatcherMember> venue = listOtherMatchers(retired);
        retired.forEach(matcher -> matcher.node.kill());
        retireMatchers(retired, venue);
        MatcherMember added = new MatcherMember(
                MATCHER_COUNT - 1, plan, simulator, new RunReport(simulator, false), cluster.entryHashes);
        added.node.getDisk().wipe();
        List<MatcherConfig> listedMatchers = new ArrayList<>(plan.config().matchers());
        MatcherConfig listed = listedMatchers.removeLast();
        listedMatchers.add(new MatcherConfig(listed.host(), listed.host(), UNUSED_PORT, 0, 0, listed.site()));
        added.setListedMatchers(listedMatchers);
        List<MatcherMember> site = List.of(retired.getFirst(), retired.getLast(), added);
        site.forEach(MatcherMember::separateHistory);
        cluster.members.stream()
                .filter(member -> !site.contains(member))
                .forEach(
                        member -> site.forEach(matcher -> simulator.getNetwork().partition(member.node, matcher.node)));
        startMatchers(site);
        listRecoverySteps(site).forEach(Runnable::run);
        simulator.runFor(SECOND_NS);
        assertThat(site).allMatch(MatcherMember::isServing);

        simulator.getNetwork().healAll();
        simulator.runFor(8 * SECOND_NS);

        assertThat(retired)
                .allSatisfy(matcher ->
                        assertThat(matcher.node.getStopReason().orElseThrow()).contains("has fenced"));
        assertThat(venue).allMatch(MatcherMember::isServing);
        enterOrder("KEPT");
    }

    private void startCluster(long seed) {
        simulator = new Simulator(seed, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        broker = new ScriptedBroker(simulator, plan.createBroker(0));
        cluster.repairAll();
        cluster.waitUntilLive();
        enterOrder("OLD");
        simulator.runFor(SECOND_NS);
    }

    private List<MatcherMember> listOtherMatchers(List<MatcherMember> excluded) {
        return cluster.matchers.stream()
                .filter(matcher -> !excluded.contains(matcher))
                .toList();
    }

    private void powerOffCluster() {
        broker.disconnect();
        cluster.members.forEach(member -> member.node.powerOff());
    }

    private void startMatchers(List<MatcherMember> matchers) {
        matchers.stream().filter(matcher -> !matcher.node.isRunning()).forEach(matcher -> matcher.node.start());
        simulator.runFor(2 * SECOND_NS);
    }

    private void retireMatchers(List<MatcherMember> retired, List<MatcherMember> informed) {
        for (MatcherMember matcher : retired) {
            int index = matcher.id.index();
            informed.forEach(
                    target -> raiseGenerations(target, index, Generations.ofMatcher(index, RETIREMENT_GENERATION)));
        }
    }

    /** Returns the requests of one `holdfast force-recovery`, which reaches {@code matchers}. */
    private List<Runnable> listRecoverySteps(List<MatcherMember> matchers) {
        long timeNs = SimulatedNode.START_EPOCH_NS + simulator.getNowNs();
        long generation = TimeUnit.NANOSECONDS.toMicros(timeNs);
        int reachedSet =
                Membership.toSet(matchers.stream().map(matcher -> matcher.id).toList());
        List<Runnable> steps = new ArrayList<>();
        for (Generations generations : List.of(
                Generations.INITIAL.raiseSurvivedRecovery(generation), Generations.INITIAL.withRecovery(generation))) {
            matchers.forEach(matcher -> steps.add(() -> raiseGenerations(matcher, 0, generations)));
        }
        if (matchers.stream().noneMatch(MatcherMember::isServing)) {
            matchers.forEach(matcher -> steps.add(() -> forceMatcher(matcher, timeNs, reachedSet)));
            return steps;
        }
        // The first request moves the leader to the new term, and the second one records the loss.
        Runnable forceLeader = () -> {
            cluster.waitUntil("a leader", () -> cluster.findLeader().isPresent());
            forceMatcher(cluster.findLeader().orElseThrow(), timeNs, reachedSet);
            simulator.runFor(SECOND_NS);
        };
        steps.addAll(0, List.of(forceLeader, forceLeader));
        return steps;
    }

    private void forceMatcher(MatcherMember matcher, long timeNs, int reachedSet) {
        SimulatedOperator.forceRecovery(simulator, matcher, timeNs, reachedSet, TimeUnit.NANOSECONDS.toMicros(timeNs));
        simulator.runFor(10 * MILLISECOND_NS);
    }

    private void raiseGenerations(MatcherMember target, int matcherIndex, Generations generations) {
        List<MatcherMember> pending = new ArrayList<>(List.of(target));
        SimulatedOperator.raiseGenerations(simulator, target, matcherIndex, generations, pending::clear);
        cluster.waitUntil("the generations are stored", pending::isEmpty);
    }

    private void enterOrder(String clOrdId) {
        assertThat(requestResponse("D", "11=" + clOrdId + "|55=SYM0|38=10|40=2|44=5|54=1|59=1", "11=" + clOrdId))
                .contains("|150=0|");
    }

    private String requestResponse(String msgType, String fields, String responseField) {
        broker.disconnect();
        simulator.runFor(SECOND_NS);
        broker.logOn(true);
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
        broker.sendMessage(msgType, fields);
        cluster.waitUntil(
                responseField, () -> !broker.listMessages(responseField).isEmpty());
        return broker.listMessages(responseField).getFirst();
    }
}
