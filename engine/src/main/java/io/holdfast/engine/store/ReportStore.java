package io.holdfast.engine.store;

import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.Messages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** An append-only sequence of messages. Every replica gives a message the same {@link Locator}. */
public final class ReportStore {
    private static final DirectBuffer PADDING = new UnsafeBuffer(new byte[RecordFormat.MAX_SIZE]);

    private final Disk disk;
    private final StoreConfig config;
    private final SegmentTable segments;
    private final MemoryTail tail;
    private final SegmentWriter writer;
    private final RecordFormat format = new RecordFormat();
    private final UnsafeBuffer record = new UnsafeBuffer(new byte[RecordFormat.MAX_SIZE]);
    /** The tail's bytes below it come from the disk unverified, so they are read and checked like older ones. */
    private final long restoredPosition;

    // Local to this replica: the files that replace segments, and the last reclaim pass that they reflect.
    private final Map<Long, FileExtent> compactedFiles = new HashMap<>();
    private long compactedPass;

    private int lastRecordChecksum;
    private int segmentBytesLeft;

    /** Over restored memory, {@link #recoverFiles} must follow. */
    public ReportStore(
            StateMemory memory, ChunkAllocator allocator, Disk disk, Worker writeWorker, StoreConfig config) {
        this.disk = disk;
        this.config = config;
        this.segments = new SegmentTable(memory, config.segmentSize());
        long endPosition = segments.getEndPosition();
        this.tail = new MemoryTail(allocator, config.tailSize(), endPosition - endPosition % DiskFile.BLOCK_SIZE);
        this.restoredPosition = endPosition;
        this.writer = new SegmentWriter(disk, writeWorker, allocator, config, tail);
        this.segmentBytesLeft = Math.floorMod(-endPosition, config.segmentSize());
    }

    public SegmentTable getSegments() {
        return segments;
    }

    /** Returns the message's locator. It never refuses: the caller checks {@link #isBackPressured} between steps. */
    public long appendMessage(DirectBuffer buffer, int offset, int length) {
        if (length > Messages.MAX_REQUEST_LENGTH) {
            throw new IllegalArgumentException("message exceeds MAX_REQUEST_LENGTH: length=" + length);
        }
        int recordSize = RecordFormat.HEADER_SIZE + length;
        if (recordSize > segmentBytesLeft) {
            startSegment();
        }
        long locator = Locator.packLocator(tail.getEndPosition(), length);
        lastRecordChecksum = format.encodeRecord(record, locator, buffer, offset);
        tail.appendBytes(record, 0, recordSize);
        segmentBytesLeft -= recordSize;
        segments.setEndPosition(tail.getEndPosition());
        return locator;
    }

    /** Queues the memory of about the next {@code messageCount} messages. */
    public void prefetchEnd(int messageCount, PrefetchQueue queue) {
        tail.prefetchEnd(messageCount * RecordFormat.MAX_SIZE / 2, queue);
    }

    public int getLastRecordChecksum() {
        return lastRecordChecksum;
    }

    public boolean isBackPressured() {
        return tail.getEndPosition() - tail.getWrittenPosition() > config.maxUnwrittenSize();
    }

    public boolean isInMemory(long locator) {
        return Locator.getPosition(locator) >= Math.max(tail.getStartPosition(), restoredPosition);
    }

    /** Copies a message for which {@link #isInMemory} holds. */
    public void copyMessage(long locator, MutableDirectBuffer target, int offset) {
        tail.getBytes(
                Locator.getPosition(locator) + RecordFormat.HEADER_SIZE,
                target,
                offset,
                Locator.getMessageLength(locator));
    }

    public void doWork() {
        writer.doWork();
    }

    /** Returns the extents that a snapshot of the present state needs, before {@link #applyCompaction}. */
    public List<FileExtent> getExtents() {
        return segments.streamLiveSegments()
                .mapToObj(index -> new FileExtent(SegmentFormat.getPath(index), segments.getSegmentLength(index)))
                .toList();
    }

    public long getLiveBytes() {
        return segments.streamLiveSegments()
                .map(index -> {
                    FileExtent compacted = findCompactedFile(index);
                    return compacted == null ? segments.getSegmentLength(index) : compacted.length();
                })
                .sum();
    }

    /** Returns {@code extents} with each segment that is compacted by now in its new file. */
    public List<FileExtent> applyCompaction(List<FileExtent> extents) {
        return extents.stream()
                .map(extent -> compactedFiles.getOrDefault(SegmentFormat.parseSegmentIndex(extent.path()), extent))
                .toList();
    }

    /** Makes the present extents durable in the background. */
    public void startSync(Runnable onSynced) {
        writer.requestSync(onSynced);
    }

    /** Checks each live segment's size and header, truncates it to the restored state and loads the last block. */
    public void recoverFiles(List<FileExtent> extents) throws IOException {
        for (FileExtent extent : extents) {
            long index = SegmentFormat.parseSegmentIndex(extent.path());
            if (SegmentFormat.isCompacted(extent.path()) && index >= 0 && index < segments.getSweptSegmentCount()) {
                setCompactedFile(index, extent);
            }
        }
        if (!extents.equals(applyCompaction(getExtents()))) {
            throw new IOException("the snapshot's segments are not those that its image names: " + extents);
        }
        for (FileExtent extent : extents) {
            if (!disk.hasFile(extent.path())) {
                throw new IOException("segment is missing: " + extent.path());
            }
            try (DiskFile file = disk.openFile(extent.path())) {
                recoverSegment(file, extent);
            }
        }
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

    @Nullable
    FileExtent findCompactedFile(long segmentIndex) {
        return compactedFiles.get(segmentIndex);
    }

    void setCompactedFile(long segmentIndex, FileExtent file) {
        compactedFiles.put(segmentIndex, file);
    }

    long getCompactedPass() {
        return compactedPass;
    }

    void setCompactedPass(long pass) {
        compactedPass = pass;
    }

    private void recoverSegment(DiskFile file, FileExtent extent) throws IOException {
        long index = SegmentFormat.parseSegmentIndex(extent.path());
        long length = extent.length();
        ByteBuffer header = ByteBuffer.allocate(SegmentFormat.HEADER_SIZE);
        file.read(header, 0);
        if (file.getSize() < length || !header.flip().equals(SegmentFormat.encodeHeader(index, config.segmentSize()))) {
            throw new IOException("segment is truncated, corrupt or of another format version: " + extent.path()
                    + ", expected length " + length);
        }
        if (file.getSize() > length) {
            file.truncate(length);
        }
        ByteBuffer lastBlock = ByteBuffer.allocate((int) (length % DiskFile.BLOCK_SIZE));
        if (lastBlock.hasRemaining() && !SegmentFormat.isCompacted(extent.path())) {
            file.read(lastBlock, length - lastBlock.capacity());
            tail.appendBytes(new UnsafeBuffer(lastBlock), 0, lastBlock.capacity());
        }
    }

    private void startSegment() {
        tail.appendBytes(PADDING, 0, segmentBytesLeft);
        long segmentIndex = tail.getEndPosition() / config.segmentSize();
        DirectBuffer header = new UnsafeBuffer(SegmentFormat.encodeHeader(segmentIndex, config.segmentSize()));
        tail.appendBytes(header, 0, SegmentFormat.HEADER_SIZE);
        segmentBytesLeft = config.segmentSize() - SegmentFormat.HEADER_SIZE;
    }
}
