package io.holdfast.simulation;

import io.holdfast.engine.EngineConfig;
import io.holdfast.engine.store.StoreConfig;
import io.holdfast.matcher.MatcherOptions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Makes each matcher wait for other blocks of the order history, and for other times. Their reports must still be equal. */
final class HistoryReadSchedule {
    static final long FIRST_SEED = 47_000_000_000L;
    static final String COUNT_NAME = "matcher starts with a random memory tail";

    private static final long SEED_COUNT = 1_000_000_000L;
    private static final int KIB = 1024;

    /** With the first, almost every block is read from the disk, and with the last, none. */
    private static final List<Integer> TAIL_SIZES = List.of(4 * KIB, 8 * KIB, 64 * KIB, 16 * KIB * KIB);

    private static final long MAX_JITTER_NS = 3_000_000;

    private HistoryReadSchedule() {}

    static void varyHistoryReads(Simulation simulation) {
        if (simulation.seed < FIRST_SEED || simulation.seed >= FIRST_SEED + SEED_COUNT) {
            return;
        }
        RandomGenerator random = new SplittableRandom(simulation.seed - FIRST_SEED);
        for (MatcherMember matcher : simulation.cluster.matchers) {
            matcher.node.getDisk().setWorkerJitter("history-reader-", random.nextLong(MAX_JITTER_NS));
            matcher.setOptionsModifier(options -> {
                simulation.report.addCount(COUNT_NAME, 1);
                return withTailSize(options, Draws.drawValue(random, TAIL_SIZES));
            });
        }
    }

    private static MatcherOptions withTailSize(MatcherOptions options, int tailSize) {
        EngineConfig engine = options.engineConfig();
        StoreConfig store = engine.store();
        return new MatcherOptions(
                new EngineConfig(
                        engine.allocatorFactory(),
                        new StoreConfig(store.segmentSize(), tailSize, store.maxUnwrittenSize(), store.writeSize()),
                        engine.snapshot(),
                        engine.operationsPerStep(),
                        engine.maxMessagesPerRead(),
                        engine.runsWarmUp(),
                        engine.maxClusterVersion(),
                        engine.pipeline(),
                        engine.history()),
                options.logSizes(),
                options.linkOptions(),
                options.deliveryLimits(),
                options.threading());
    }
}
