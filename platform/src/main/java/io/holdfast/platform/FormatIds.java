package io.holdfast.platform;

import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * For each matcher, the random ID that {@code holdfast format} gave it, as far as one node knows. Two majorities share a
 * matcher, so the IDs of a majority tell a cluster from every other that was formatted with the same configuration.
 *
 * @param values one ID per matcher index, or {@link #UNKNOWN}
 */
public record FormatIds(List<Long> values) {
    /** The IDs of a process without a data directory, which conflict with none. */
    public static final FormatIds NONE = new FormatIds(List.of());

    private static final long UNKNOWN = 0;
    private static final long LEGACY = 1;

    public FormatIds {
        values = List.copyOf(values);
    }

    public static long generateId(RandomGenerator random) {
        return random.nextLong(LEGACY + 1, Long.MAX_VALUE);
    }

    public static FormatIds ofUnknown(int matcherCount) {
        return new FormatIds(Collections.nCopies(matcherCount, UNKNOWN));
    }

    /** Returns the IDs that all clusters share whose identity files have format version 1 or 2. */
    public static FormatIds ofLegacyCluster(int matcherCount) {
        return new FormatIds(Collections.nCopies(matcherCount, LEGACY));
    }

    /** Returns what {@code node} knows right after it was formatted. A gateway has no ID of its own. */
    public static FormatIds ofFormattedNode(int matcherCount, NodeId node, long formatId) {
        return new FormatIds(IntStream.range(0, matcherCount)
                .mapToObj(index -> node.equals(NodeId.ofMatcher(index)) ? formatId : UNKNOWN)
                .toList());
    }

    static FormatIds parseText(String text) {
        return new FormatIds(Arrays.stream(text.split(","))
                .map(HexFormat::fromHexDigitsToLong)
                .toList());
    }

    String formatText() {
        return values.stream().map(id -> HexFormat.of().toHexDigits(id)).collect(Collectors.joining(","));
    }

    public boolean isUnknown() {
        return countKnownIds() == 0;
    }

    public boolean coversMajority() {
        return countKnownIds() >= Membership.getQuorumSize(values.size());
    }

    public boolean conflictsWith(FormatIds other) {
        return IntStream.range(0, values.size())
                .anyMatch(index ->
                        getId(index) != UNKNOWN && other.getId(index) != UNKNOWN && getId(index) != other.getId(index));
    }

    /** Returns these IDs, with those of {@code other} for the unknown ones. */
    public FormatIds mergeWith(FormatIds other) {
        return new FormatIds(IntStream.range(0, values.size())
                .mapToObj(index -> getId(index) == UNKNOWN ? other.getId(index) : getId(index))
                .toList());
    }

    private long getId(int index) {
        return index < values.size() ? values.get(index) : UNKNOWN;
    }

    private long countKnownIds() {
        return values.stream().filter(id -> id != UNKNOWN).count();
    }
}
