package io.holdfast.engine.store;

import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.pipeline.Stage;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An append-only sequence of messages. Every replica gives a message the same {@link Locator}. */
public final class ReportStore {
    public static final long NO_TAG = Long.MIN_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(ReportStore.class);
    private static final DirectBuffer PADDING = new UnsafeBuffer(new byte[RecordFormat.MAX_SIZE]);

    final DamagedSlices damagedSlices = new DamagedSlices();
    final ReplacementFiles files;

    /** The records that the state still names, although a close under cluster version 4 has reclaimed them on every matcher. */
    final LongHashSet reclaimedPositions = new LongHashSet();

    private final Disk disk;
    private final Worker writeWorker;
    private final StoreConfig config;
    private final SegmentTable segments;
    private final StoreSizes sizes;
    private final MemoryTail tail;
    private final SegmentWriter writer;
    private final ChecksumQueue checksums = new ChecksumQueue();
    private final RecordFormat format = new RecordFormat();
    private final UnsafeBuffer paddedMessage = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final UnsafeBuffer record = new UnsafeBuffer(new byte[RecordFormat.MAX_SIZE]);
    /** The tail's bytes below it come from the disk unverified, so they are read and checked like older ones. */
    private final long restoredPosition;

    /** The last reclaim pass that this replica's compacted files reflect. */
    private long compactedPass;

    private BooleanSupplier isHistoryForked = () -> false;
    private PurgedRecords purgedRecords = (_, _) -> {};

    private IntSupplier clusterVersion = () -> ClusterVersion.V1;
    private int segmentBytesLeft;

    /** Over restored memory, {@link #recoverFiles} must follow. */
    public ReportStore(
            StateMemory memory, ChunkAllocator allocator, Disk disk, Worker writeWorker, StoreConfig config) {
        this.disk = disk;
        this.writeWorker = writeWorker;
        this.config = config;
        this.segments = new SegmentTable(memory, config.segmentSize());
        this.files = new ReplacementFiles(config.segmentSize());
        this.sizes = new StoreSizes(segments, files, config.segmentSize());
        long endPosition = segments.getEndPosition();
        this.tail = new MemoryTail(
                allocator, config.tailSize(), endPosition - endPosition % DiskFile.BLOCK_SIZE, checksums::startChunk);
        this.restoredPosition = endPosition;
        this.writer = new SegmentWriter(disk, writeWorker, allocator, config, tail);
        this.segmentBytesLeft = Math.floorMod(-endPosition, config.segmentSize());
    }

    public SegmentTable getSegments() {
        return segments;
    }

    /** Returns the message's locator. It never refuses: the caller checks {@link #isBackPressured} between steps. */
    public long appendMessage(DirectBuffer buffer, int offset, int length) {
        return appendMessage(buffer, offset, length, NO_TAG);
    }

    /** The {@link ChecksumListener} receives {@code tag} with the record's checksum. */
    public long appendMessage(DirectBuffer buffer, int offset, int length, long tag) {
        if (length > Messages.MAX_REQUEST_LENGTH) {
            throw new IllegalArgumentException("message exceeds MAX_REQUEST_LENGTH: length=" + length);
        }
        int paddedLength = Locator.roundUpLength(length);
        if (paddedLength != length) {
            paddedMessage.putBytes(0, buffer, offset, length);
            paddedMessage.setMemory(length, paddedLength - length, (byte) 0);
            return appendMessage(paddedMessage, 0, paddedLength, tag);
        }
        int recordSize = RecordFormat.HEADER_SIZE + length;
        // From cluster version 4, no record starts so near the end that zeros in its place would pass for padding.
        if (recordSize > segmentBytesLeft
                || (segmentBytesLeft < RecordFormat.MAX_SIZE && clusterVersion.getAsInt() >= ClusterVersion.V4)) {
            startSegment();
        }
        long locator = Locator.packLocator(tail.getEndPosition(), length);
        if (tail.fitsLastChunk(recordSize)) {
            tail.appendAfterGap(RecordFormat.HEADER_SIZE, buffer, offset, length);
            checksums.addRecord(locator, tag);
        } else {
            checksums.addResult(format.encodeRecord(record, locator, buffer, offset), tag);
            tail.appendBytes(record, 0, recordSize);
        }
        segmentBytesLeft -= recordSize;
        segments.setEndPosition(tail.getEndPosition());
        return locator;
    }

    /** Queues the memory of about the next {@code messageCount} messages. */
    public void prefetchEnd(int messageCount, PrefetchQueue queue) {
        tail.prefetchEnd(messageCount * RecordFormat.MAX_SIZE / 8, queue);
    }

