package io.holdfast.platform;

import java.util.Collection;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The members of a cluster, and the answer to every question about a quorum. A member set is an {@code int} in which
 * bit {@code n} stands for the member with index {@code n}.
 *
 * @param retiredSet the members that never return. They do not lower the quorum.
 */
public record Membership(int memberCount, int retiredSet) {
    private static final int MAX_MEMBER_COUNT = 7;

    public Membership {
        if (memberCount < 1 || memberCount > MAX_MEMBER_COUNT || memberCount % 2 == 0) {
            throw new IllegalArgumentException("memberCount is " + memberCount + ", not 1, 3, 5 or 7");
        }
    }

    public Membership(int memberCount) {
        this(memberCount, /* retiredSet= */ 0);
    }

    /** Returns the set of {@code member} alone. */
    public static int toSet(int member) {
        return 1 << member;
    }

    /** Returns the set of the matchers among {@code nodes}. */
    public static int toSet(Collection<NodeId> nodes) {
        return nodes.stream()
                .filter(node -> node.kind() == NodeId.Kind.MATCHER)
                .mapToInt(node -> toSet(node.index()))
                .reduce(0, (first, second) -> first | second);
    }

    /** Returns the node names of {@code memberSet}, separated by commas. */
    public static String formatSet(int memberSet) {
        return IntStream.range(0, MAX_MEMBER_COUNT)
                .filter(member -> (memberSet & toSet(member)) != 0)
                .mapToObj(member -> NodeId.ofMatcher(member).toString())
                .collect(Collectors.joining(", "));
    }

    public boolean isMember(int index) {
        return index >= 0 && index < memberCount;
    }

    /** Returns the members that are neither in {@code memberSet} nor retired. */
    public int getComplement(int memberSet) {
        return (toSet(memberCount) - 1) & ~memberSet & ~retiredSet;
    }

    public boolean isQuorum(int memberSet) {
        return isQuorumWithout(memberSet, 0);
    }

    /** Tells whether {@code memberSet} remains a quorum when any {@code excludedCount} of its members are removed. */
    public boolean isQuorumWithout(int memberSet, int excludedCount) {
        return Integer.bitCount(memberSet) - excludedCount >= getQuorumSize(memberCount);
    }

    /** Returns how many members of {@code memberSet} can fail while the others remain a quorum. */
    public int countToleratedFailures(int memberSet) {
        return Math.max(0, Integer.bitCount(memberSet) - getQuorumSize(memberCount));
    }

    /** For a caller that counts members and has no set of them. */
    public static int getQuorumSize(int memberCount) {
        return memberCount / 2 + 1;
    }

    /** Returns the highest value that a quorum has reached. {@code values} has one element per member. */
    public long getQuorumValue(long[] values) {
        return findQuorumValue(values, 0);
    }

    /** Returns the highest value that all members, or a quorum and one more, have reached. */
    public long getSpareQuorumValue(long[] values) {
        return findQuorumValue(values, Math.min(1, memberCount - 1));
    }

    private long findQuorumValue(long[] values, int spareCount) {
        long quorumValue = Long.MIN_VALUE;
        for (long value : values) {
            if (value > quorumValue && isQuorumWithout(findMembersAtLeast(values, value), spareCount)) {
                quorumValue = value;
            }
        }
        return quorumValue;
    }

    /** Returns how many undetected stale disks a recovery must survive: with one absent member, a minority. */
    public int getToleratedStaleDiskCount() {
        return Math.max(1, memberCount / 2 - 1);
    }

    /** Returns the members whose element of {@code values} is at least {@code minValue}. */
    public static int findMembersAtLeast(long[] values, long minValue) {
        int memberSet = 0;
        for (int member = 0; member < values.length; member++) {
            memberSet |= values[member] >= minValue ? toSet(member) : 0;
        }
        return memberSet;
    }
}
