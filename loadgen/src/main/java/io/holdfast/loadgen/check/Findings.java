package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Event;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Collects the violations and counts of one task. It keeps a bounded number of examples. */
@SuppressWarnings("EnumOrdinal") // An array of counters, because a map would box on every event.
final class Findings {
    private static final int MAX_EXAMPLES_PER_KIND = 3;

    private final String session;
    private final long[] counts = new long[Counter.values().length];
    private final Map<ViolationKind, Long> violationCounts = new EnumMap<>(ViolationKind.class);
    private final List<Violation> examples = new ArrayList<>();

    Findings(String session) {
        this.session = session;
    }

    long getCount(Counter counter) {
        return counts[counter.ordinal()];
    }

    void incrementCounter(Counter counter) {
        counts[counter.ordinal()]++;
    }

    void addViolation(ViolationKind kind, Event event, Object detail) {
        addViolation(kind, () -> event + ": " + detail);
    }

    void addViolation(ViolationKind kind, Supplier<String> detail) {
        if (violationCounts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
            examples.add(new Violation(kind, session, detail.get()));
        }
    }

    void removeViolations(Set<ViolationKind> kinds) {
        violationCounts.keySet().removeAll(kinds);
        examples.removeIf(example -> kinds.contains(example.kind()));
    }

    void addAll(Findings other) {
        for (int index = 0; index < counts.length; index++) {
            counts[index] += other.counts[index];
        }
        for (Violation example : other.examples) {
            if (examples.stream().filter(kept -> kept.kind() == example.kind()).count() < MAX_EXAMPLES_PER_KIND) {
                examples.add(example);
            }
        }
        other.violationCounts.forEach((kind, count) -> violationCounts.merge(kind, count, Long::sum));
    }

    CheckResult toResult(boolean allSessionsRecorded) {
        Map<Counter, Long> countsByName = new EnumMap<>(Counter.class);
        for (Counter counter : Counter.values()) {
            countsByName.put(counter, counts[counter.ordinal()]);
        }
        return new CheckResult(
                Collections.unmodifiableMap(violationCounts),
                List.copyOf(examples),
                Collections.unmodifiableMap(countsByName),
                allSessionsRecorded);
    }
}