    /** Passes {@code tag} to the {@link ChecksumListener} after the checksums of the records so far. */
    public void appendMarker(long tag) {
        checksums.addResult(0, tag);
    }

    public void setClusterVersion(IntSupplier clusterVersion) {
        this.clusterVersion = clusterVersion;
    }

    /** {@code isHistoryForked} tells whether the log has ever been through a forced recovery. */
    public void setHistoryForked(BooleanSupplier isHistoryForked) {
        this.isHistoryForked = isHistoryForked;
    }

    public void setPurgedRecords(PurgedRecords purgedRecords) {
        this.purgedRecords = purgedRecords;
    }

    PurgedRecords getPurgedRecords() {
        return purgedRecords;
    }

    public void setChecksumListener(ChecksumListener listener) {
        checksums.setListener(listener);
    }

    public Stage getChecksumStage() {
        return checksums.stage;
    }

    /** Completes every record, and passes the remaining checksums to the listener. */
    public void flushChecksums() {
        checksums.flush();
    }

    public boolean isBackPressured() {
        return tail.getEndPosition() - tail.getWrittenPosition() > config.maxUnwrittenSize();
    }

    public boolean isInMemory(long locator) {
        return Locator.getPosition(locator) >= Math.max(tail.getStartPosition(), restoredPosition);
    }

    public boolean isAllInMemory() {
        return Math.max(tail.getStartPosition(), restoredPosition) == 0;
    }

    /** Copies a message for which {@link #isInMemory} holds. */
    public void copyMessage(long locator, MutableDirectBuffer target, int offset) {
        tail.getBytes(
                Locator.getPosition(locator) + RecordFormat.HEADER_SIZE,
                target,
                offset,
                Locator.getMessageLength(locator));
    }

    /** With a backlog, the writer gets larger tasks, because waking it costs as much as 30 orders. */
    public void doWork(boolean hasBacklog) {
        tail.setBacklog(hasBacklog);
        if (isBackPressured()) {
            flushChecksums();
        }
        writer.setCompletePosition(
                checksums.findCompletePosition(tail.getEndPosition()), hasBacklog && !isBackPressured());
        writer.doWork();
    }

    /** Returns the extents that a snapshot of the present state needs, before {@link #applyReplacements}. */
    public List<FileExtent> getExtents() {
        return getExtents(segments.getEndPosition());
    }

    /** Returns the current files, each up to where the records that start in it are on disk whole. */
    public List<FileExtent> getWrittenExtents() {
        return applyReplacements(getExtents(getReadablePosition()));
    }

    /** Returns the position below which every record that starts there is on disk whole. */
    long getReadablePosition() {
        return Math.max(
                Math.max(restoredPosition, writer.getSyncedPosition()),
                tail.getWrittenPosition() - RecordFormat.MAX_SIZE);
    }

    /** Queues the repair of the slices in which the record at {@code position} can lie, whatever its length. */
    public void markMissingRecord(long position) {
        markDamaged(Math.max(position - position % config.segmentSize(), position - RecordFormat.MAX_SIZE), true);
        markDamaged(Math.min(position + RecordFormat.MAX_SIZE, segments.getEndPosition() - 1), true);
    }

    /** Tells whether every matcher has found a record damaged where the one at {@code position} can lie. */
    public boolean isRecordLost(long position) {
        return files.isCompressed(position / config.segmentSize())
                ? damagedSlices.isInLostRange(getSlice(position), position)
                : damagedSlices.hasLostRecord(getSlice(position))
                        || damagedSlices.hasLostRecord(getSlice(position + RecordFormat.MAX_SIZE));
    }

    /** Tells whether the record's segment is deleted, or a repair has found that every matcher has reclaimed the record. */
    public boolean isReclaimed(long locator) {
        long position = Locator.getPosition(locator);
        return !segments.isLive(position / config.segmentSize()) || reclaimedPositions.contains(position);
    }

    /** Returns false for a file that has been reclaimed or replaced since it was listed. */
    public boolean isCurrentFile(long segmentIndex, FileExtent file) {
        FileExtent replacement = files.findReplacement(segmentIndex);
        return segments.isLive(segmentIndex)
                && (replacement == null || replacement.path().equals(file.path()));
    }

    /** Queues the repair of a record that a read has found damaged, ahead of what a scrub has found. */
    public void markDamagedRecord(long locator) {
        markDamaged(RecordFormat.getEndPosition(locator) - 1, true);
        markDamaged(Locator.getPosition(locator), true);
    }

