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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Loads a snapshot image into an empty state memory, and changes no file. It blocks, so it runs on a worker. */
public final class SnapshotReader {
    private final Disk disk;
    private final ChunkAllocator allocator;
    private final int blockSize;
    private final ImageFile imageFile;
    private final StateMemory memory;
    private final List<PagedRegion> regions = new ArrayList<>();
    private final Map<String, Integer> layoutVersions = new LinkedHashMap<>();

    public SnapshotReader(Disk disk, ChunkAllocator allocator, SnapshotConfig config, StateMemory memory) {
        this.disk = disk;
        this.allocator = allocator;
        this.blockSize = config.blockSize();
        this.imageFile = new ImageFile(disk, config);
        this.memory = memory;
    }

    /** Returns the layout version of each region by name. Throws as {@link ImageFile} does. */
    public Map<String, Integer> readImage(FileExtent image) throws IOException {
        imageFile.selectImage(image, image.path());
        int blocksPerChunk = allocator.getChunkSize() / blockSize;
        Chunk chunk = allocator.allocateChunk();
        try (DiskFile file = allocator.openFile(disk, image.path())) {
            for (int first = 0; first < imageFile.getBlockCount(); first += blocksPerChunk) {
                loadBlocks(file, chunk, first, Math.min(blocksPerChunk, imageFile.getBlockCount() - first));
            }
        } finally {
            allocator.freeChunk(chunk);
        }
        return layoutVersions;
    }

    private void loadBlocks(DiskFile file, Chunk chunk, int firstBlockNumber, int count) throws IOException {
        boolean isRead = imageFile.tryRead(file, chunk.slice(0, count * blockSize), firstBlockNumber);
        for (int index = 0; index < count; index++) {
            int blockNumber = firstBlockNumber + index;
            if (!imageFile.isParityBlock(blockNumber)) {
                SnapshotBlock block = new SnapshotBlock(chunk.slice(index * blockSize, blockSize));
                boolean isIntact = isRead && imageFile.isIntact(block, blockNumber);
                (isIntact ? block : imageFile.recoverBlock(blockNumber)).readEntries(this::loadEntry);
            }
        }
    }

    /** The names come first, in the order of their region indexes. */
    private void loadEntry(int regionIndex, long address, DirectBuffer buffer, int offset, int length) {
        if (address < 0) {
            String name = buffer.getStringWithoutLengthUtf8(offset, length);
            layoutVersions.put(name, (int) -address);
            regions.add(memory.getRegion(name));
        } else {
            regions.get(regionIndex).putBytes(address, buffer, offset, length);
        }
    }
}
