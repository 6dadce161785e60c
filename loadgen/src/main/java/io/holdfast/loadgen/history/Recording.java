package io.holdfast.loadgen.history;

import java.util.Comparator;
import java.util.List;

/**
 * All that one load generator process recorded.
 *
 * @param venueSessionCount how many sessions the venue has; both sides of a trade are expected only if all are recorded
 * @param isVersion1 the file has format version 1: it lacks some fields, and its venue had cluster version 1's rules
 */
public record Recording(
        int venueSessionCount,
        RunTimes times,
        GeneratorStatistics generator,
        List<Fault> faults,
        List<SessionHistory> sessions,
        boolean isVersion1) {
    public Recording(
            int venueSessionCount,
            RunTimes times,
            GeneratorStatistics generator,
            List<Fault> faults,
            List<SessionHistory> sessions) {
        this(venueSessionCount, times, generator, faults, sessions, /* isVersion1= */ false);
    }

    /** Returns the sessions, the one with the most events first. */
    public List<SessionHistory> listSessionsByActivity() {
        return sessions.stream()
                .sorted(Comparator.comparingInt(SessionHistory::getEventCount).reversed())
                .toList();
    }
}