    /** Tells whether the repair of a damaged record waits for a copy from a peer, as opposed to the local disk. */
    public boolean isWaitingForPeers(long locator) {
        return damagedSlices.isWaitingForPeers(getSlice(Locator.getPosition(locator)))
                || damagedSlices.isWaitingForPeers(getSlice(RecordFormat.getEndPosition(locator) - 1));
    }

    /** Queues the repair of the slice of {@code file} at {@code offset}. */
    public void markDamagedSlice(FileExtent file, long offset) {
        markDamaged(toSlicePosition(file, offset), false);
    }

    /** Queues the repair of a compressed file, even if it is known to lack records that nothing refers to. */
    public void markCorruptFile(FileExtent file) {
        markDamaged(toSlicePosition(file, 0), true);
    }

    /**
     * Queues a repair if the state refers to a record in the zeros from {@code offset} to the end of {@code file}. Only in a segment
     * from before cluster version 4 can they be short enough to pass for padding.
     *
     * @return a bounded step, to be repeated until it returns true
     */
    public BooleanSupplier checkPadding(FileExtent file, long offset, RetainedRecords.Factory scanFactory) {
        long segmentIndex = SegmentFormat.parseSegmentIndex(file.path());
        long zeroCount = config.segmentSize() - offset;
        if (segmentIndex < 0
                || segmentIndex >= segments.getEndPosition() / config.segmentSize()
                || segments.hasFixedEnd(segmentIndex)
                || SegmentFormat.isCompacted(file.path())
                || zeroCount <= 0
                || zeroCount >= RecordFormat.MAX_SIZE) {
            return () -> true;
        }
        long position = segmentIndex * config.segmentSize() + offset;
        RetainedRecords scan = scanFactory.createScan(new PositionRange(position, position + zeroCount));
        return () -> !isCurrentFile(segmentIndex, file) || scan.scanLocators(_ -> markDamagedSlice(file, offset));
    }

    /** Returns the state of the slice at {@code offset}. {@code startsRepair} queues it first, even if it is known to be sparse. */
    public SliceState confirmDamage(FileExtent file, long offset, boolean startsRepair) {
        long segmentIndex = SegmentFormat.parseSegmentIndex(file.path());
        if (segmentIndex < 0
                || segmentIndex > segments.getEndPosition() / config.segmentSize()
                || offset < 0
                || (!SegmentFormat.isCompacted(file.path()) && offset >= segments.getSegmentLength(segmentIndex))
                || !isCurrentFile(segmentIndex, file)) {
            return SliceState.NO_KNOWN_DAMAGE;
        }
        if (startsRepair) {
            markDamaged(toSlicePosition(file, offset), true);
            damagedSlices.requestRepair(getSlice(toSlicePosition(file, offset)));
        }
        return damagedSlices.getState(getSlice(toSlicePosition(file, offset)));
    }

    public StoreSizes getSizes() {
        return sizes;
    }

    /** Returns {@code extents} with each segment that is compressed or compacted by now in its new file. */
    public List<FileExtent> applyReplacements(List<FileExtent> extents) {
        return files.applyReplacements(extents);
    }

    /** Keeps the uncompressed files up to the last segment of {@code snapshot} until {@link #onSnapshotRetained}. */
    public void pinFiles(List<FileExtent> snapshot) {
        files.pinSegments(SegmentFormat.countSegments(snapshot));
    }

    public void onSnapshotRetained(List<FileExtent> snapshot) {
        files.removeDuplicates(snapshot);
    }

    /** Makes the present extents durable in the background. */
    public void startSync(Runnable onSynced) {
        flushChecksums();
        writer.setCompletePosition(tail.getEndPosition(), false);
        writer.requestSync(onSynced);
    }

    /**
     * Loads the last block, and queues the repair of what the live segments' files lack. It changes no file, and throws for
     * a segment of an unknown version.
     */
    public void recoverFiles(List<FileExtent> extents) throws IOException {
        for (FileExtent extent : extents) {
            long index = SegmentFormat.parseSegmentIndex(extent.path());
            if (index >= 0
                    && (SegmentFormat.isCompressed(extent.path())
                            || (SegmentFormat.isCompacted(extent.path())
                                    && (index < segments.getSweptSegmentCount()
                                            || segments.getPurgedBytes(index) > 0)))) {
                files.setReplacement(index, extent);
                files.setDroppedBytes(
                        index, SegmentFormat.isCompacted(extent.path()) ? segments.getPurgedBytes(index) : 0);
            }
        }
        if (!extents.equals(applyReplacements(getExtents()))) {
            throw new IOException("the snapshot's segments are not those that its image names: " + extents);
        }
        FileWindow window = new FileWindow(disk, 0);
        for (FileExtent extent : extents) {
            SegmentFormat.checkVersion(readBytes(window, extent.path(), 0, SegmentFormat.HEADER_SIZE), extent.path());
        }
        extents.forEach(extent -> recoverSegment(window, extent));
        pinFiles(extents);
    }

