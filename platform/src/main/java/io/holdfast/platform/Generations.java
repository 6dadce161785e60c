package io.holdfast.platform;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/**
 * What one node knows about which data directories of the matchers still count. Every value only rises, so two nodes merge
 * theirs by taking the maximum. See journal/decisions/fencing.md.
 *
 * @param matchers per matcher index, the generation of its latest replacement, or 0. A matcher's own element is that of its
 *     data directory. An odd one belongs to no directory, and marks the matcher as retired.
 * @param recovery the generation of the latest forced recovery, or 0
 * @param survivedRecovery the latest forced recovery that has included this node. It is never merged from a peer.
 */
public record Generations(List<Long> matchers, long recovery, long survivedRecovery) {
    public static final int MAX_MATCHER_COUNT = 7;
    private static final int VALUE_COUNT = MAX_MATCHER_COUNT + 2;
    public static final int ENCODED_LENGTH = VALUE_COUNT * Long.BYTES;
    public static final Generations INITIAL = new Generations(List.of(), 0, 0);

    /** Pads {@code matchers} with zeros. */
    public Generations {
        matchers = Stream.concat(matchers.stream(), Stream.generate(() -> 0L))
                .limit(MAX_MATCHER_COUNT)
                .toList();
    }

    public static Generations ofMatcher(int matcherIndex, long generation) {
        List<Long> values = new ArrayList<>(INITIAL.matchers);
        values.set(matcherIndex, generation);
        return new Generations(values, 0, 0);
    }

    public static Generations decodeBytes(DirectBuffer buffer, int offset) {
        return ofValues(IntStream.range(0, VALUE_COUNT)
                .mapToObj(index -> buffer.getLong(offset + index * Long.BYTES, ByteOrder.LITTLE_ENDIAN))
                .toList());
    }

    static Generations parseText(String text) {
        return ofValues(Arrays.stream(text.split(","))
                .map(HexFormat::fromHexDigitsToLong)
                .toList());
    }

    public byte[] encodeBytes() {
        ByteBuffer bytes = ByteBuffer.allocate(ENCODED_LENGTH).order(ByteOrder.LITTLE_ENDIAN);
        streamValues().forEach(bytes::putLong);
        return bytes.array();
    }

    String formatText() {
        return streamValues().map(value -> HexFormat.of().toHexDigits(value)).collect(Collectors.joining(","));
    }

    public long getGeneration(int matcherIndex) {
        return matchers.get(matcherIndex);
    }

    /**
     * A retired matcher is fenced, and a quorum of the others has since stored all that its disk can have helped to commit. So nothing
     * needs to wait for it. See journal/decisions/sites.md.
     */
    public static boolean isRetirement(long generation) {
        return generation % 2 != 0;
    }

    /** Returns the lowest generation from {@code minGeneration} that a replacement can have. The next one is a retirement. */
    public static long roundToReplacement(long minGeneration) {
        return minGeneration + minGeneration % 2;
    }

    /** Returns the member set of the retired matchers. */
    public int findRetiredSet() {
        return IntStream.range(0, MAX_MATCHER_COUNT)
                .filter(index -> isRetirement(getGeneration(index)))
                .map(Membership::toSet)
                .sum();
    }

    public long findHighestValue() {
        return streamValues().reduce(0L, Math::max);
    }

    public Generations withRecovery(long newRecovery) {
        return new Generations(matchers, newRecovery, survivedRecovery);
    }

    public Generations raiseSurvivedRecovery(long minRecovery) {
        return new Generations(matchers, recovery, Math.max(survivedRecovery, minRecovery));
    }

    public Generations mergeWith(Generations other) {
        return new Generations(
                IntStream.range(0, MAX_MATCHER_COUNT)
                        .mapToObj(index -> Math.max(getGeneration(index), other.getGeneration(index)))
                        .toList(),
                Math.max(recovery, other.recovery),
                survivedRecovery);
    }

    /** Tells whether {@code other} has no replacement or forced recovery that these lack. */
    public boolean covers(Generations other) {
        return mergeWith(other).equals(this);
    }

    /** Tells whether {@code node}, which holds {@code own}, is a matcher that has been replaced. */
    public boolean isReplaced(NodeId node, Generations own) {
        return node.kind() == NodeId.Kind.MATCHER
                && node.index() < MAX_MATCHER_COUNT
                && own.getGeneration(node.index()) < getGeneration(node.index());
    }

    /** Tells whether {@code node}, which holds {@code own}, is a matcher that was absent from the latest forced recovery. */
    public boolean hasMissedRecovery(NodeId node, Generations own) {
        return node.kind() == NodeId.Kind.MATCHER && own.survivedRecovery < recovery;
    }

    /** Tells whether {@code other} has a later forced recovery, which was made without a replacement or retirement of these. */
    public boolean conflictsWithRecoveryOf(Generations other) {
        return other.recovery > Math.max(recovery, survivedRecovery) && !other.covers(this);
    }

    private static Generations ofValues(List<Long> values) {
        return new Generations(values.subList(0, MAX_MATCHER_COUNT), values.get(MAX_MATCHER_COUNT), values.getLast());
    }

    private Stream<Long> streamValues() {
        return Stream.concat(matchers.stream(), Stream.of(recovery, survivedRecovery));
    }
}
