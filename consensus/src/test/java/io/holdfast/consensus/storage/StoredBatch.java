package io.holdfast.consensus.storage;

import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** An intact batch on a simulated disk, which a test can damage. */
public record StoredBatch(SimulatedDisk disk, int segmentBytes, long position, int length, List<EntryId> entries) {
    public record EntryId(long index, long term) {}

    private static final int ENTRY_BYTE_OFFSET = BatchWriter.DESCRIPTOR_LENGTH + Entries.HEADER_LENGTH - 1;

    /** Returns the batches from the log's start on. */
    public static List<StoredBatch> listBatches(SimulatedDisk disk) {
        Checkpoint checkpoint = new CheckpointFile(disk).read().checkpoint();
        int segmentBytes = checkpoint.segmentBytes();
        StorageLimits limits = new StorageLimits(8 << 10, 128 << 10, segmentBytes);
        BatchScanner scanner = new BatchScanner(new SegmentFiles(disk, limits), limits, checkpoint.logId(), 0);
        long limit = (SegmentFiles.listNumbers(disk).getLast() + 1) * segmentBytes;
        List<StoredBatch> batches = new ArrayList<>();
        for (long position = checkpoint.startPosition(); position < limit; position += DiskFile.BLOCK_SIZE) {
            if (scanner.loadBatch(position, limit)) {
                batches.add(
                        new StoredBatch(disk, segmentBytes, position, scanner.getPaddedLength(), listEntries(scanner)));
            }
        }
        return batches;
    }

    /** Returns the latest batch that holds the entry {@code index}. */
    public static StoredBatch findBatch(SimulatedDisk disk, long index) {
        return listBatches(disk).reversed().stream()
                .filter(batch -> batch.hasEntry(index))
                .findFirst()
                .orElseThrow();
    }

    public boolean hasEntry(long index) {
        return entries.stream().anyMatch(entry -> entry.index() == index);
    }

    /** Returns 0 for an empty batch. */
    public long getLastIndex() {
        return entries.isEmpty() ? 0 : entries.getLast().index();
    }

    public String getPath() {
        return SegmentFiles.getPath(position / segmentBytes);
    }

    public long getFileOffset() {
        return position % segmentBytes;
    }

    public void flipBit(int offset) {
        disk.flipBit(
                SegmentFiles.getPath((position + offset) / segmentBytes),
                (position + offset) % segmentBytes,
                offset % 8);
    }

    public void corruptEntries() {
        flipBit(ENTRY_BYTE_OFFSET);
    }

    private static List<EntryId> listEntries(BatchScanner scanner) {
        List<EntryId> entries = new ArrayList<>();
        DirectBuffer buffer = scanner.getBuffer();
        int end = scanner.getEntriesOffset() + scanner.getEntriesLength();
        for (int offset = scanner.getEntriesOffset();
                offset < end;
                offset += Entries.getEncodedLength(buffer, offset)) {
            entries.add(new EntryId(Entries.getIndex(buffer, offset), Entries.getTerm(buffer, offset)));
        }
        return entries;
    }
}
