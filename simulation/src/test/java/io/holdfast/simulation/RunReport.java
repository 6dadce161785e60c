package io.holdfast.simulation;

import io.holdfast.platform.simulation.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/** The failures and counts of one run, and its trace if one is printed. */
final class RunReport {
    private static final int MAX_FAILURE_COUNT = 8;

    final SuspensionHistory suspensions = new SuspensionHistory();

    private final List<String> failures = new ArrayList<>();
    private final Set<String> knownLimits = new TreeSet<>();
    private final SortedMap<String, Long> counts = new TreeMap<>();
    private final Map<String, Long> firstCountTimesNs = new HashMap<>();
    private final Simulator simulator;
    private final boolean printsTrace;
    private String nodeName = "";

    RunReport(Simulator simulator, boolean printsTrace) {
        this.simulator = simulator;
        this.printsTrace = printsTrace;
    }

    List<String> getFailures() {
        return List.copyOf(failures);
    }

    SortedMap<String, Long> getCounts() {
        return counts;
    }

    long getCount(String name) {
        return counts.getOrDefault(name, 0L);
    }

    long sumCounts(String namePrefix) {
        return counts.subMap(namePrefix, namePrefix + Character.MAX_VALUE).values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    void addFailure(String description) {
        printTrace(() -> "FAILURE " + description);
        if (failures.size() < MAX_FAILURE_COUNT) {
            failures.add(description);
        }
    }

    /** Notes that the run broke a promise in a way that docs/known-issues.md describes. The other checks still apply. */
    void addKnownLimit(String description) {
        printTrace(() -> "KNOWN LIMIT " + description);
        knownLimits.add(description);
    }

    Set<String> getKnownLimits() {
        return knownLimits;
    }

    void addCount(String name, long amount) {
        counts.merge(name, amount, Long::sum);
        firstCountTimesNs.putIfAbsent(name, simulator.getNowNs());
    }

    void onLogStatement(String source, String template, Object[] arguments) {
        addCount("log " + source + ": " + template, 1);
        suspensions.onLogStatement(nodeName, template, arguments, simulator.getNowNs());
    }

    /** Returns the simulator's time of the first {@link #addCount} for {@code name}. */
    Optional<Long> findFirstCountNs(String name) {
        return Optional.ofNullable(firstCountTimesNs.get(name));
    }

    /** Names the node whose code runs from now on. */
    void setNodeName(String name) {
        nodeName = name;
    }

    String getNodeName() {
        return nodeName;
    }

    void printTrace(Supplier<String> line) {
        if (printsTrace) {
            System.out.printf("%11.6f %s%n", simulator.getNowNs() / 1e9, line.get());
        }
    }
}
