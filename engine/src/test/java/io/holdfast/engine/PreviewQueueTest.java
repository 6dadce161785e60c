package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.stage.RequestDecoder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreviewQueueTest {
    private static final int MAX_ENTRY_COUNT = 1024;

    private final PreviewQueue queue = new PreviewQueue(16);
    private final Queue<byte[]> expected = new ArrayDeque<>();
    private long firstSequence;

    /** The entries grow from round to round. The last round's are so short that they exhaust the slots first. */
    @ParameterizedTest
    @CsvSource({"1, 55", "2, 70", "3, 90"})
    void agreesWithArrayDequeWhileItWrapsAndGrows(long seed, int addedPercent) {
        Random random = new Random(seed);
        Set<Integer> capacities = new HashSet<>();
        int maxEntryCount = 0;
        for (int maxLength : new int[] {4, 30, 200, 1000, 5000, 3}) {
            addEntry(random, maxLength);
            for (int step = 0; step < 20_000; step++) {
                if (expected.isEmpty() || random.nextInt(100) < addedPercent) {
                    addEntry(random, random.nextInt(maxLength + 1));
                } else {
                    removeEntry();
                }
                maxEntryCount = Math.max(maxEntryCount, expected.size());
            }
            capacities.add(queue.buffer.capacity());
            while (!expected.isEmpty()) {
                removeEntry();
            }
        }
        assertThat(capacities).hasSize(5);
        assertThat(maxEntryCount).isEqualTo(MAX_ENTRY_COUNT);
    }

    private void addEntry(Random random, int length) {
        byte[] source = new byte[1 + length];
        random.nextBytes(source);
        if (queue.tryAddEntry(firstSequence, new UnsafeBuffer(source), 1, length)) {
            expected.add(Arrays.copyOfRange(source, 1, source.length));
        }
        assertThat(queue.addedCount.getValue() - firstSequence).isPositive().isEqualTo(expected.size());
    }

    private void removeEntry() {
        int endOffset = queue.getEndOffset(firstSequence);
        assertThat(endOffset + RequestDecoder.PADDING_SIZE).isLessThanOrEqualTo(queue.buffer.capacity());
        assertThat(Arrays.copyOfRange(queue.buffer.byteArray(), queue.getStartOffset(firstSequence), endOffset))
                .isEqualTo(expected.remove());
        firstSequence++;
    }
}
