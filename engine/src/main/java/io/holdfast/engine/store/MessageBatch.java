package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.protocol.Messages;
import java.nio.ByteBuffer;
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
    private final UnsafeBuffer messages;
    private final ByteBuffer windowBytes;
    private final UnsafeBuffer window;
    private final RecordFormat format = new RecordFormat();
    private int messageCount;
    private boolean needsDiskRead;
    private @Nullable String corruption;

    public MessageBatch(Disk disk, int segmentSize, int maxMessageCount) {
        this.disk = disk;
        this.segmentSize = segmentSize;
        this.locators = new long[maxMessageCount];
        this.isOnDisk = new boolean[maxMessageCount];
        this.messages = new UnsafeBuffer(new byte[maxMessageCount * Messages.MAX_REQUEST_LENGTH]);
        this.windowBytes = ByteBuffer.allocate(maxMessageCount * RecordFormat.MAX_SIZE);
        this.window = new UnsafeBuffer(windowBytes);
    }

    public void clear() {
        messageCount = 0;
        needsDiskRead = false;
        corruption = null;
    }

    public void addMessage(ReportStore store, long locator) {
        locators[messageCount] = locator;
        isOnDisk[messageCount] = !store.isInMemory(locator);
        if (isOnDisk[messageCount]) {
            needsDiskRead = true;
        } else {
            store.copyMessage(locator, messages, getOffset(messageCount));
        }
        messageCount++;
    }

    public boolean needsDiskRead() {
        return needsDiskRead;
    }

    /** Returns a description of the first corrupt record, or null. With one, no message of the batch may be used. */
    public @Nullable String getCorruption() {
        return corruption;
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
        while (index < messageCount && corruption == null) {
            if (isOnDisk[index]) {
                long segmentIndex = getSegmentIndex(index);
                try (DiskFile file = disk.openFile(SegmentFormat.getPath(segmentIndex))) {
                    while (isOnDiskIn(index, segmentIndex) && corruption == null) {
                        index = readNeighbours(file, index);
                    }
                }
            } else {
                index++;
            }
        }
    }

    /** Reads the record at {@code first} and its close successors in one call, and returns the index after them. */
    private int readNeighbours(DiskFile file, int first) {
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
        int readSize = file.read(windowBytes.clear().limit((int) (end - start)), start % segmentSize);
        for (int index = first; index < next && corruption == null; index++) {
            int offset = (int) (getPosition(index) - start);
            if (readSize == end - start && format.isIntact(window, offset, locators[index])) {
                messages.putBytes(getOffset(index), window, offset + RecordFormat.HEADER_SIZE, getLength(index));
            } else {
                corruption = "corrupt record in " + SegmentFormat.getPath(getSegmentIndex(index)) + " at offset "
                        + getPosition(index) % segmentSize;
            }
        }
        return next;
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
