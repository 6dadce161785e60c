package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Injects overlapping faults for the duration of the load. Each seed uses a random subset of the fault types, so that
 * some seeds repeat a few types often and others mix many.
 */
final class FaultSchedule {
    /** These are often not allowed when they are drawn, or need a backup gateway to have an effect. */
    private static final List<FaultType> PREFERRED_FAULTS = List.of(
            FaultType.MATCHER_EMPTY_DISK,
            FaultType.MATCHER_OLD_DISK,
            FaultType.MATCHER_CORRUPT_FILE,
            FaultType.MATCHER_LOST_FILE,
            FaultType.ALL_MATCHERS_CORRUPT_RECORDS,
            FaultType.ALL_FOLLOWERS_DAMAGED_FILES,
            FaultType.ALL_FOLLOWERS_DAMAGED_FILES,
            FaultType.ALL_FOLLOWERS_DAMAGED_FILES,
            FaultType.GATEWAY_UNREACHABLE_UNTIL_TAKEOVER,
            FaultType.GATEWAY_UNREACHABLE_UNTIL_TAKEOVER);

    private FaultSchedule() {}

    /** A leader transfer replaces each of {@code excludedTypes}. */
    static void injectFaults(Simulation simulation, RandomGenerator random, List<FaultType> excludedTypes) {
        long loadNs = simulation.load.duration().toNanos();
        FaultTimeline timeline = new FaultTimeline(simulation, simulation.simulator.getNowNs() + loadNs);
        FaultInjector injector =
                new FaultInjector(simulation, timeline, simulation.cluster.drawMinority(random), random);
        List<FaultType> types = new ArrayList<>(FaultType.addSlowdowns(drawFaultTypes(random), simulation.seed));
        types.replaceAll(type -> excludedTypes.contains(type) ? FaultType.LEADER_TRANSFER : type);
        if (simulation.plan.reclaimsReports()) {
            types.addAll(Collections.nCopies(1 + types.size() / 3, FaultType.DAY_CLOSE));
        }
        long maxGapNs = Draws.drawValue(random, List.of(5, 12, 30)) * loadNs / 100;
        while (!timeline.hasEnded()) {
            injector.injectFault(Draws.drawValue(random, types));
            // Some faults hit the recovery from the previous one.
            simulation.simulator.runFor(random.nextLong(random.nextInt(4) == 0 ? 30 * MILLISECOND_NS : maxGapNs));
        }
        if (injector.hasSetClockBack()) {
            // Log time stands still while the other faults leave no majority of clocks that have reached a later one.
            simulation.allowClockError(simulation.declaredFaults.maxClockErrorNs + loadNs);
        }
    }

    private static List<FaultType> drawFaultTypes(RandomGenerator random) {
        List<FaultType> allTypes = new ArrayList<>(FaultType.listBaseTypes());
        allTypes.addAll(PREFERRED_FAULTS);
        List<FaultType> types =
                Draws.drawSubset(random, allTypes, Draws.drawValue(random, List.of(2, 4, 8, allTypes.size())));
        if (types.contains(FaultType.ROLLBACK)) {
            types.add(FaultType.UPGRADE);
        }
        return types;
    }
}
