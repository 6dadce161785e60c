package io.holdfast.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.junit.jupiter.api.Test;

class RetainedLocatorsTest {
    private static final int SEGMENT_SIZE = 16 * 1024;
    private static final int RECORD_SIZE = 128;
    private static final int DROP_COPY_COUNT = 10;
    private static final long[] SEGMENT_INDEXES =
            LongStream.range(0, 100).map(index -> 3 * index + 1).toArray();

    @Test
    void listsEachRecordOnceAndHoldsOnlyAFewSegmentsAtATime() {
        RetainedLocators locators =
                new RetainedLocators(RetainedLocatorsTest::createScan, SEGMENT_SIZE, SEGMENT_INDEXES);
        List<Long> listedIndexes = new ArrayList<>();

        while (locators.hasNextWindow()) {
            if (locators.scanWindow()) {
                int heldCount = 0;
                for (Map.Entry<Long, LongHashSet> segment; (segment = locators.pollSegment()) != null; ) {
                    assertThat(segment.getValue().stream()
                                    .mapToLong(Long::longValue)
                                    .sorted()
                                    .toArray())
                            .isEqualTo(streamLocators(segment.getKey()).toArray());
                    listedIndexes.add(segment.getKey());
                    heldCount += segment.getValue().size();
                }
                assertThat(heldCount).isLessThanOrEqualTo(8 * SEGMENT_SIZE / RECORD_SIZE);
            }
        }

        assertThat(listedIndexes)
                .isEqualTo(LongStream.of(SEGMENT_INDEXES).boxed().toList());
    }

    /** Every drop copy refers to every record. */
    private static RetainedRecords createScan(PositionRange range) {
        PrimitiveIterator.OfLong references = LongStream.range(0, DROP_COPY_COUNT)
                .flatMap(_ -> LongStream.of(SEGMENT_INDEXES).flatMap(RetainedLocatorsTest::streamLocators))
                .filter(range::overlapsRecord)
                .iterator();
        return consumer -> {
            consumer.accept(references.nextLong());
            return !references.hasNext();
        };
    }

    private static LongStream streamLocators(long segmentIndex) {
        return LongStream.range(0, SEGMENT_SIZE / RECORD_SIZE)
                .map(index -> Locator.packLocator(
                        segmentIndex * SEGMENT_SIZE + index * RECORD_SIZE, RECORD_SIZE - RecordFormat.HEADER_SIZE));
    }
}
