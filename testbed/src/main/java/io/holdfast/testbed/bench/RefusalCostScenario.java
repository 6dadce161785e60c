package io.holdfast.testbed.bench;

import io.holdfast.control.CommandException;
import io.holdfast.testbed.TemporaryCluster;
import io.holdfast.testbed.driver.MatcherLoad;
import io.holdfast.testbed.driver.Refusals;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares what a refusal and a request cost the matchers, with both sent as fast as they take them. */
final class RefusalCostScenario {
    /** An outage at the venue's size has runs of about 10. A run of 1 is what each refusal was before cluster version 5. */
    private static final List<Refusals> REFUSALS = List.of(
            new Refusals(/* runLength= */ 10, /* includesReplaces= */ true),
            new Refusals(/* runLength= */ 40, /* includesReplaces= */ false),
            new Refusals(/* runLength= */ 10, /* includesReplaces= */ false),
            new Refusals(/* runLength= */ 1, /* includesReplaces= */ false));

    private static final int MIN_TARGET_RUN_LENGTH = 10;
    private static final int WARM_UP_DIVISOR = 2;

    private final TemporaryCluster cluster;
    private final MatcherLoad load;
    private final ResourceUsage usage;
    private final long count;

    /** For each request or refusal. The CPU time is that of the matcher which takes the least, because a leader spins. */
    private record Cost(double cpuNs, double elapsedNs, double storeBytes, double logBytes) {}

    private RefusalCostScenario(Bench bench, MatcherLoad load) {
        this.load = load;
        cluster = bench.getCluster();
        usage = new ResourceUsage(cluster);
        count = Math.max(1, bench.options.testbed.getRate() * bench.options.duration.toMillis() / 1000);
    }

    static void runComparison(Bench bench, Figures figures) {
        try (MatcherLoad load = MatcherRateScenario.startLoad(bench.startMatchersAlone(), bench.options)) {
            load.placeRestingOrders(bench.options.testbed.getRestingOrderCount(), TemporaryCluster.RECOVERY_TIMEOUT);
            new RefusalCostScenario(bench, load).compareCosts(figures);
        }
    }

    private void compareCosts(Figures figures) {
        Cost request = measureCost(null, figures.createGroup("request"));
        for (Refusals refusals : REFUSALS) {
            Figures group = figures.createGroup(
                    (refusals.includesReplaces() ? "mix" : "orders") + "_in_runs_of_" + refusals.runLength());
            Cost refusal = measureCost(refusals, group);
            boolean hasTarget = refusals.runLength() >= MIN_TARGET_RUN_LENGTH;
            if (request.cpuNs() > 0) {
                group.addFigure(
                        "cpu_percent", 100 * refusal.cpuNs() / request.cpuNs(), hasTarget ? Target.atMost(10) : null);
            }
            group.addFigure(
                    "store_percent",
                    100 * refusal.storeBytes() / request.storeBytes(),
                    hasTarget ? Target.atMost(20) : null);
        }
    }

    private Cost measureCost(@Nullable Refusals refusals, Figures figures) {
        runBurst(count / WARM_UP_DIVISOR, refusals);
        double startStoreBytes = readStoreBytes();
        long[] logBytesAndElapsedNs = new long[2];
        ResourceUsage.Meter cpu = usage.createCpuMeter(cluster.listMatchers());
        cpu.measureDuring(() -> {
            long startNs = System.nanoTime();
            logBytesAndElapsedNs[0] = runBurst(count, refusals);
            logBytesAndElapsedNs[1] = System.nanoTime() - startNs;
        });
        double storeBytes = readStoreBytes() - startStoreBytes;
        if (storeBytes < count) {
            throw new CommandException("the report store grew by " + storeBytes + " bytes for " + count + " messages");
        }
        Cost cost = new Cost(
                cpu.getMatcherDeltas().min().orElseThrow() / count,
                (double) logBytesAndElapsedNs[1] / count,
                storeBytes / count,
                (double) logBytesAndElapsedNs[0] / count);
        figures.addFigure("cpu_ns", cost.cpuNs());
        figures.addFigure("elapsed_ns", cost.elapsedNs());
        figures.addFigure("store_bytes", cost.storeBytes());
        figures.addFigure("log_bytes", cost.logBytes());
        return cost;
    }

    private long runBurst(long burstCount, @Nullable Refusals refusals) {
        long logBytes = load.runBurst(burstCount, refusals, TemporaryCluster.RECOVERY_TIMEOUT);
        cluster.listMatchers().forEach(cluster::waitUntilCaughtUp);
        return logBytes;
    }

    private double readStoreBytes() {
        return usage.readMetric(cluster.getNodes().getClient().findLeader(), "holdfast_report_store_bytes");
    }
}
