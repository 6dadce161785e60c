package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import java.io.UncheckedIOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Frees the space of the uncompressed files that an interrupted replay has left beside their compressed ones. It blocks. */
public final class RedundantSegments {
    private static final Logger LOG = LoggerFactory.getLogger(RedundantSegments.class);

    private RedundantSegments() {}

    /** Deletes each uncompressed file after {@code snapshot} whose bytes are all in its compressed file. */
    public static void deleteFiles(Disk disk, StoreConfig config, List<FileExtent> snapshot) {
        long firstIndex = SegmentFormat.countSegments(snapshot);
        try {
            for (String name : disk.listFiles(SegmentFormat.DIRECTORY)) {
                String path = SegmentFormat.DIRECTORY + "/" + name;
                long index = SegmentFormat.parseSegmentIndex(path);
                if (path.startsWith(SegmentFormat.PATH_PREFIX)
                        && index >= firstIndex
                        && disk.hasFile(SegmentFormat.getCompressedPath(index))
                        && isRedundant(disk, config, index)) {
                    disk.deleteFile(path);
                }
            }
        } catch (UncheckedIOException e) {
            LOG.debug("cannot delete the redundant segments, which the replay overwrites", e);
        }
    }

    /** Zeros are bytes that were not yet written. An unreadable block also reads as zeros, but may hold other records. */
    private static boolean isRedundant(Disk disk, StoreConfig config, long segmentIndex) {
        FileWindow plainBytes = new FileWindow(disk, config.writeSize());
        SegmentWindow compressedBytes = new SegmentWindow(disk, config);
        plainBytes.selectFile(SegmentFormat.getPath(segmentIndex));
        compressedBytes.selectFile(SegmentFormat.getCompressedPath(segmentIndex), /* isFileCompressed= */ true);
        for (long offset = 0; offset < config.segmentSize(); offset += Long.BYTES) {
            long word = plainBytes.getBuffer().getLong(plainBytes.loadBytes(offset));
            if (word != 0 && word != compressedBytes.getBuffer().getLong(compressedBytes.loadBytes(offset))) {
                return false;
            }
        }
        return plainBytes.getUnreadableBlockCount() == 0;
    }
}
