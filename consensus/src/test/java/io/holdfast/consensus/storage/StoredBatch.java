package io.holdfast.consensus.storage;

import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;

/** An intact batch on a simulated disk, which a test can damage. An empty one has the indexes 0. */
public record StoredBatch(
        SimulatedDisk disk, int segmentBytes, long position, int length, long firstIndex, long lastIndex) {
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
                long firstIndex = 0;
                long lastIndex = 0;
                int end = scanner.getEntriesOffset() + scanner.getEntriesLength();
                for (int offset = scanner.getEntriesOffset();
                        offset < end;
                        offset += Entries.getEncodedLength(scanner.getBuffer(), offset)) {
                    lastIndex = Entries.getIndex(scanner.getBuffer(), offset);
                    firstIndex = firstIndex == 0 ? lastIndex : firstIndex;
                }
                batches.add(new StoredBatch(
                        disk, segmentBytes, position, scanner.getPaddedLength(), firstIndex, lastIndex));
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
        return firstIndex <= index && index <= lastIndex;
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
}
