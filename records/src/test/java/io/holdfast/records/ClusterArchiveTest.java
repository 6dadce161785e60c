package io.holdfast.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.DayId;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterArchiveTest {
    private static final Membership MEMBERSHIP = new Membership(3);

    @Test
    void needsMatcherUnlessMajorityOfOthersHasIntactFile() {
        assertThat(listNeededMatchers(createDay(1, 0, 0, 1, 2))).isEmpty();
        assertThat(listNeededMatchers(createDay(1, 0, 1, 2))).containsExactly(1, 2);
        assertThat(listNeededMatchers(createDay(1, Membership.toSet(2), 0, 1, 2)))
                .containsExactly(0, 1);
        assertThat(listNeededMatchers(createDay(1, 0))).isEmpty();
    }

    @Test
    void countsNoFileOfAbandonedHistoryAsCopy() {
        assertThat(createDay(2, 0, 0)
                        .mergeWith(createDay(1, 0, 1))
                        .mergeWith(createDay(2, 0, 2))
                        .holders())
                .containsExactly(NodeId.ofMatcher(0), NodeId.ofMatcher(2));
    }

    private static List<Integer> listNeededMatchers(ClusterArchive.Day day) {
        return Stream.of(0, 1, 2)
                .filter(index -> day.needsMatchers(MEMBERSHIP, Membership.toSet(index)))
                .toList();
    }

    private static ClusterArchive.Day createDay(long sealTimeNs, int damagedSet, int... holderIndexes) {
        return new ClusterArchive.Day(
                new ArchiveFile(new DayId(0, sealTimeNs), LocalDate.EPOCH, 1),
                /* isRemoved= */ false,
                IntStream.of(holderIndexes).mapToObj(NodeId::ofMatcher).toList(),
                damagedSet,
                0,
                0);
    }
}
