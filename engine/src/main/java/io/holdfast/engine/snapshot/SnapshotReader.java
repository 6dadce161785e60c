package io.holdfast.engine.snapshot;

import io.holdfast.engine.memory.Chunk;
import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Loads a snapshot image into an empty state memory. It blocks, so it runs on a worker. */
public final class SnapshotReader {
    private final ChunkAllocator allocator;
    private final int blockSize;
    private final StateMemory memory;
    private final List<PagedRegion> regions = new ArrayList<>();

    public SnapshotReader(ChunkAllocator allocator, SnapshotConfig config, StateMemory memory) {
        this.allocator = allocator;
        this.blockSize = config.blockSize();
        this.memory = memory;
    }

    /** Throws if the image is missing, truncated, corrupt or of another format version. */
    public void readImage(Disk disk, FileExtent image) throws IOException {
        long logIndex = SnapshotFiles.parseLogIndex(image.path());
        if (!disk.hasFile(image.path()) || image.length() <= 0 || image.length() % blockSize != 0) {
            throw new IOException("snapshot image is missing or is not whole blocks: " + image);
        }
        Chunk chunk = allocator.allocateChunk();
        try (DiskFile file = allocator.openFile(disk, image.path())) {
            if (file.getSize() < image.length()) {
                throw new IOException("snapshot image is truncated to " + file.getSize() + " bytes: " + image);
            }
            for (long position = 0; position < image.length(); position += allocator.getChunkSize()) {
                int length = (int) Math.min(allocator.getChunkSize(), image.length() - position);
                file.read(chunk.slice(0, length), position);
                for (int offset = 0; offset < length; offset += blockSize) {
                    long blockPosition = position + offset;
                    boolean isLast = blockPosition + blockSize == image.length();
                    new SnapshotBlock(chunk.slice(offset, blockSize))
                            .readEntries(logIndex, (int) (blockPosition / blockSize), isLast, this::loadEntry);
                }
            }
        } finally {
            allocator.freeChunk(chunk);
        }
    }

    /** The names come first, in the order of their region indexes. */
    private void loadEntry(int regionIndex, long address, DirectBuffer buffer, int offset, int length) {
        if (address == SnapshotBlock.NAME_ADDRESS) {
            regions.add(memory.getRegion(buffer.getStringWithoutLengthUtf8(offset, length)));
        } else {
            regions.get(regionIndex).putBytes(address, buffer, offset, length);
        }
    }
}
