package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.Simulator;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Shrinks the matchers' disk budgets for a part of some seeds' load, beside their faults, so that firms are restricted and suspended. */
final class StorageSchedule {
    static final long FIRST_SEED = 5_000_000_000L;

    private static final String SHORTAGE_COUNT_NAME = "storage shortages";

    /** So little makes the budget 0, but still holds the copies of held cancels. */
    private static final long MIN_USABLE_BYTES = 1_000_000;

    private final Simulation simulation;
    private final Simulator simulator;
    private final RandomGenerator random;

    StorageSchedule(Simulation simulation) {
        this.simulation = simulation;
        simulator = simulation.simulator;
        random = new SplittableRandom(Long.reverse(simulation.seed));
    }

    /** Called at the start of the load. */
    void scheduleShortage() {
        if (simulation.seed < FIRST_SEED || random.nextInt(4) > 0) {
            return;
        }
        long loadNs = simulation.load.duration().toNanos();
        long endNs = simulator.getNowNs() + random.nextLong(loadNs / 2, loadNs);
        long usageBytes = simulation.cluster.matchers.getFirst().getGauge("budget_used_bytes", "disk");
        long budgetBytes = (long) (usageBytes / random.nextDouble(0.8, 1));
        simulator.schedule(random.nextLong(loadNs / 4), () -> limitBudgets(budgetBytes, endNs));
        simulation.report.addCount(SHORTAGE_COUNT_NAME, 1);
    }

    /** The brokers' checker takes a suspension from the matchers' log, so its cause is checked here. */
    static void checkSuspensions(RunReport report) {
        if (!report.suspensions.isEmpty()
                && report.getCount(SHORTAGE_COUNT_NAME) + report.getCount(FaultType.MATCHER_FULL_DISK.getCountName())
                        == 0) {
            report.addFailure("a firm was suspended without a storage shortage or a full disk");
        }
    }

    private void limitBudgets(long budgetBytes, long endNs) {
        boolean hasEnded = simulator.getNowNs() >= endNs;
        for (MatcherMember matcher : simulation.cluster.matchers) {
            SimulatedDisk disk = matcher.node.getDisk();
            // The matchers have one host name, so each takes its share of the free space.
            long usableBytes = (budgetBytes - disk.getUsedBytes()) * simulation.cluster.matchers.size();
            disk.setMaxUsableBytes(hasEnded ? Long.MAX_VALUE : Math.max(MIN_USABLE_BYTES, usableBytes));
        }
        if (!hasEnded) {
            simulator.schedule(100 * MILLISECOND_NS, () -> limitBudgets(budgetBytes, endNs));
        }
    }
}
