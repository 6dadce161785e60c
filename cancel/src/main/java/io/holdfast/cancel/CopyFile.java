package io.holdfast.cancel;

import io.holdfast.platform.ChunkFile;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileCompaction;
import io.holdfast.platform.UnsupportedVersionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The copies from one gateway, as chunks of length-prefixed HeldRequests. All calls block. */
final class CopyFile {
    private static final Logger LOG = LoggerFactory.getLogger(CopyFile.class);
    private static final String DIRECTORY = "held";

    /** The version is in the file's name, where no damage can change it. */
    private static final int FORMAT_VERSION = 1;

    private static final Pattern NAME_PATTERN = Pattern.compile("gateway-(\\d{1,9})\\.v(\\d{1,9})");

    final String path;

    private final Disk disk;
    private final LongSupplier freeBudgetBytes;
    private final ByteBuffer chunk = ChunkFile.allocateBuffer(ChunkFile.HEADER_LENGTH + CopyStore.MAX_BATCH_LENGTH);

    /** A power loss would bring back the file from before a compaction, also from one by the previous process. */
    private boolean mayRenameBeUnsynced = true;

    CopyFile(Disk disk, int gatewayIndex, LongSupplier freeBudgetBytes) {
        this.freeBudgetBytes = freeBudgetBytes;
        this.disk = disk;
        path = DIRECTORY + "/gateway-" + gatewayIndex + ".v" + FORMAT_VERSION;
    }

    /** Returns the gateways that have a file on {@code disk}. */
    static List<Integer> listGatewayIndexes(Disk disk) {
        List<Integer> gatewayIndexes = new ArrayList<>();
        for (String name : disk.listFiles(DIRECTORY)) {
            Matcher parts = NAME_PATTERN.matcher(name);
            if (parts.matches()) {
                int version = Integer.parseInt(parts.group(2));
                if (version != FORMAT_VERSION) {
                    throw new UnsupportedVersionException(
                            "the file " + DIRECTORY + "/" + name, version, FORMAT_VERSION, FORMAT_VERSION);
                }
                gatewayIndexes.add(Integer.parseInt(parts.group(1)));
            }
        }
        return gatewayIndexes;
    }

    long getSize() {
        try (DiskFile file = disk.openFile(path)) {
            return file.getSize();
        }
    }

    /** Writes one chunk for each of {@code batches} durably, and returns the offset at which they end. */
    long writeBatches(long offset, List<byte[]> batches, int gatewayCount) {
        // The files of all gateways together take at most half of the space that would be free without them.
        if (offset >= Math.min(disk.getUsableBytes(), freeBudgetBytes.getAsLong()) / gatewayCount) {
            throw new UncheckedIOException(new IOException("the file has reached its share of the disk"));
        }
        long endOffset;
        try (DiskFile file = disk.openFile(path)) {
            endOffset = ChunkFile.writeAndSyncChunks(file, chunk, offset, batches);
        }
        if (offset == 0 || mayRenameBeUnsynced) {
            disk.syncDirectory(DIRECTORY);
            disk.syncDirectory("");
            mayRenameBeUnsynced = false;
        }
        return endOffset;
    }

    /** Adds the requests of as many intact chunks as fit to {@code target}, and returns the offset after them. */
    long readBatches(long offset, long endOffset, ByteBuffer target) {
        long nextOffset = offset;
        try (DiskFile file = disk.openFile(path)) {
            while (nextOffset < endOffset && target.remaining() >= CopyStore.MAX_BATCH_LENGTH) {
                long chunkOffset = ChunkFile.findChunk(file, chunk, nextOffset, endOffset);
                if (chunkOffset != nextOffset) {
                    LOG.warn("the file {} is torn or damaged from offset {} to {}", path, nextOffset, chunkOffset);
                }
                if (chunkOffset == endOffset) {
                    return endOffset;
                }
                nextOffset = chunkOffset + chunk.limit();
                target.put(chunk.position(ChunkFile.HEADER_LENGTH));
            }
        }
        return nextOffset;
    }

    /** Moves the chunks from {@code startOffset} on to the start of the file. */
    void dropPrefix(long startOffset, long endOffset) {
        mayRenameBeUnsynced = true;
        FileCompaction.compactFile(disk, path, startOffset, endOffset, /* targetOffset= */ 0, (_, _) -> {});
    }

    /** The deletion need not be durable, because a copy that is submitted again changes nothing. */
    void deleteFile() {
        disk.deleteFile(path);
    }
}
