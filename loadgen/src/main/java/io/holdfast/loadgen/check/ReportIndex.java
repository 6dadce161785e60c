package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;

/**
 * Hash partitions of some sessions' ExecutionReports, in the record's storage. A check across sessions takes one partition at a
 * time, so its heap does not grow with the run. A <em>location</em> is a session's index and an event index.
 */
final class ReportIndex {
    private static final long EVENTS_PER_PARTITION = 250_000;

    /** So a small record takes the same paths as a large one. */
    private static final int MIN_PARTITION_COUNT = 3;

    private final List<CheckedSession> sessions;

    record Report(CheckedSession session, Event event) {}

    ReportIndex(List<CheckedSession> sessions) {
        this.sessions = sessions;
    }

    int countPartitions() {
        long eventCount = sessions.stream()
                .mapToLong(session -> session.getHistory().getEventCount())
                .sum();
        return Math.max(MIN_PARTITION_COUNT, Math.toIntExact(eventCount / EVENTS_PER_PARTITION));
    }

    /** Returns the locations of the reports that pass {@code filter}, in the order of the sessions. Equal keys share a partition. */
    List<LongList> partitionLocations(
            int partitionCount, BiPredicate<CheckedSession, Event> filter, ToLongFunction<Event> keys) {
        List<LongList> partitions = createPartitions(partitionCount);
        for (int index = 0; index < sessions.size(); index++) {
            CheckedSession session = sessions.get(index);
            long sessionBits = (long) index << Integer.SIZE;
            session.forEachExecutionReport(report -> {
                if (filter.test(session, report)) {
                    selectPartition(partitions, keys.applyAsLong(report)).addValue(sessionBits | report.getIndex());
                }
            });
        }
        return partitions;
    }

    List<LongList> partitionExecIds() {
        List<LongList> partitions = createPartitions(countPartitions());
        sessions.forEach(session -> session.forEachExecutionReport(
                report -> selectPartition(partitions, report.getExecId()).addValue(report.getExecId())));
        return partitions;
    }

    /** Passes each symbol's reports that pass {@code filter}, in the order of their ExecIDs. */
    void forEachSymbol(BiPredicate<CheckedSession, Event> filter, BiConsumer<Integer, List<Report>> consumer) {
        for (LongList locations : partitionLocations(countPartitions(), filter, Event::getSymbol)) {
            Map<Integer, List<Report>> reportsBySymbol = new TreeMap<>();
            locations.streamValues().forEach(location -> {
                Report report = new Report(getSession(location), getEvent(location, new Event()));
                reportsBySymbol
                        .computeIfAbsent(report.event.getSymbol(), _ -> new ArrayList<>())
                        .add(report);
            });
            reportsBySymbol.forEach((symbol, reports) -> {
                reports.sort(Comparator.comparingLong(report -> report.event.getExecId()));
                consumer.accept(symbol, reports);
            });
        }
    }

    CheckedSession getSession(long location) {
        return sessions.get((int) (location >> Integer.SIZE));
    }

    Event getEvent(long location, Event flyweight) {
        return getSession(location).getEvent((int) location, flyweight);
    }

    /** Without a session there is no report, and no partition. */
    private List<LongList> createPartitions(int count) {
        return sessions.isEmpty()
                ? List.of()
                : Stream.generate(sessions.getFirst().getHistory()::createList)
                        .limit(count)
                        .toList();
    }

    private static LongList selectPartition(List<LongList> partitions, long key) {
        // The high bits, because the hash maps within a partition use the low ones.
        return partitions.get((int) ((Integer.toUnsignedLong(Hashing.hash(key)) * partitions.size()) >>> Integer.SIZE));
    }
}
