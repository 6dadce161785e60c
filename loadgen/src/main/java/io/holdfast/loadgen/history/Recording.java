package io.holdfast.loadgen.history;

import java.util.Comparator;
import java.util.List;

/**
 * All that one load generator process recorded.
 *
 * @param venueSessionCount how many sessions the venue has; both sides of a trade are expected only if all are recorded
 * @param formatVersion that of the file; an earlier one lacks some fields, and its venue had that cluster version's rules
 */
public record Recording(
        int venueSessionCount,
        RunTimes times,
        GeneratorStatistics generator,
        List<Fault> faults,
        List<SessionHistory> sessions,
        int formatVersion) {
    public static final int FORMAT_VERSION = 4;

    public Recording(
            int venueSessionCount,
            RunTimes times,
            GeneratorStatistics generator,
            List<Fault> faults,
            List<SessionHistory> sessions) {
        this(venueSessionCount, times, generator, faults, sessions, FORMAT_VERSION);
    }

    /** Returns the sessions, the one with the most events first. */
    public List<SessionHistory> listSessionsByActivity() {
        return sessions.stream()
                .sorted(Comparator.comparingInt(SessionHistory::getEventCount).reversed())
                .toList();
    }
}