    /** Starts no more writes. */
    public void stopWriting() {
        writer.stop();
    }

    /** Runs on the write worker, after {@link #stopWriting}. */
    public void closeFile() {
        writer.closeFile();
    }

    /** Frees the tail, once no write is running. */
    public void free() {
        tail.free();
    }

    /** Tells whether every peer's release reads compressed files. */
    boolean compressesSegments() {
        return clusterVersion.getAsInt() >= ClusterVersion.V5;
    }

    /** Returns the number of leading segments that the writer has closed, or 0 unless {@link #compressesSegments}. */
    long countCompressibleSegments() {
        return compressesSegments() ? Math.max(0, getReadablePosition() - 1) / config.segmentSize() : 0;
    }

    /** Tells whether a slice of the segment waits for a repair, or lacks records after one. */
    boolean hasKnownDamage(long segmentIndex) {
        return damagedSlices.hasSliceIn(
                new PositionRange(segmentIndex * config.segmentSize(), (segmentIndex + 1) * config.segmentSize()));
    }

    /**
     * Selects the local files that may supply records of the segment. A replay overwrites an uncompressed file, but a compressed one
     * that is not current can hold a history that a forced recovery has given up.
     */
    Predicate<String> selectUsableFiles(long segmentIndex) {
        boolean acceptsCompressedFile = files.isCompressed(segmentIndex) || !isHistoryForked.getAsBoolean();
        return path -> acceptsCompressedFile || !SegmentFormat.isCompressed(path);
    }

    /** Returns the position from which {@link #copyTail} has bytes. */
    long getTailPosition() {
        return tail.getStartPosition();
    }

    long getCompactedPass() {
        return compactedPass;
    }

    void setCompactedPass(long pass) {
        compactedPass = pass;
    }

    /** Names the file and the segment offset of {@code position}. */
    String describePosition(long position) {
        return files.getPath(position / config.segmentSize()) + " at segment offset " + position % config.segmentSize();
    }

    /** Fills {@code target} with written bytes from {@code position} on, or returns false if they have left the memory. */
    boolean tryCopyFromMemory(long position, UnsafeBuffer target) {
        if (position < Math.max(tail.getStartPosition(), restoredPosition)) {
            return false;
        }
        tail.getBytes(position, target, 0, target.capacity());
        return true;
    }

    /** Returns the bytes between two positions, with zeros for those that are not in memory. */
    byte[] copyTail(long startPosition, long endPosition) {
        flushChecksums();
        byte[] bytes = new byte[(int) (endPosition - startPosition)];
        long from = Math.max(startPosition, tail.getStartPosition());
        long to = Math.min(endPosition, tail.getEndPosition());
        if (from < to) {
            tail.getBytes(from, new UnsafeBuffer(bytes), (int) (from - startPosition), (int) (to - from));
        }
        return bytes;
    }

    /**
     * Writes a repaired slice in turn with the appends, which may share its last block. Returns false if their bytes in that
     * block have left the memory. {@code onWritten} learns whether the slice was readable afterwards.
     */
    boolean tryRewriteSlice(
            PositionRange range, RecordSet records, SegmentPatcher patcher, Consumer<Boolean> onWritten) {
        byte[] blocks = records.encodeBlocks(range, config.segmentSize());
        byte[] laterBytes = copyTail(range.end(), range.start() + blocks.length);
        if (laterBytes.length > 0 && range.end() < tail.getStartPosition()) {
            return false;
        }
        System.arraycopy(laterBytes, 0, blocks, blocks.length - laterBytes.length, laterBytes.length);
        // The tail starts with the restored last block, which the next append writes again.
        long tailStart = tail.getStartPosition();
        if (tailStart < restoredPosition && tailStart >= range.start() && tailStart < range.end()) {
            tail.putBytes(tailStart, blocks, (int) (tailStart - range.start()), (int) (restoredPosition - tailStart));
        }
        String path = SegmentFormat.getPath(range.start() / config.segmentSize());
        Supplier<Boolean> writeSlice = () -> {
            // If the open segment was deleted, later appends must go to the file that replaces it.
            writer.syncAndCloseFile();
            writer.onRangeRewritten(range);
            return patcher.writeBlocks(path, range.start() % config.segmentSize(), blocks);
        };
        writeWorker.submit(new ResultTask<>(writeSlice, onWritten));
        return true;
    }

