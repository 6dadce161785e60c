package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the download of a peer's snapshot from needing the space of two states. It blocks, and belongs to one worker. */
public final class DownloadPlanner {
    private static final Logger LOG = LoggerFactory.getLogger(DownloadPlanner.class);

    private final Disk disk;
    private final StoreConfig config;
    private final SegmentScanner scanner;

    /** The source may replace its snapshot while these are read, so the next attempt must not read them again. */
    private final Set<FileExtent> verifiedFiles = new HashSet<>();

    public DownloadPlanner(Disk disk, StoreConfig config) {
        this.disk = disk;
        this.config = config;
        this.scanner = new SegmentScanner(disk, config);
    }

    /**
     * Returns the full segments of {@code snapshot} that this disk holds, and makes them durable.
     *
     * @param scrubbedFiles the files that are not read here, because the scrub repairs them before and after the install
     */
    public List<FileExtent> planDownload(List<FileExtent> snapshot, Set<FileExtent> scrubbedFiles) {
        List<FileExtent> heldFiles = new ArrayList<>();
        long downloadBytes = 0;
        for (FileExtent extent : snapshot) {
            if (isFullLocalSegment(extent) && (scrubbedFiles.contains(extent) || verifySegment(extent))) {
                try (DiskFile file = disk.openFile(extent.path())) {
                    file.sync();
                }
                heldFiles.add(extent);
            } else {
                downloadBytes += extent.length();
            }
        }
        disk.syncDirectory(SegmentFormat.DIRECTORY);
        if (disk.getUsableBytes() < downloadBytes + config.segmentSize()) {
            deleteReclaimedSegments(snapshot);
        }
        return heldFiles;
    }

    /** A compacted file is local to its matcher, and a replay rewrites the end of the last segment. */
    private boolean isFullLocalSegment(FileExtent extent) {
        if (SegmentFormat.parseSegmentIndex(extent.path()) < 0
                || SegmentFormat.isCompacted(extent.path())
                || SegmentFormat.getContentLength(extent, config) != config.segmentSize()) {
            return false;
        }
        try (DiskFile file = disk.openExistingDirectFile(extent.path())) {
            return file.getSize() == extent.length();
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    private boolean verifySegment(FileExtent extent) {
        return verifiedFiles.contains(extent) || (isIntact(extent) && verifiedFiles.add(extent));
    }

    private boolean isIntact(FileExtent extent) {
        return LongStream.iterate(0, offset -> offset < config.segmentSize(), offset -> offset + config.writeSize())
                .allMatch(offset -> scanner.isNextSliceIntact(extent, extent.path(), offset));
    }

    /** The committed log has reclaimed each earlier segment that {@code snapshot} lacks, so none holds a last copy. */
    private void deleteReclaimedSegments(List<FileExtent> snapshot) {
        NavigableSet<Long> liveIndexes = new TreeSet<>();
        snapshot.forEach(extent -> liveIndexes.add(SegmentFormat.parseSegmentIndex(extent.path())));
        for (String name : disk.listFiles(SegmentFormat.DIRECTORY)) {
            String path = SegmentFormat.DIRECTORY + "/" + name;
            long index = SegmentFormat.parseSegmentIndex(path);
            if (index >= 0 && !liveIndexes.contains(index) && liveIndexes.higher(index) != null) {
                LOG.info("Deleting {}, which the cluster has reclaimed, to make space for a snapshot download", path);
                disk.deleteFile(path);
            }
        }
    }
}
