package io.holdfast.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Random;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryCacheTest {
    private static final StorageLimits LIMITS = LogStoreFixture.LIMITS;
    private static final int SLOT_COUNT = LIMITS.cacheBytes() / 256;

    private record Entry(long index, long term, long timestampNs, ByteBuffer payload) {}

    private final EntryCache cache = new EntryCache(LIMITS);
    private final TreeMap<Long, Entry> expected = new TreeMap<>();
    private long nextIndex;
    private int evictedCount;
    private int refusedCount;

    /** Short entries exhaust the slots and long ones the ring. The indexes cross the limits of 32 bits. */
    @ParameterizedTest
    @CsvSource({"1, 8, 1", "2, 450, 2147480000", "3, 8192, 4294960000"})
    void agreesWithTreeMapWhileItWrapsAndIsTruncated(long seed, int maxLength, long firstIndex) {
        Random random = new Random(seed);
        nextIndex = firstIndex;
        cache.reset(nextIndex);
        for (int step = 0; step < 30_000; step++) {
            int operation = random.nextInt(4000);
            if (operation == 0) {
                nextIndex += random.nextInt(1000);
                cache.reset(nextIndex);
                expected.clear();
            } else if (operation < 40) {
                nextIndex = Math.max(1, nextIndex - random.nextInt(1, operation == 1 ? 1000 : 20));
                cache.truncate(nextIndex);
                expected.tailMap(nextIndex).clear();
            } else {
                appendEntry(random, random.nextInt(maxLength + 1));
            }
            assertThat(cache.getFirstIndex()).isEqualTo(nextIndex - expected.size());
            if (!expected.isEmpty()) {
                assertRange(expected.firstKey(), 0);
                assertRange(random.nextLong(expected.firstKey(), nextIndex), random.nextInt(4 * maxLength + 200));
            }
        }
        assertThat(evictedCount).isGreaterThan(10 * SLOT_COUNT);
        assertThat(refusedCount).isPositive();
    }

    private void appendEntry(Random random, int length) {
        byte[] payload = new byte[length];
        random.nextBytes(payload);
        Entry entry = new Entry(nextIndex, random.nextLong(), random.nextLong(), ByteBuffer.wrap(payload));
        long oldFirstIndex = cache.getFirstIndex();
        long evictableIndex = oldFirstIndex - 1 + random.nextInt(8);

        boolean isAdded =
                cache.append(evictableIndex, entry.term, entry.timestampNs, new UnsafeBuffer(payload), 0, length);

        assertThat(cache.getFirstIndex()).isBetween(oldFirstIndex, evictableIndex + 1);
        if ((!isAdded || cache.getFirstIndex() > oldFirstIndex) && expected.size() < SLOT_COUNT) {
            // The end of the ring stays unused before an entry that would wrap: an earlier one, and this one.
            assertThat(countBytes() + 3 * LIMITS.getMaxRepairBytes()).isGreaterThan(LIMITS.cacheBytes());
        }
        evictedCount += (int) (cache.getFirstIndex() - oldFirstIndex);
        expected.headMap(cache.getFirstIndex()).clear();
        if (isAdded) {
            expected.put(nextIndex++, entry);
        } else {
            assertThat(cache.getFirstIndex()).isEqualTo(evictableIndex + 1);
            refusedCount++;
        }
    }

    private int countBytes() {
        return expected.values().stream()
                .mapToInt(entry -> Entries.HEADER_LENGTH + entry.payload.limit())
                .sum();
    }

    private void assertRange(long firstIndex, int maxBytes) {
        EntryRange range = new EntryRange();
        cache.read(firstIndex, maxBytes, range);
        DirectBuffer buffer = range.getBuffer();
        int offset = range.getOffset();
        for (long index = firstIndex; index <= range.getLastIndex(); index++) {
            byte[] payload = new byte[Entries.getPayloadLength(buffer, offset)];
            buffer.getBytes(offset + Entries.HEADER_LENGTH, payload);
            assertThat(new Entry(
                            Entries.getIndex(buffer, offset),
                            Entries.getTerm(buffer, offset),
                            Entries.getTimestampNs(buffer, offset),
                            ByteBuffer.wrap(payload)))
                    .isEqualTo(expected.get(index));
            offset += Entries.getEncodedLength(buffer, offset);
        }
        assertThat(offset).isEqualTo(range.getEndOffset());
        assertThat(range.getLastIndex() == firstIndex || range.getLength() <= maxBytes)
                .isTrue();
    }
}
