package io.holdfast.simulation;

import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads, and sums their counts. */
final class SeedBatch {
    private final SortedMap<Long, List<String>> failuresBySeed = new ConcurrentSkipListMap<>();
    private final SortedMap<String, Set<Long>> seedsByKnownLimit = new ConcurrentSkipListMap<>();
    private final SortedMap<String, Long> counts = new ConcurrentSkipListMap<>();
    private final boolean printsTrace;

    SeedBatch(boolean printsTrace) {
        this.printsTrace = printsTrace;
    }

    /** Runs {@code firstSeed} through {@code lastSeed}, and prints each failure as it is found. */
    void runSeeds(long firstSeed, long lastSeed, int threadCount) {
        AtomicLong nextSeed = new AtomicLong(firstSeed);
        Runnable task = () -> {
            for (long seed = nextSeed.getAndIncrement(); seed <= lastSeed; seed = nextSeed.getAndIncrement()) {
                runSeed(seed);
            }
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
            CompletableFuture.allOf(Stream.generate(() -> CompletableFuture.runAsync(task, threads))
                            .limit(threadCount)
                            .toArray(CompletableFuture[]::new))
                    .join();
        }
    }

    SortedMap<Long, List<String>> getFailuresBySeed() {
        return failuresBySeed;
    }

    SortedMap<String, Set<Long>> getSeedsByKnownLimit() {
        return seedsByKnownLimit;
    }

    SortedMap<String, Long> getCounts() {
        return counts;
    }

    private void runSeed(long seed) {
        RunReport report = Simulation.runSeed(seed, printsTrace).report;
        report.getCounts().forEach((name, count) -> counts.merge(name, count, Long::sum));
        for (String limit : report.getKnownLimits()) {
            seedsByKnownLimit
                    .computeIfAbsent(limit, _ -> new ConcurrentSkipListSet<>())
                    .add(seed);
        }
        if (!report.getFailures().isEmpty()) {
            failuresBySeed.put(seed, report.getFailures());
            System.out.println(
                    "seed " + seed + " FAILED: " + report.getFailures().getFirst());
        }
    }
}
