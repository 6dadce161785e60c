package io.holdfast.consensus.storage;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Presents the segment files as one range of bytes. An instance keeps one file open and belongs to one thread. */
final class SegmentFiles implements AutoCloseable {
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

    /** Returns the numbers of the existing segments in ascending order. */
    static List<Long> listNumbers(Disk disk) {
        return disk.listFiles(CheckpointFile.DIRECTORY).stream()
                .filter(NAME_PATTERN.asMatchPredicate())
                .map(name -> Long.parseLong(name.substring(0, NUMBER_LENGTH)))
                .toList();
    }

    /** Reads {@code length} bytes to the start of {@code target}. What a missing or short file lacks reads as zeros. */
    void read(ByteBuffer target, int length, long position) {
        for (int offset = 0; offset < length; offset = target.limit()) {
            long number = selectPart(target, offset, length, position);
            if ((openFile != null && number == openNumber) || disk.hasFile(getPath(number))) {
                openSegment(number).read(target, (position + offset) % segmentBytes);
            }
            while (target.hasRemaining()) {
                target.put((byte) 0);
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

    void sync(long startPosition, long endPosition) {
        for (long number = startPosition / segmentBytes; number * segmentBytes < endPosition; number++) {
            openSegment(number).sync();
        }
    }

    @Override
    public void close() {
        if (openFile != null) {
            openFile.close();
            openFile = null;
        }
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
