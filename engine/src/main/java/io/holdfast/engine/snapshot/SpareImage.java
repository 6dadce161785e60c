package io.holdfast.engine.snapshot;

import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import java.util.List;

/**
 * The file of an obsolete image, which the next image overwrites. Freeing its blocks would delay the log more than writing
 * them does; see journal/decisions/restarts.md. Its stale blocks have another log index and write ID. Every method blocks.
 */
public final class SpareImage {
    public static final String PATH = SegmentFormat.DIRECTORY + "/spare.tmp";

    /** A smaller file is freed in a few steps. */
    private static final int MIN_BLOCK_COUNT = 128;

    private SpareImage() {}

    /** Makes space for the download of {@code snapshot}, at once if a gradual deletion could be too late. */
    public static void deleteFile(Disk disk, List<FileExtent> snapshot) {
        if (!disk.hasFile(PATH)) {
            return;
        }
        if (disk.getUsableBytes()
                < snapshot.stream().mapToLong(FileExtent::length).sum()) {
            try (DiskFile file = disk.openFile(PATH)) {
                file.truncate(0);
                file.sync();
            }
        }
        disk.deleteFile(PATH);
    }

    /** Returns false if the file must be deleted instead. One longer than {@code successor} is not kept, because no image is truncated. */
    static boolean tryKeepFile(Disk disk, SnapshotConfig config, String obsoletePath, FileExtent successor) {
        long minSize = (long) MIN_BLOCK_COUNT * config.blockSize();
        if (successor.length() < minSize || disk.hasFile(PATH) || disk.isShared(obsoletePath)) {
            return false;
        }
        long size;
        try (DiskFile file = disk.openFile(obsoletePath)) {
            size = file.getSize();
        }
        boolean isKept = size >= minSize && size <= successor.length();
        if (isKept) {
            disk.renameFile(obsoletePath, PATH);
        }
        return isKept;
    }

    /** Moves the spare file, if there is one, to {@code imagePath}, unless that image is being written again. */
    static void takeFile(Disk disk, String imagePath) {
        if (disk.hasFile(PATH) && !disk.hasFile(imagePath)) {
            disk.renameFile(PATH, imagePath);
        }
    }
}
