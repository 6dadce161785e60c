package io.holdfast.cli.admin;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.control.Output.Row;
import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges the history lines of all nodes into one row for each command, outage, failover or overload, oldest first. */
final class HistoryRows {
    /** The nodes notice one outage at slightly different times, and their clocks differ. */
    private static final Duration SAME_OUTAGE_MARGIN = Duration.ofMillis(500);

    private static final int MAX_FIRM_COUNT = 5;

    /** Below the length at which any release cuts a value. */
    private static final int COMPARED_VALUE_LENGTH = 500;

    private HistoryRows() {}

    static List<Row> mergeEvents(History.Topic topic, List<HistoryEvent> events, int maxCount) {
        List<HistoryEvent> sorted =
                events.stream().sorted(Comparator.comparing(HistoryEvent::time)).toList();
        List<Row> rows = switch (topic) {
            case COMMANDS ->
                mergeCommands(sorted).stream()
                        .map(HistoryRows::createCommandRow)
                        .toList();
            case OUTAGES ->
                groupOutages(sorted).map(HistoryRows::createOutageRow).toList();
            case FAILOVERS ->
                groupByTerm(sorted).stream().map(HistoryRows::createFailoverRow).toList();
            case OVERLOADS ->
                groupByOverlap(sorted).stream()
                        .map(HistoryRows::createOverloadRow)
                        .toList();
        };
        return rows.subList(Math.max(0, rows.size() - maxCount), rows.size());
    }

    /** Release 0.4.0 cuts a logged command's values at another length, so its line can differ from a replay's. */
    private static Collection<HistoryEvent> mergeCommands(List<HistoryEvent> events) {
        Map<HistoryEvent, HistoryEvent> eventsByKey = new LinkedHashMap<>();
        for (HistoryEvent event : events) {
            Map<String, String> prefixes = new TreeMap<>(event.fields());
            prefixes.replaceAll((_, value) -> value.substring(0, Math.min(value.length(), COMPARED_VALUE_LENGTH)));
            eventsByKey.merge(
                    new HistoryEvent(event.time(), prefixes),
                    event,
                    BinaryOperator.maxBy(Comparator.comparingInt(
                            line -> line.fields().toString().length())));
        }
        return eventsByKey.values();
    }

    private static Row createCommandRow(HistoryEvent event) {
        Row row = createRow(event);
        List.of("operator", "target", "outcome", "command", "change")
                .forEach(name -> row.addValue(name, event.fields().get(name)));
        return row;
    }

    /** A gateway can be silent for days, so that gets a row apart from the other outages of that time. */
    private static Stream<List<HistoryEvent>> groupOutages(List<HistoryEvent> events) {
        Map<OptionalLong, List<HistoryEvent>> eventsBySilentGateway =
                events.stream().collect(Collectors.groupingBy(event -> event.findNumber("silent_gateway")));
        return eventsBySilentGateway.entrySet().stream()
                .flatMap(entry -> entry.getKey().isEmpty()
                        ? groupByOverlap(entry.getValue()).stream()
                        : mergeSilences(entry.getValue()).stream()
                                .filter(silence -> !isRecordedAsPause(
                                        silence, (int) entry.getKey().getAsLong(), events))
                                .map(List::of))
                .sorted(Comparator.comparing(group -> group.getFirst().time()));
    }

    /** Returns one event for each silence of a gateway. Every leader records a start, and every matcher an end. */
    private static List<HistoryEvent> mergeSilences(List<HistoryEvent> events) {
        NavigableSet<Instant> endTimes = events.stream()
                .filter(event -> event.fields().containsKey("duration_us"))
                .map(HistoryRows::getEndTime)
                .collect(Collectors.toCollection(TreeSet::new));
        Map<Optional<Instant>, HistoryEvent> silencesByEndTime = new LinkedHashMap<>();
        for (HistoryEvent event : events) {
            if (event.fields().containsKey("cause")) {
                Optional<Instant> endTime =
                        Optional.ofNullable(endTimes.higher(event.time().plus(SAME_OUTAGE_MARGIN)));
                HistoryEvent silence = new HistoryEvent(event.time(), new LinkedHashMap<>(event.fields()));
                endTime.ifPresent(time -> silence.addDuration(
                        "duration", Duration.between(event.time(), time).toNanos()));
                silencesByEndTime.putIfAbsent(endTime, silence);
            }
        }
        return List.copyOf(silencesByEndTime.values());
    }

    private static boolean isRecordedAsPause(HistoryEvent silence, int gatewayIndex, List<HistoryEvent> events) {
        String cause = NodeId.ofGateway(gatewayIndex) + " was paused";
        return events.stream()
                .anyMatch(event -> cause.equals(event.fields().get("cause"))
                        && Duration.between(event.time(), silence.time()).abs().compareTo(SAME_OUTAGE_MARGIN) <= 0);
    }

    private static Instant getEndTime(HistoryEvent event) {
        return event.time().plus(event.findNumber("duration_us").orElse(0), ChronoUnit.MICROS);
    }

    private static List<List<HistoryEvent>> groupByOverlap(List<HistoryEvent> events) {
        List<List<HistoryEvent>> groups = new ArrayList<>();
        Instant groupEndTime = Instant.MIN;
        for (HistoryEvent event : events) {
            if (event.time().isAfter(groupEndTime)) {
                groups.add(new ArrayList<>());
            }
            groups.getLast().add(event);
            Instant endTime = getEndTime(event).plus(SAME_OUTAGE_MARGIN);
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

    /** Each gateway lists its heaviest firms. A period that has not ended has no totals yet. */
    private static Row createOverloadRow(List<HistoryEvent> events) {
        Map<String, Long> countsByFirm = new TreeMap<>();
        for (HistoryEvent event : events) {
            for (int rank = 0; event.fields().containsKey("firm_" + rank); rank++) {
                countsByFirm.merge(
                        event.fields().get("firm_" + rank),
                        event.findNumber("firm_rejects_" + rank).orElse(0),
                        Long::sum);
            }
        }
        Instant startTime = events.getFirst().time();
        Instant endTime =
                Collections.max(events.stream().map(HistoryRows::getEndTime).toList());
        OptionalLong rejectCount = streamNumbers(events, "rejects").reduce(Long::sum);
        if (rejectCount.isEmpty()) {
            return createRow(events.getFirst())
                    .addValue("duration_ms", null)
                    .addValue("rejects", null)
                    .addValue("firms", null);
        }
        return createRow(events.getFirst())
                .addValue(
                        "duration_ms",
                        StatusView.toMillis(startTime.until(endTime).toNanos()))
                .addValue("rejects", rejectCount.getAsLong())
                .addValue(
                        "firms",
                        countsByFirm.entrySet().stream()
                                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                                .limit(MAX_FIRM_COUNT)
                                .map(firm -> firm.getKey() + " (" + firm.getValue() + ")")
                                .collect(Collectors.joining(", ")));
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
