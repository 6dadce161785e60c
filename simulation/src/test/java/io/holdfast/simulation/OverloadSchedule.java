package io.holdfast.simulation;

import io.holdfast.loadgen.options.RequestMix;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Gives some seeds a higher rate, and slows all their engines below it for most of the load, beside their faults. */
final class OverloadSchedule {
    static final long FIRST_SEED = 35_000_000_000L;
    static final String SHED_COUNT_NAME = "metric gateway_shed_requests";

    /** More cancels would by themselves exceed the share of a firm, whose responses may then be late. */
    static final RequestMix MIX = new RequestMix(0.1, 0.15);

    private static final long SEED_COUNT = 1_000_000_000L;
    private static final List<Integer> RATES = List.of(600, 1000, 2000);

    private OverloadSchedule() {}

    static boolean isUsedBy(long seed) {
        return seed >= FIRST_SEED && seed < FIRST_SEED + SEED_COUNT;
    }

    static int selectRate(long seed) {
        return RATES.get(Math.floorMod(seed, RATES.size()));
    }

    /** Called at the start of the load. */
    static void scheduleOverload(Simulation simulation) {
        if (!isUsedBy(simulation.seed)) {
            return;
        }
        RandomGenerator random = new SplittableRandom(Long.rotateLeft(simulation.seed, 35));
        long loadNs = simulation.load.duration().toNanos();
        double requestNs = random.nextDouble(1.2, 2) * 1e9 / simulation.load.rate();
        List<MatcherMember> matchers = simulation.cluster.matchers;
        simulation.simulator.schedule(
                random.nextLong(loadNs / 4), () -> matchers.forEach(matcher -> matcher.setApplyCost(requestNs)));
        simulation.simulator.schedule(
                random.nextLong(loadNs * 3 / 4, loadNs), () -> matchers.forEach(matcher -> matcher.setApplyCost(0)));
    }
}