    /** Gives a missing or short segment the length under which a snapshot lists it, and changes none of its bytes. */
    void extendSegment(long segmentIndex, Runnable onExtended) {
        FileExtent compressedFile = files.findReplacement(segmentIndex);
        String path = files.getPath(segmentIndex);
        long length = compressedFile == null
                ? Math.min(config.segmentSize(), getReadablePosition() - segmentIndex * config.segmentSize())
                : compressedFile.length();
        Runnable extendFile = () -> {
            try (DiskFile file = disk.openFile(path)) {
                if (file.getSize() < length) {
                    writer.syncAndCloseFile();
                    file.write(ByteBuffer.allocate(1), length - 1);
                    file.sync();
                    disk.syncDirectory(SegmentFormat.DIRECTORY);
                }
            }
        };
        writeWorker.submit(new CallbackTask(extendFile, onExtended));
    }

    private List<FileExtent> getExtents(long endPosition) {
        return segments.streamLiveSegments()
                .mapToObj(index -> new FileExtent(
                        SegmentFormat.getPath(index),
                        Math.min(config.segmentSize(), endPosition - index * config.segmentSize())))
                .filter(extent -> extent.length() > 0)
                .toList();
    }

    private long toSlicePosition(FileExtent file, long offset) {
        long segmentStart = SegmentFormat.parseSegmentIndex(file.path()) * config.segmentSize();
        return segmentStart + (file.path().startsWith(SegmentFormat.PATH_PREFIX) ? offset : 0);
    }

    /** A compressed or compacted file is repaired as one slice. */
    private long getSlice(long position) {
        int sliceSize = files.findReplacement(position / config.segmentSize()) == null
                ? config.writeSize()
                : config.segmentSize();
        return position - position % sliceSize;
    }

    private void markDamaged(long position, boolean isReadWaiting) {
        boolean isFirst = damagedSlices.isEmpty();
        if (damagedSlices.addSlice(getSlice(position), isReadWaiting) && isFirst) {
            LOG.warn("Repairing {}, which is corrupt, absent or unreadable", describePosition(position));
        }
    }

    private void recoverSegment(FileWindow window, FileExtent extent) {
        long length = extent.length();
        long fileSize = 0;
        if (disk.hasFile(extent.path())) {
            try (DiskFile file = disk.openFile(extent.path())) {
                fileSize = file.getSize();
            }
        }
        for (long offset = fileSize; offset < length; offset += config.writeSize() - offset % config.writeSize()) {
            markDamagedSlice(extent, offset);
        }
        if (SegmentFormat.isCompressed(extent.path()) && fileSize > length) {
            // A repair since the snapshot has lengthened it.
            files.setReplacement(
                    SegmentFormat.parseSegmentIndex(extent.path()), new FileExtent(extent.path(), fileSize));
        }
        int lastBlockLength =
                extent.path().startsWith(SegmentFormat.PATH_PREFIX) ? (int) (length % DiskFile.BLOCK_SIZE) : 0;
        if (lastBlockLength > 0) {
            long unreadableBlockCount = window.getUnreadableBlockCount();
            ByteBuffer lastBlock = readBytes(window, extent.path(), length - lastBlockLength, lastBlockLength);
            if (window.getUnreadableBlockCount() > unreadableBlockCount) {
                writer.deferFirstBlock();
                markDamaged(tail.getStartPosition(), true);
            }
            tail.appendBytes(new UnsafeBuffer(lastBlock), 0, lastBlockLength);
        }
    }

    /** Returns zeros for the bytes that are absent or unreadable, which a repair replaces. */
    private static ByteBuffer readBytes(FileWindow window, String path, long offset, int length) {
        window.selectFile(path);
        return ByteBuffer.wrap(window.getBuffer().byteArray(), window.loadBytes(offset), length)
                .slice();
    }

    private void startSegment() {
        tail.appendBytes(PADDING, 0, segmentBytesLeft);
        long segmentIndex = tail.getEndPosition() / config.segmentSize();
        if (clusterVersion.getAsInt() >= ClusterVersion.V4) {
            segments.markFixedEnd(segmentIndex - 1);
        }
        DirectBuffer header = new UnsafeBuffer(SegmentFormat.encodeHeader(segmentIndex, config.segmentSize()));
        tail.appendBytes(header, 0, SegmentFormat.HEADER_SIZE);
        segmentBytesLeft = config.segmentSize() - SegmentFormat.HEADER_SIZE;
    }
}
