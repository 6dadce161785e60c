package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.ScrubCounters;
import io.holdfast.platform.Worker;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a store's damaged slices, one at a time. It collects the intact local records, lets its caller fetch the others,
 * and writes the slice only once it has every needed one that is not lost.
 */
public final class StoreRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(StoreRepairer.class);
    private static final long BYTES_PER_SECOND = 64 << 20;
    private static final long RETRY_DELAY_NS = 50_000_000;
    private static final String TEMPORARY_PATH = SegmentFormat.DIRECTORY + "/repair.tmp";

    private enum Phase {
        SCANNING,
        READING,
        FETCHING,
        WRITING
    }

    private final Environment environment;
    private final StoreConfig config;
    private final RecordSource source;
    private final Worker compactionWorker;
    private final SegmentPatcher patcher;
    private final IoPacer pacer;
    private final ScrubCounters counters;
    private @Nullable Target target;
    private @Nullable SliceRepair repair;
    private @Nullable MissingRecord missingRecord;
    private Phase phase = Phase.SCANNING;
    private boolean hasReadBackFailed;

    private record Target(ReportStore store, RetainedRecords.Factory scanFactory) {}

    public StoreRepairer(
            Environment environment,
            StoreConfig config,
            RecordSource source,
            Worker compactionWorker,
            ScrubCounters counters) {
        this.counters = counters;
        this.environment = environment;
        this.config = config;
        this.source = source;
        this.compactionWorker = compactionWorker;
        this.patcher = new SegmentPatcher(environment.getDisk(), config);
        this.pacer = new IoPacer(environment, BYTES_PER_SECOND);
    }

    /** Abandons the repairs of the previous store. */
    public void setStore(ReportStore store, RetainedRecords.Factory scanFactory) {
        if (target != null) {
            target.store.damagedSlices.clear();
        }
        store.damagedSlices.setCounters(counters);
        target = new Target(store, scanFactory);
        endRepair();
    }

    /** Returns the record that the running repair waits for, or null. */
    public @Nullable MissingRecord getMissingRecord() {
        return missingRecord;
    }

    /** Takes the records that a peer's {@link RecordSource} has encoded. */
    public void addRecords(byte[] encodedRecords) {
        if (target != null && repair != null && phase == Phase.FETCHING) {
            repair.addRecords(encodedRecords);
            fetchOrWrite(target.store, repair);
        }
    }

    /**
     * Takes the missing record, which no matcher has, for reclaimed if it is a repeated notice or reject of a reclaimed day. The
     * repair then starts again without it. Returns false for any other record.
     */
    public boolean tryMarkReclaimed() {
        if (target == null
                || repair == null
                || missingRecord == null
                || !repair.mayBeReclaimed(missingRecord.range().start())) {
            return false;
        }
        LOG.warn(
                "No matcher has the repeated notice or reject of a reclaimed day in {}; a resend gap-fills it",
                missingRecord.description());
        target.store.reclaimedPositions.add(missingRecord.range().start());
        endRepair();
        return true;
    }

    /** Continues without the missing record, which no matcher has. The slice stays damaged, and is archived without it. */
    public void skipLostRecord() {
        if (target != null && repair != null && missingRecord != null) {
            repair.skipRange(missingRecord.range());
            fetchOrWrite(target.store, repair);
        }
    }

    /** Like {@link #postponeRepair}, but first gives the file its full length, so that a peer can download the snapshot. */
    public void extendFileAndPostpone() {
        SliceRepair current = repair;
        if (target == null || current == null) {
            return;
        }
        Runnable postpone = () -> {
            if (current.equals(repair)) {
                postponeRepair(environment.getClock().getNanoTime());
            }
        };
        missingRecord = null;
        phase = Phase.WRITING;
        if (!current.isCompacted && !current.records.hasReadFailure()) {
            target.store.extendSegment(current.slice / config.segmentSize(), postpone);
        } else {
            postpone.run();
        }
    }

    /** Gives up on the missing record until its slice has its next turn, which reads a compressed or compacted file whole again. */
    public void postponeRepair(long nowNs) {
        long fileLength = repair == null || repair.replacement == null ? 0 : repair.replacement.length();
        pacer.pause(RETRY_DELAY_NS + TimeUnit.SECONDS.toNanos(fileLength) / IoPacer.SCRUB_BYTES_PER_SECOND, nowNs);
        endRepair();
    }

    public int doWork(long nowNs) {
        if (target == null || target.store.damagedSlices.isEmpty()) {
            return 0;
        }
        ReportStore store = target.store;
        if (repair == null && pacer.isDue(nowNs)) {
            long slice = store.damagedSlices.rotateQueue();
            if (!store.getSegments().isLive(slice / config.segmentSize())) {
                store.damagedSlices.removeSlice(slice, false);
                return 1;
            }
            pacer.onTransferred(config.writeSize(), nowNs);
            repair = new SliceRepair(store, config, slice, target.scanFactory);
            phase = Phase.SCANNING;
        }
        SliceRepair current = repair;
        if (current == null || phase != Phase.SCANNING) {
            return 0;
        }
        if (current.scanReferences()) {
            phase = Phase.READING;
            source.startRead(store, current.range, current.records, current::readLocalRecords, () -> {
                if (current.equals(repair)) {
                    fetchOrWrite(store, current);
                }
            });
        }
        return 1;
    }

    private void fetchOrWrite(ReportStore store, SliceRepair current) {
        missingRecord = current.findMissingRecord();
        store.damagedSlices.setWaitingForPeers(current.slice, missingRecord != null || current.hasLostRecord());
        phase = missingRecord == null ? Phase.WRITING : Phase.FETCHING;
        if (missingRecord != null) {
            return;
        }
        Consumer<Boolean> onWritten = isReadable -> finishRepair(store, current, isReadable);
        FileExtent replacement = current.replacement;
        if (current.hasLostRecord()) {
            // A peer accepts a compacted file only without damage, so that is written once in any case.
            boolean isFirstLoss = store.damagedSlices.markLostRecord(current.slice, current.lostRanges);
            if (!current.hasFetchedRecord() && !(isFirstLoss && replacement != null)) {
                extendFileAndPostpone();
                return;
            }
        }
        if (replacement != null) {
            compactionWorker.submit(new ResultTask<>(() -> replaceFile(replacement, current.records), length -> {
                long segmentIndex = current.slice / config.segmentSize();
                if (length > replacement.length() && store.isCurrentFile(segmentIndex, replacement)) {
                    store.files.setReplacement(segmentIndex, new FileExtent(replacement.path(), length));
                }
                onWritten.accept(length > 0);
            }));
        } else if (!store.tryRewriteSlice(current.range, current.records, patcher, onWritten)) {
            endRepair();
        }
    }

    private void finishRepair(ReportStore store, SliceRepair finished, boolean isReadable) {
        if (!finished.equals(repair)) {
            return;
        }
        if (!isReadable && !hasReadBackFailed) {
            LOG.warn(
                    "{} is still unreadable after its repair, which will be repeated",
                    store.describePosition(finished.slice));
        }
        hasReadBackFailed = !isReadable;
        if (hasReadBackFailed || finished.hasLostRecord()) {
            postponeRepair(environment.getClock().getNanoTime());
        } else {
            store.damagedSlices.removeSlice(finished.slice, finished.isSparse());
            endRepair();
            if (store.damagedSlices.isEmpty()) {
                LOG.info("Repaired {}; no damaged report is left", store.describePosition(finished.slice));
            }
        }
    }

    private void endRepair() {
        if (target != null && repair != null) {
            target.store.damagedSlices.onRepairEnded(repair.slice);
        }
        repair = null;
        missingRecord = null;
    }

    /**
     * Runs on the worker, and returns the new file's length, or 0 if that is unreadable. It keeps the path and the length under which
     * the snapshot lists it. Only a compressed file can grow, if it has regained records or another library version has written it.
     */
    private long replaceFile(FileExtent file, RecordSet records) {
        Disk disk = environment.getDisk();
        long segmentIndex = SegmentFormat.parseSegmentIndex(file.path());
        long length = file.length();
        if (SegmentFormat.isCompressed(file.path())) {
            length = new CompressedSegmentWriter(disk, config)
                    .writeRecords(TEMPORARY_PATH, segmentIndex, records, length);
        } else {
            try (CompactedSegmentWriter writer = new CompactedSegmentWriter(disk, config, TEMPORARY_PATH)) {
                writer.writeIndex(segmentIndex, records.getLocators());
                records.forEachRecord(writer);
                writer.finishFile(length);
            }
        }
        try (DiskFile written = disk.openDirectFile(TEMPORARY_PATH)) {
            written.read(ByteBuffer.allocate(DiskFile.BLOCK_SIZE), 0);
        } catch (UncheckedIOException e) {
            return 0;
        }
        disk.renameFile(TEMPORARY_PATH, file.path());
        disk.syncDirectory(SegmentFormat.DIRECTORY);
        return length;
    }
}
