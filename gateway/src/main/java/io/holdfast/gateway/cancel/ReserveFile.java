package io.holdfast.gateway.cancel;

import io.holdfast.cancel.CopyStore;
import io.holdfast.platform.ChunkFile;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A preallocated file: chunks of length-prefixed HeldRequests, up to the first invalid one. All calls block. */
final class ReserveFile {
    static final String PATH = "held-reserve.v1";

    private static final int ZEROS_LENGTH = 64 * 1024;

    private final Disk disk;
    private final int capacity;
    private final ByteBuffer chunk = ChunkFile.allocateBuffer(ChunkFile.HEADER_LENGTH + CopyStore.MAX_BATCH_LENGTH);

    ReserveFile(Disk disk, int capacity) {
        this.disk = disk;
        this.capacity = capacity;
    }

    /** Returns the offset at which the batches end. */
    long readBatches(Consumer<DirectBuffer> consumer) {
        if (!disk.hasFile(PATH)) {
            return 0;
        }
        long offset = 0;
        try (DiskFile file = disk.openFile(PATH)) {
            while (ChunkFile.readChunk(file, chunk, offset)) {
                consumer.accept(
                        new UnsafeBuffer(chunk, ChunkFile.HEADER_LENGTH, chunk.limit() - ChunkFile.HEADER_LENGTH));
                offset += chunk.limit();
            }
        }
        return offset;
    }

    /** Writes one chunk for each of {@code batches} durably, and returns the offset at which they end. */
    long writeBatches(long offset, List<byte[]> batches) {
        try (DiskFile file = disk.openFile(PATH)) {
            return ChunkFile.writeAndSyncChunks(file, chunk, offset, batches);
        }
    }

    /** Drops the batches, and allocates what the file lacks of its capacity. Returns the offset of the next batch. */
    long resetFile() {
        ByteBuffer zeros = ByteBuffer.allocate(ZEROS_LENGTH);
        try (DiskFile file = disk.openFile(PATH)) {
            file.write(zeros.limit(DiskFile.BLOCK_SIZE), 0);
            for (long offset = file.getSize(); offset < capacity; offset += ZEROS_LENGTH) {
                file.write(zeros.clear().limit((int) Math.min(ZEROS_LENGTH, capacity - offset)), offset);
            }
            file.sync();
        }
        disk.syncDirectory("");
        return 0;
    }
}
