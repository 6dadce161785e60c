package io.holdfast.engine.store;

import io.holdfast.platform.AlignedBuffer.Source;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.protocol.Messages;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Messages being read from a store: from its tail as they are added, and the others by {@link #readFromDisk}. */
public final class MessageBatch {
    /** Reading a gap of this size costs less than one more system call. */
    private static final int MAX_GAP_SIZE = DiskFile.BLOCK_SIZE;

    private final Disk disk;
    private final int segmentSize;
    private final long[] locators;
    private final boolean[] isOnDisk;
    private final @Nullable FileExtent[] replacements;
    private final UnsafeBuffer messages;
    private final ByteBuffer windowBytes;
    private final UnsafeBuffer window;
    private final CompressedSegment compressed;
    private final RecordFormat format = new RecordFormat();
    private final AtomicLong loadedCount = new AtomicLong();
    private int messageCount;
    private boolean needsDiskRead;
    private long damagedLocator = RecordFormat.NO_RECORD;

    public MessageBatch(Disk disk, int segmentSize, int maxMessageCount) {
        this.disk = disk;
        this.segmentSize = segmentSize;
        this.locators = new long[maxMessageCount];
        this.isOnDisk = new boolean[maxMessageCount];
        this.replacements = new FileExtent[maxMessageCount];
        this.messages = new UnsafeBuffer(new byte[maxMessageCount * Messages.MAX_REQUEST_LENGTH]);
        this.windowBytes = ByteBuffer.allocate(maxMessageCount * RecordFormat.MAX_SIZE);
        this.compressed = new CompressedSegment(segmentSize);
        this.window = new UnsafeBuffer(windowBytes);
    }

    public void clear() {
        messageCount = 0;
        needsDiskRead = false;
        damagedLocator = RecordFormat.NO_RECORD;
    }

    public void addMessage(ReportStore store, long locator) {
        if (store.isInMemory(locator)) {
            store.copyMessage(locator, messages, getOffset(messageCount));
            locators[messageCount] = locator;
            isOnDisk[messageCount++] = false;
        } else {
            addStoredMessage(locator, store.files.findReplacement(Locator.getPosition(locator) / segmentSize));
        }
    }

    /** Adds a copy of a message that is not in the store. */
    public void addUnstoredMessage(DirectBuffer message) {
        messages.putBytes(getOffset(messageCount), message, 0, message.capacity());
        locators[messageCount] = Locator.packLocator(0, message.capacity());
        isOnDisk[messageCount++] = false;
    }

    void addStoredMessage(long locator, @Nullable FileExtent replacement) {
        locators[messageCount] = locator;
        replacements[messageCount] = replacement;
        isOnDisk[messageCount++] = true;
        needsDiskRead = true;
    }

    public boolean needsDiskRead() {
        return needsDiskRead;
    }

    /** Returns whether a record is corrupt, absent or unreadable. Then no message of the batch may be used. */
    public boolean isDamaged() {
        return damagedLocator != RecordFormat.NO_RECORD;
    }

    public long getDamagedLocator() {
        return damagedLocator;
    }

    /** Returns how many messages were ever read from disk. It may be called while a read runs. */
    public long getLoadedCount() {
        return loadedCount.get();
    }

    public int getMessageCount() {
        return messageCount;
    }

    public DirectBuffer getBuffer() {
        return messages;
    }

    public int getOffset(int messageIndex) {
        return messageIndex * Messages.MAX_REQUEST_LENGTH;
    }

    public int getLength(int messageIndex) {
        return Locator.getMessageLength(locators[messageIndex]);
    }

    /** Blocks, so it runs on a worker. */
    public void readFromDisk() {
        int index = 0;
        while (index < messageCount && !isDamaged()) {
            index = isOnDisk[index] ? readSegment(index) : index + 1;
        }
    }

    /** Reads the record at {@code first} and its successors in the same segment, and returns the index after them. */
    private int readSegment(int first) {
        int index = first;
        String path = getPath(first);
        try (DiskFile file = openExistingFile(path)) {
            CompactedSegment compacted = (SegmentFormat.isCompacted(path) && !SegmentFormat.isCompressed(path))
                    ? new CompactedSegment(file)
                    : null;
            Source content = file::read;
            if (SegmentFormat.isCompressed(path)) {
                compressed.selectFile(content, content);
                content = compressed::readContent;
            }
            while (isOnDiskIn(index, getSegmentIndex(first)) && !isDamaged()) {
                index = compacted == null
                        ? readNeighbours(content, index)
                        : readCompactedRecord(file, compacted, index);
            }
        } catch (UncheckedIOException e) {
            damagedLocator = locators[index];
        }
        return index;
    }

    /** Opening a missing file would create it. */
    private DiskFile openExistingFile(String path) {
        disk.requireFile(path);
        return disk.openFile(path);
    }

    private int readCompactedRecord(DiskFile file, CompactedSegment segment, int index) {
        long offset = segment.findOffset(locators[index]);
        readRecord(file::read, offset < file.getSize() ? offset : CompactedSegment.NOT_FOUND, index);
        return index + 1;
    }

    /** Reads the record at {@code first} and its close successors in one call, and returns the index after them. */
    private int readNeighbours(Source file, int first) {
        long start = getPosition(first);
        long end = start + RecordFormat.getSize(locators[first]);
        int next = first + 1;
        for (; isOnDiskIn(next, getSegmentIndex(first)); next++) {
            long gap = getPosition(next) - end;
            long nextEnd = getPosition(next) + RecordFormat.getSize(locators[next]);
            if (gap < 0 || gap > MAX_GAP_SIZE || nextEnd - start > window.capacity()) {
                break;
            }
            end = nextEnd;
        }
        boolean isRead = tryRead(file, start % segmentSize, (int) (end - start));
        for (int index = first; index < next && !isDamaged(); index++) {
            if (isRead) {
                loadMessage(index, (int) (getPosition(index) - start), true);
            } else {
                readRecord(file, getPosition(index) % segmentSize, index);
            }
        }
        return next;
    }

    private void readRecord(Source file, long offset, int index) {
        loadMessage(index, 0, offset >= 0 && tryRead(file, offset, RecordFormat.getSize(locators[index])));
    }

    private boolean tryRead(Source file, long offset, int length) {
        try {
            return file.read(windowBytes.clear().limit(length), offset) == length;
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    private void loadMessage(int index, int windowOffset, boolean isRead) {
        loadedCount.incrementAndGet();
        if (isRead && format.isIntact(window, windowOffset, locators[index])) {
            messages.putBytes(getOffset(index), window, windowOffset + RecordFormat.HEADER_SIZE, getLength(index));
        } else {
            damagedLocator = locators[index];
        }
    }

    private String getPath(int index) {
        FileExtent replacement = replacements[index];
        return replacement == null ? SegmentFormat.getPath(getSegmentIndex(index)) : replacement.path();
    }

    private boolean isOnDiskIn(int index, long segmentIndex) {
        return index < messageCount && isOnDisk[index] && getSegmentIndex(index) == segmentIndex;
    }

    private long getPosition(int index) {
        return Locator.getPosition(locators[index]);
    }

    private long getSegmentIndex(int index) {
        return getPosition(index) / segmentSize;
    }
}
