package io.holdfast.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.consensus.sbe.BatchHeaderEncoder;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Logs of format version 1: one checkpoint, batches without a descriptor, and free space that is not blank. */
class Version1LogTest extends LogStoreFixture {
    private static final long LOG_ID = 0x1234_5678_9abc_def0L;
    private static final long[] TERMS = {0, 1, 1, 1, 2, 2, 2, 3, 3};
    private static final int LAST_INDEX = TERMS.length - 1;

    private final List<StoredBatch> batches = new ArrayList<>();

    @BeforeEach
    void removeLog() {
        node.powerOff();
        disk.wipe();
        batches.clear();
    }

    @Test
    void opensWholeAndContinuesInVersion2() {
        hasPeers = false;
        writeLog(3);

        for (int round = 0; round < 30; round++) {
            restartNode();
            appendDurably(3, 1);
            appendEntry(3);
            store.flush();
        }
        restartNode();

        assertThat(store.getHardState()).isEqualTo(new HardState(3, 2, false));
        assertThat(store.getLastIndex()).isGreaterThanOrEqualTo(LAST_INDEX + 30);
        assertThat(store.getCounters().getDamagedCount()).isZero();
        assertEntriesReadBack();
    }

    @Test
    void survivesFailureDuringTheMigration() {
        hasPeers = false;
        writeLog(3);
        SimulatedDisk.Image image = disk.captureImage();
        for (String path : List.of(batches.getLast().getPath(), SegmentFiles.getPath(7), "raft/checkpoint.tmp")) {
            disk.restoreImage(image);
            disk.getFaults().failOperations(1, path, DiskOperation.SYNC);
            assertThatThrownBy(node::start).isInstanceOf(UncheckedIOException.class);

            restartNode();

            assertThat(store.getLastIndex()).isEqualTo(LAST_INDEX);
            assertEntriesReadBack();
            node.powerOff();
        }
    }

    @Test
    void repairsEachDamagedBatchBeforeTheLast() {
        for (int slot = 0; slot < LAST_INDEX; slot++) {
            removeLog();
            writeLog(0);
            batches.get(slot).flipBit(50);

            node.start();
            while (store.getGap() != null) {
                supplyLastMissingEntry(TERMS[(int) store.getGap().lastIndex() - 1]);
                restartNode();
            }

            assertThat(store.getHardState().isReplacement()).isFalse();
            assertThat(store.getLastIndex()).isEqualTo(LAST_INDEX);
            assertThat(store.getEntryTerm(4)).isEqualTo(2);
            assertEntriesReadBack();
        }
    }

    @Test
    void tellsTornLastBatchFromDamagedOne() {
        for (boolean isTorn : new boolean[] {true, false}) {
            removeLog();
            writeLog(0);
            StoredBatch last = batches.getLast();
            if (isTorn) {
                DiskContent.writeBytes(disk, last.getPath(), last.getFileOffset() + 512, ByteBuffer.allocate(512));
            } else {
                last.flipBit(50);
            }

            node.start();
            restartNode();

            assertThat(store.getLastIndex()).isEqualTo(LAST_INDEX - 1);
            assertThat(store.getHardState().isReplacement()).isEqualTo(!isTorn);
        }
    }

    @Test
    void formatsOnlyDirectoryThatWasNeverStarted() {
        LogDirectory.migrateFormatted(disk);
        node.start();
        assertThat(store.getHardState().isReplacement()).isFalse();

        removeLog();
        disk.openFile("state/reports").close();
        LogDirectory.migrateFormatted(disk);
        node.start();
        assertThat(store.getHardState().isReplacement()).isTrue();
    }

    /** Entry 4 is written twice. Segments after the first ever were reused, and hold old bytes. */
    private void writeLog(int firstSegment) {
        long position = (long) firstSegment * LIMITS.segmentBytes();
        byte[] oldBytes = new byte[LIMITS.segmentBytes()];
        if (firstSegment > 0) {
            new SplittableRandom(1).nextBytes(oldBytes);
        }
        new SegmentFiles(disk, LIMITS)
                .fillAndSync(ByteBuffer.wrap(oldBytes), position, position + 5L * oldBytes.length);
        new CheckpointFile(disk)
                .write(new Checkpoint(
                        LOG_ID, oldBytes.length, position, 0, 0, new HardState(0, -1, false), Snapshot.EMPTY, 0));
        disk.removeFiles(CheckpointFile.COPY_PATH);
        DiskContent.setCheckpointVersion(disk, CheckpointFile.PATH, 1);
        for (int index = 1; index <= LAST_INDEX; index++) {
            position += index == 4 ? writeBatch(position, index, 1) : 0;
            position += writeBatch(position, index, TERMS[index]);
        }
    }

    private int writeBatch(long position, long index, long term) {
        byte[] entry = encodeEntry(index, term);
        int end = BatchHeaderEncoder.ENCODED_LENGTH + entry.length;
        ByteBuffer bytes =
                ByteBuffer.allocate(StorageLimits.alignToBlock(end)).put(BatchHeaderEncoder.ENCODED_LENGTH, entry);
        new BatchHeaderEncoder()
                .wrap(new UnsafeBuffer(bytes), 0)
                .entriesLength(entry.length)
                .logId(LOG_ID)
                .position(position)
                .term(term)
                .votedFor((byte) 2)
                .checksum(new Checksum().computeChecksum(bytes, Integer.BYTES, end));
        new SegmentFiles(disk, LIMITS).writeAndSync(bytes, bytes.capacity(), position);
        batches.add(new StoredBatch(disk, LIMITS.segmentBytes(), position, bytes.capacity(), List.of()));
        return bytes.capacity();
    }
}
