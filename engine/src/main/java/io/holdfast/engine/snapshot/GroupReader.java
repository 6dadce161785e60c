package io.holdfast.engine.snapshot;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads the entries of an image one parity group at a time, and changes no file. It blocks, and belongs to one thread. */
final class GroupReader {
    private final FileExtent image;
    private final int blockSize;
    private final ImageFile imageFile;

    private final ByteBuffer groupBytes;
    private final ByteBuffer entries;

    /** Throws as {@link ImageFile} does. */
    GroupReader(Disk disk, SnapshotConfig config, FileExtent image, Arena arena) throws IOException {
        this.image = image;
        blockSize = config.blockSize();
        imageFile = new ImageFile(disk, config);
        imageFile.selectImage(image, image.path());

        groupBytes = arena.allocate((long) ImageFile.GROUP_BLOCK_COUNT * blockSize, DiskFile.BLOCK_SIZE)
                .asByteBuffer();
        entries = arena.allocate(blockSize).asByteBuffer();
    }

    int getWriteId() {
        return imageFile.getWriteId();
    }

    int getGroupCount() {
        return Math.ceilDiv(imageFile.getBlockCount(), ImageFile.GROUP_BLOCK_COUNT);
    }

    void readGroup(int groupIndex, SnapshotBlock.EntryHandler handler) throws IOException {
        ByteBuffer payload = readPayload(groupIndex * ImageFile.GROUP_BLOCK_COUNT);
        if (!imageFile.isCompressed()) {
            SnapshotBlock.readEntries(payload, handler);
        } else if (readFrames(payload, handler) != (groupIndex == getGroupCount() - 1)) {
            // A second write of one image has another length, and a crash can leave it under the first one's extent.
            throw new IOException(image.path() + " does not end at length " + image.length());
        }
    }

    /** Verifies the data blocks of a group, and joins their payloads at the start of the buffer. */
    private ByteBuffer readPayload(int firstBlockNumber) throws IOException {
        int blockCount = Math.min(ImageFile.GROUP_BLOCK_COUNT, imageFile.getBlockCount() - firstBlockNumber);
        boolean isRead = true;
        try (DiskFile file = imageFile.openFile()) {
            for (int index = 0; index < blockCount; index += ImageFile.BLOCKS_PER_READ) {
                int length = Math.min(ImageFile.BLOCKS_PER_READ, blockCount - index) * blockSize;
                isRead &=
                        imageFile.tryRead(file, groupBytes.slice(index * blockSize, length), firstBlockNumber + index);
            }
        }
        ByteBuffer payload = groupBytes.duplicate().order(ByteOrder.LITTLE_ENDIAN);
        for (int index = 0; index < blockCount; index++) {
            int blockNumber = firstBlockNumber + index;
            if (!imageFile.isParityBlock(blockNumber)) {
                SnapshotBlock block = new SnapshotBlock(groupBytes.slice(index * blockSize, blockSize));
                boolean isIntact = isRead && imageFile.isIntact(block, blockNumber);
                ByteBuffer source = (isIntact ? block : imageFile.recoverBlock(blockNumber)).getStoredPayload();
                // Unlike ByteBuffer.put, this copy is defined for ranges that overlap.
                MemorySegment.ofBuffer(payload).copyFrom(MemorySegment.ofBuffer(source));
                payload.position(payload.position() + source.remaining());
            }
        }
        return payload.flip();
    }

    /** Returns whether the frames include the end of the image. */
    private boolean readFrames(ByteBuffer frames, SnapshotBlock.EntryHandler handler) throws IOException {
        try (ZstdDecompressCtx decompressor = new ZstdDecompressCtx()) {
            while (frames.remaining() >= Integer.BYTES) {
                int length = frames.getInt();
                if (length <= 0 || length > frames.remaining()) {
                    return length == 0 && !frames.hasRemaining();
                }
                decompressor.decompress(entries.clear(), frames.slice(frames.position(), length));
                SnapshotBlock.readEntries(entries.flip(), handler);
                frames.position(frames.position() + length);
            }
            return false;
        } catch (ZstdException e) {
            throw new IOException(image.path() + " has a corrupt frame: " + e.getMessage(), e);
        }
    }
}
