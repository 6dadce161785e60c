package io.holdfast.engine.store;

import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Verified records of one segment, collected from any number of damaged copies. */
final class RecordSet implements RecordHandler {
    private final NavigableMap<Long, byte[]> recordsByLocator = new TreeMap<>();
    private boolean hasReadFailure;

    /** Passes on the records of {@link #encodeRecords}, up to the first one that is not intact. */
    static void decodeRecords(byte[] encodedRecords, RecordHandler handler) {
        UnsafeBuffer buffer = new UnsafeBuffer(encodedRecords);
        RecordFormat format = new RecordFormat();
        for (int offset = Long.BYTES; offset < buffer.capacity(); ) {
            long locator = buffer.getLong(offset - Long.BYTES);
            if (!format.isIntact(buffer, offset, locator)) {
                return;
            }
            handler.onRecord(locator, buffer, offset);
            offset += RecordFormat.getSize(locator) + Long.BYTES;
        }
    }

    @Override
    public void onRecord(long locator, DirectBuffer buffer, int offset) {
        byte[] record = new byte[RecordFormat.getSize(locator)];
        buffer.getBytes(offset, record);
        recordsByLocator.putIfAbsent(locator, record);
    }

    /** Tells whether an I/O error may have hidden local records. */
    boolean hasReadFailure() {
        return hasReadFailure;
    }

    void markReadFailure() {
        hasReadFailure = true;
    }

    boolean hasRecord(long locator) {
        return recordsByLocator.containsKey(locator);
    }

    /** Tells whether a record of {@code other} overlaps a different one of this set. */
    boolean conflictsWith(RecordSet other) {
        return other.recordsByLocator.entrySet().stream().anyMatch(record -> {
            Map.Entry<Long, byte[]> own =
                    recordsByLocator.lowerEntry(Locator.packLocator(RecordFormat.getEndPosition(record.getKey()), 0));
            return own != null
                    && RecordFormat.getEndPosition(own.getKey()) > Locator.getPosition(record.getKey())
                    && !Arrays.equals(own.getValue(), record.getValue());
        });
    }

    boolean hasRecordAfter(long position) {
        return recordsByLocator.higherKey(Locator.packLocator(position, 0)) != null;
    }

    /** Returns the locators in rising order. */
    long[] getLocators() {
        return recordsByLocator.keySet().stream().mapToLong(Long::longValue).toArray();
    }

    void forEachRecord(RecordHandler handler) {
        recordsByLocator.forEach((locator, record) -> handler.onRecord(locator, new UnsafeBuffer(record), 0));
    }

    /** Returns the first position at or after {@code position} that no record covers. */
    long findGap(long position) {
        long gapPosition = position;
        long firstLocator = Locator.packLocator(position - RecordFormat.MAX_SIZE, 0);
        for (long locator : recordsByLocator.tailMap(firstLocator).keySet()) {
            if (Locator.getPosition(locator) > gapPosition) {
                break;
            }
            gapPosition = Math.max(gapPosition, RecordFormat.getEndPosition(locator));
        }
        return gapPosition;
    }

    /** Returns each record behind its int64 locator. */
    byte[] encodeRecords() {
        int length = recordsByLocator.values().stream()
                .mapToInt(record -> Long.BYTES + record.length)
                .sum();
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[length]);
        int offset = 0;
        for (Map.Entry<Long, byte[]> entry : recordsByLocator.entrySet()) {
            buffer.putLong(offset, entry.getKey());
            buffer.putBytes(offset + Long.BYTES, entry.getValue());
            offset += Long.BYTES + entry.getValue().length;
        }
        return buffer.byteArray();
    }

    /** Returns the whole disk blocks of an uncompacted segment for {@code range}, with zeros where no record is known. */
    byte[] encodeBlocks(PositionRange range, int segmentSize) {
        byte[] blocks = new byte[BitUtil.align((int) (range.end() - range.start()), DiskFile.BLOCK_SIZE)];
        if (range.start() % segmentSize == 0) {
            ByteBuffer.wrap(blocks).put(SegmentFormat.encodeHeader(range.start() / segmentSize, segmentSize));
        }
        long firstLocator = Locator.packLocator(range.getFirstRecordPosition(), 0);
        recordsByLocator
                .subMap(firstLocator, Locator.packLocator(range.end(), 0))
                .forEach((locator, record) -> {
                    if (range.overlapsRecord(locator)) {
                        int offset = (int) (Locator.getPosition(locator) - range.start());
                        int start = Math.max(0, offset);
                        int end = Math.min(blocks.length, offset + record.length);
                        System.arraycopy(record, start - offset, blocks, start, end - start);
                    }
                });
        return blocks;
    }
}
