package io.holdfast.simulation;

import static io.holdfast.platform.simulation.LinkConditions.IDEAL;
import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedCpu;
import io.holdfast.platform.simulation.SimulatedNetwork;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Delays, throttles and drops a matcher's packets, and takes its CPU. */
final class Slowdowns {
    private static final long STEP_NS = 200 * MILLISECOND_NS;
    private static final int MAX_STEP_COUNT = 7;

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final FaultTimeline timeline;
    private final RandomGenerator random;

    /** The packets that a fault affects. */
    private record Route(String description, Consumer<LinkConditions> conditionsSetter) {}

    Slowdowns(Simulation simulation, FaultTimeline timeline, RandomGenerator random) {
        this.simulation = simulation;
        this.timeline = timeline;
        this.random = random;
        network = simulation.simulator.getNetwork();
    }

    /** The delay is sudden, or doubles in steps. */
    void delayPackets(MatcherMember matcher, long durationNs) {
        long delayNs = random.nextLong(random.nextBoolean() ? 30 * MILLISECOND_NS : 400 * MILLISECOND_NS);
        int stepCount = random.nextBoolean() ? 1 : MAX_STEP_COUNT;
        List<LinkConditions> steps = IntStream.rangeClosed(1, stepCount)
                .mapToObj(
                        step -> IDEAL.withDelayNs(delayNs >> (stepCount - step)).withSlowStart())
                .toList();
        applyConditions(matcher, steps, durationNs);
    }

    void capBandwidth(MatcherMember matcher, long durationNs) {
        long bitsPerSecond = Draws.drawValue(random, List.of(100_000L, 300_000L, 1_000_000L, 10_000_000L));
        applyConditions(matcher, List.of(IDEAL.withBitsPerSecond(bitsPerSecond)), durationNs);
    }

    void dropPackets(MatcherMember matcher, long durationNs) {
        double probability = Draws.drawValue(random, List.of(0.01, 0.01, 0.05, 0.2));
        applyConditions(matcher, List.of(IDEAL.withLossProbability(probability)), durationNs);
    }

    void contendForCpu(MatcherMember matcher, long durationNs) {
        long timeSliceNs = random.nextLong(MILLISECOND_NS / 2, 4 * MILLISECOND_NS);
        long waitNs =
                random.nextLong(1, random.nextBoolean() ? simulation.plan.getFailureTimeoutNs() : 300 * MILLISECOND_NS);
        simulation.report.printTrace(
                () -> "%s alternately waits for %d ns and runs for %d ns".formatted(matcher.id, waitNs, timeSliceNs));
        matcher.faults.recordSlowdown(durationNs);
        SimulatedCpu cpu = matcher.node.getCpu();
        cpu.setContention(timeSliceNs, waitNs);
        timeline.scheduleRepair(durationNs, cpu::clearContention);
    }

    private void applyConditions(MatcherMember matcher, List<LinkConditions> steps, long durationNs) {
        Route route = drawRoute(matcher);
        matcher.faults.recordSlowdown(durationNs);
        for (int index = 0; index < steps.size() && index * STEP_NS < durationNs; index++) {
            LinkConditions conditions = steps.get(index);
            simulation.simulator.schedule(index * STEP_NS, () -> {
                if (!timeline.hasEnded()) {
                    simulation.report.printTrace(() -> route.description() + ": " + conditions);
                    route.conditionsSetter().accept(conditions);
                }
            });
        }
        timeline.scheduleRepair(durationNs, () -> route.conditionsSetter().accept(IDEAL));
    }

    private Route drawRoute(MatcherMember matcher) {
        ClusterMember other = Draws.drawValue(random, simulation.cluster.members);
        Consumer<LinkConditions> egress = conditions -> network.setEgressConditions(matcher.node, conditions);
        Consumer<LinkConditions> ingress = conditions -> network.setIngressConditions(matcher.node, conditions);
        return Draws.drawValue(
                random,
                List.of(
                        new Route("from " + matcher.id, egress),
                        new Route("to " + matcher.id, ingress),
                        new Route("from and to " + matcher.id, egress.andThen(ingress)),
                        new Route("between " + matcher.id + " and " + other.id, conditions -> {
                            network.setLinkConditions(matcher.node, other.node, conditions);
                            network.setLinkConditions(other.node, matcher.node, conditions);
                        })));
    }
}
