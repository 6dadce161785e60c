package io.holdfast.consensus.storage;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Presents the segment files as one range of bytes. An instance keeps one file open and belongs to one thread. */
final class SegmentFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);
    private static final Pattern NAME_PATTERN = Pattern.compile("[0-9]{12}\\.log");
    private static final int NUMBER_LENGTH = 12;

    private final Disk disk;
    private final int segmentBytes;
    private @Nullable DiskFile openFile;
    private long openNumber;

    SegmentFiles(Disk disk, StorageLimits limits) {
        this.disk = disk;
        this.segmentBytes = limits.segmentBytes();
    }

    static String getPath(long number) {
        String digits = Long.toString(number);
        return CheckpointFile.DIRECTORY + "/" + "0".repeat(NUMBER_LENGTH - digits.length()) + digits + ".log";
    }

    /** Names the file and offset of {@code position} for an operator. */
    String describePosition(long position) {
        return getPath(position / segmentBytes) + " at offset " + position % segmentBytes;
    }

    /** Tells whether the segment {@code number} exists at its full size. */
    boolean hasFullSize(long number) {
        close();
        return disk.hasFile(getPath(number)) && openSegment(number).getSize() >= segmentBytes;
    }

    /** Returns the numbers of the existing segments in ascending order. */
    static List<Long> listNumbers(Disk disk) {
        return disk.listFiles(CheckpointFile.DIRECTORY).stream()
                .filter(NAME_PATTERN.asMatchPredicate())
                .map(name -> Long.parseLong(name.substring(0, NUMBER_LENGTH)))
                .toList();
    }

    /** Reads {@code length} bytes to the start of {@code target}. Missing and unreadable blocks read as zeros. */
    void read(ByteBuffer target, int length, long position) {
        for (int offset = 0; offset < length; offset = target.limit()) {
            selectPart(target, offset, length, position);
            UncheckedIOException failure = readPart(target, position + offset);
            if (failure != null) {
                LOG.warn("A read of the log failed: {}", failure.getMessage());
                int end = target.limit();
                for (int block = offset; block < end; block += DiskFile.BLOCK_SIZE) {
                    readPart(target.limit(block + DiskFile.BLOCK_SIZE).position(block), position + block);
                }
            }
        }
    }

    /** Writes the first {@code length} bytes of {@code source} and makes them durable. */
    void writeAndSync(ByteBuffer source, int length, long position) {
        for (int offset = 0; offset < length; offset = source.limit()) {
            DiskFile file = openSegment(selectPart(source, offset, length, position));
            file.write(source, (position + offset) % segmentBytes);
            file.sync();
        }
    }

    /** Writes {@code length} bytes again as they are, and makes them durable. Unlike {@link #read}, a failed read throws. */
    void rewriteAndSync(ByteBuffer buffer, int length, long position) {
        for (int offset = 0; offset < length; offset = buffer.limit()) {
            openSegment(selectPart(buffer, offset, length, position)).read(buffer, (position + offset) % segmentBytes);
        }
        writeAndSync(buffer, length, position);
    }

    /** Fills the given range with copies of {@code chunk}, creates the segments that it lacks, and syncs them. */
    void fillAndSync(ByteBuffer chunk, long startPosition, long endPosition) {
        for (long position = startPosition; position < endPosition; ) {
            int length = (int) Math.min(chunk.capacity(), endPosition - position);
            DiskFile file = openSegment(selectPart(chunk, 0, length, position));
            file.write(chunk, position % segmentBytes);
            position += chunk.limit();
            if (position == endPosition || position % segmentBytes == 0) {
                file.sync();
            }
        }
        disk.syncDirectory(CheckpointFile.DIRECTORY);
    }

    @Override
    public void close() {
        if (openFile != null) {
            openFile.close();
            openFile = null;
        }
    }

    /** Fills the rest of {@code target} from one segment, or with zeros, and returns the failure if there is one. */
    private @Nullable UncheckedIOException readPart(ByteBuffer target, long position) {
        long number = position / segmentBytes;
        int offset = target.position();
        UncheckedIOException failure = null;
        try {
            if ((openFile != null && number == openNumber) || disk.hasFile(getPath(number))) {
                openSegment(number).read(target, position % segmentBytes);
            }
        } catch (UncheckedIOException e) {
            target.position(offset);
            failure = e;
        }
        while (target.hasRemaining()) {
            target.put((byte) 0);
        }
        return failure;
    }

    /** Limits {@code buffer} to the bytes from {@code offset} that lie in one segment, and returns its number. */
    private long selectPart(ByteBuffer buffer, int offset, int length, long position) {
        long number = (position + offset) / segmentBytes;
        buffer.limit((int) Math.min(length, (number + 1) * segmentBytes - position))
                .position(offset);
        return number;
    }

    private DiskFile openSegment(long number) {
        if (openFile == null || number != openNumber) {
            close();
            openFile = disk.openDirectFile(getPath(number));
            openNumber = number;
        }
        return openFile;
    }
}
