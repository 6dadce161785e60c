package io.holdfast.engine.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Verifies a compressed segment with the production's sizes of slices and blocks. */
class SegmentScannerTest {
    private static final int SEGMENT_SIZE = 8 << 20;
    private static final int SLICE_SIZE = 128 << 10;
    private static final int MESSAGE_LENGTH = 150;
    private static final int RANDOM_LENGTH = 32;
    private static final StoreConfig CONFIG = new StoreConfig(SEGMENT_SIZE, SEGMENT_SIZE, SEGMENT_SIZE, SLICE_SIZE);
    private static final String PATH = SegmentFormat.getCompressedPath(0);

    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final FileExtent extent = writeSegment(/* seed= */ 1, /* minLength= */ 0);
    private final SegmentScanner scanner = new SegmentScanner(countReads(Disk.class, disk), CONFIG);
    private long readByteCount;

    @Test
    void readsAboutTheFileLengthForAllSlices() {
        assertThat(findDamagedOffsets(0, SEGMENT_SIZE)).isEmpty();

        assertThat(readByteCount).isBetween(extent.length(), extent.length() * 5 / 4);
    }

    @Test
    void readsAboutTheFileLengthForAllBlocks() {
        assertThat(scanner.areBlocksIntact(PATH, 0, 0, SEGMENT_SIZE)).isTrue();

        assertThat(readByteCount).isBetween(extent.length(), extent.length() * 5 / 4);
    }

    @Test
    void findsDamageThatAppearsAfterAPass() {
        assertThat(findDamagedOffsets(0, SEGMENT_SIZE)).isEmpty();

        for (long position = 0; position < extent.length(); position += extent.length() / 7) {
            disk.flipBit(PATH, position, 0);
            assertThat(findDamagedOffsets(0, SEGMENT_SIZE))
                    .as("position=%d", position)
                    .isNotEmpty();
            disk.flipBit(PATH, position, 0);
        }
    }

    @Test
    void reportsNoDamageInAFileThatIsReplacedDuringAPass() {
        assertThat(findDamagedOffsets(0, SEGMENT_SIZE / 2)).isEmpty();

        writeSegment(/* seed= */ 2, extent.length());

        assertThat(findDamagedOffsets(SEGMENT_SIZE / 2, SEGMENT_SIZE)).isEmpty();
    }

    private long[] findDamagedOffsets(long startOffset, long endOffset) {
        return LongStream.iterate(startOffset, offset -> offset < endOffset, offset -> offset + SLICE_SIZE)
                .filter(offset -> !scanner.isNextSliceIntact(extent, PATH, offset))
                .toArray();
    }

    private FileExtent writeSegment(long seed, long minLength) {
        SplittableRandom random = new SplittableRandom(seed);
        RecordFormat format = new RecordFormat();
        RecordSet records = new RecordSet();
        UnsafeBuffer message = new UnsafeBuffer(new byte[MESSAGE_LENGTH]);
        UnsafeBuffer record = new UnsafeBuffer(new byte[RecordFormat.MAX_SIZE]);
        for (long locator = Locator.packLocator(SegmentFormat.HEADER_SIZE, MESSAGE_LENGTH);
                RecordFormat.getEndPosition(locator) <= SEGMENT_SIZE;
                locator = Locator.packLocator(RecordFormat.getEndPosition(locator), MESSAGE_LENGTH)) {
            for (int offset = 0; offset < RANDOM_LENGTH; offset += Long.BYTES) {
                message.putLong(offset, random.nextLong());
            }
            format.encodeRecord(record, locator, message, 0);
            records.onRecord(locator, record, 0);
        }
        return new FileExtent(
                PATH, new CompressedSegmentWriter(disk, CONFIG).writeRecords(PATH, 0, records, minLength));
    }

    /** Returns a proxy of a disk or a file that adds its reads to {@link #readByteCount}. */
    private <T> T countReads(Class<T> type, T target) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result = method.invoke(target, arguments);
                    if (method.getName().equals("read")) {
                        readByteCount += (int) result;
                    }
                    return result instanceof DiskFile file ? countReads(DiskFile.class, file) : result;
                }));
    }
}
