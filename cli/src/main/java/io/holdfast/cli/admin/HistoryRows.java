package io.holdfast.cli.admin;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.cli.Output.Row;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the history lines of all nodes into one row for each command, outage or failover, oldest first. */
final class HistoryRows {
    /** The nodes notice one outage at slightly different times, and their clocks differ. */
    private static final Duration SAME_OUTAGE_MARGIN = Duration.ofMillis(500);

    private HistoryRows() {}

    static List<Row> mergeEvents(History.Topic topic, List<HistoryEvent> events, int maxCount) {
        List<HistoryEvent> sorted =
                events.stream().sorted(Comparator.comparing(HistoryEvent::time)).toList();
        List<Row> rows = switch (topic) {
            case COMMANDS ->
                sorted.stream().distinct().map(HistoryRows::createCommandRow).toList();
            case OUTAGES ->
                groupByOverlap(sorted).stream()
                        .map(HistoryRows::createOutageRow)
                        .toList();
            case FAILOVERS ->
                groupByTerm(sorted).stream().map(HistoryRows::createFailoverRow).toList();
        };
        return rows.subList(Math.max(0, rows.size() - maxCount), rows.size());
    }

    private static Row createCommandRow(HistoryEvent event) {
        Row row = createRow(event);
        List.of("operator", "target", "outcome", "command")
                .forEach(name -> row.addValue(name, event.fields().get(name)));
        return row;
    }

    private static List<List<HistoryEvent>> groupByOverlap(List<HistoryEvent> events) {
        List<List<HistoryEvent>> groups = new ArrayList<>();
        Instant groupEndTime = Instant.MIN;
        for (HistoryEvent event : events) {
            if (event.time().isAfter(groupEndTime)) {
                groups.add(new ArrayList<>());
            }
            groups.getLast().add(event);
            // A gateway can be down for days, which must not hide the outages of that time in one row.
            long durationUs = event.fields().containsKey("silent_gateway")
                    ? 0
                    : event.findNumber("duration_us").orElse(0);
            Instant endTime = event.time().plus(durationUs, ChronoUnit.MICROS).plus(SAME_OUTAGE_MARGIN);
            groupEndTime = endTime.isAfter(groupEndTime) ? endTime : groupEndTime;
        }
        return groups;
    }

    private static Row createOutageRow(List<HistoryEvent> events) {
        OptionalLong lateCount = streamNumbers(events, "late_responses").reduce(Long::sum);
        return addDurations(createRow(events.getFirst()), events, "duration", "recovery")
                .addValue("late_responses", lateCount.isPresent() ? lateCount.getAsLong() : null)
                .addValue("cause", joinValues(events, "; ", "cause"));
    }

    /** A handover that was started and never took place leaves only its reason, and is no failover. */
    private static List<List<HistoryEvent>> groupByTerm(List<HistoryEvent> events) {
        return events.stream()
                .collect(Collectors.groupingBy(
                        event -> event.findNumber("term"), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .filter(group ->
                        !group.stream().allMatch(event -> event.fields().containsKey("reason")))
                .toList();
    }

    private static Row createFailoverRow(List<HistoryEvent> events) {
        Row row = createRow(events.getFirst())
                .addValue("term", events.getFirst().findNumber("term").orElse(0));
        return addDurations(row, events, "duration", "detection", "agreement", "vote", "first_commit")
                .addValue("leader", joinValues(events, ", ", "leader"))
                .addValue("cause", joinValues(events, ": ", "cause", "reason"));
    }

    private static Row createRow(HistoryEvent event) {
        return new Row()
                .addValue("time", event.time().truncatedTo(ChronoUnit.MILLIS).toString());
    }

    /** Adds the longest duration that any node reports under each of {@code names}. */
    private static Row addDurations(Row row, List<HistoryEvent> events, String... names) {
        for (String name : names) {
            OptionalLong durationUs = streamNumbers(events, name + "_us").max();
            row.addValue(
                    name + "_ms",
                    durationUs.isPresent()
                            ? StatusView.toMillis(TimeUnit.MICROSECONDS.toNanos(durationUs.getAsLong()))
                            : null);
        }
        return row;
    }

    private static LongStream streamNumbers(List<HistoryEvent> events, String name) {
        return events.stream().flatMapToLong(event -> event.findNumber(name).stream());
    }

    private static @Nullable String joinValues(List<HistoryEvent> events, String separator, String... names) {
        String text = Stream.of(names)
                .flatMap(name -> events.stream().map(event -> event.fields().get(name)))
                .filter(Objects::nonNull)
                .distinct()
                .collect(Collectors.joining(separator));
        return text.isEmpty() ? null : text;
    }
}
