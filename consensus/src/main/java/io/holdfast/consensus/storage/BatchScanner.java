package io.holdfast.consensus.storage;

import static io.holdfast.consensus.storage.BatchWriter.CHECKSUM_LENGTH;
import static io.holdfast.consensus.storage.BatchWriter.DESCRIPTOR_LENGTH;

import io.holdfast.consensus.sbe.BatchDescriptorDecoder;
import io.holdfast.consensus.sbe.BatchHeaderDecoder;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.UnsupportedVersionException;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads and verifies batches of either format version through a read-ahead window. Every load blocks. */
final class BatchScanner {
    private final SegmentFiles files;
    private final long logId;
    private final BlankPattern blankPattern;
    private final int readAheadBytes;
    private final int maxBatchBytes;
    private final ByteBuffer bytes;
    private final UnsafeBuffer window;
    private final BatchDescriptorDecoder descriptor = new BatchDescriptorDecoder();
    private final BatchHeaderDecoder version1Header = new BatchHeaderDecoder();
    private final Checksum checksum = new Checksum();
    private long windowPosition;
    private int windowLength;

    BatchScanner(SegmentFiles files, StorageLimits limits, long logId, int readAheadBytes) {
        this.files = files;
        this.logId = logId;
        this.readAheadBytes = readAheadBytes;
        blankPattern = BlankPattern.ofLog(logId);
        maxBatchBytes = limits.getMaxBatchBytes();
        bytes = limits.allocateBuffer(Math.max(readAheadBytes, maxBatchBytes));
        window = new UnsafeBuffer(bytes);
    }

    /** Makes the next load open and read the file again. */
    void discardWindow() {
        windowLength = 0;
        files.close();
    }

    /**
     * Returns whether an intact batch starts at {@code position}. Reads nothing from {@code limit} on.
     *
     * @throws UnsupportedVersionException if the batch has an unknown format version
     */
    boolean loadBatch(long position, long limit) {
        if (!loadHeader(position, limit)) {
            return false;
        }
        int paddedLength = getPaddedLength();
        // Moving the window reads the descriptor again, and its segment may have been recycled or damaged since.
        if (!loadWindow(position, paddedLength, limit)
                || !loadHeader(position, limit)
                || getPaddedLength() != paddedLength) {
            return false;
        }
        int entriesEnd = getEntriesOffset() + getEntriesLength();
        if (isVersion1()) {
            return hasChecksum(descriptor.checksum(), descriptor.offset() + CHECKSUM_LENGTH, entriesEnd);
        }
        return hasChecksum(descriptor.entriesChecksum(), getEntriesOffset(), entriesEnd)
                && countBlankSectors(blankPattern, position, getPaddedLength(), limit) == 0;
    }

    /** Returns whether the first descriptor of a batch lies at {@code position}, whatever its entries hold. */
    boolean loadHeader(long position, long limit) {
        return loadWindow(position, DiskFile.BLOCK_SIZE, limit)
                && descriptor.position() == position
                && isDescriptorValid();
    }

    /** Returns whether the second descriptor of a batch ends at {@code endPosition}. */
    boolean loadTrailer(long endPosition) {
        loadWindow(endPosition - DiskFile.BLOCK_SIZE, DiskFile.BLOCK_SIZE, endPosition);
        descriptor.wrap(window, descriptor.offset() + DiskFile.BLOCK_SIZE - DESCRIPTOR_LENGTH);
        return !isVersion1() && isDescriptorValid() && descriptor.position() + getPaddedLength() == endPosition;
    }

    int countBlankSectors(BlankPattern pattern, long position, int length, long limit) {
        return loadWindow(position, length, limit) ? pattern.countBlankSectors(window, descriptor.offset(), length) : 0;
    }

    /** Version 1 has the high byte of a length where the version is, and only the fields up to isReplacement. */
    boolean isVersion1() {
        return descriptor.formatVersion() == 0;
    }

    BatchDescriptorDecoder getDescriptor() {
        return descriptor;
    }

    DirectBuffer getBuffer() {
        return window;
    }

    int getEntriesOffset() {
        return descriptor.offset() + (isVersion1() ? BatchHeaderDecoder.ENCODED_LENGTH : DESCRIPTOR_LENGTH);
    }

    int getEntriesLength() {
        return isVersion1()
                ? version1Header.wrap(window, descriptor.offset()).entriesLength()
                : descriptor.entriesLength();
    }

    int getPaddedLength() {
        return isVersion1()
                ? StorageLimits.alignToBlock(BatchHeaderDecoder.ENCODED_LENGTH + getEntriesLength())
                : BatchWriter.getPaddedLength(getEntriesLength());
    }

    /** Every later version keeps the descriptor's checksum and length, so a flipped version byte is damage. */
    private boolean isDescriptorValid() {
        int offset = descriptor.offset();
        if (descriptor.logId() != logId
                || !(isVersion1()
                        || hasChecksum(descriptor.checksum(), offset + CHECKSUM_LENGTH, offset + DESCRIPTOR_LENGTH))) {
            return false;
        }
        if (!isVersion1() && descriptor.formatVersion() != BatchWriter.FORMAT_VERSION) {
            throw new UnsupportedVersionException(
                    files.describePosition(descriptor.position()),
                    descriptor.formatVersion(),
                    1,
                    BatchWriter.FORMAT_VERSION);
        }
        return Integer.compareUnsigned(getEntriesLength(), maxBatchBytes) < 0 && getPaddedLength() <= maxBatchBytes;
    }

    private boolean hasChecksum(int expected, int start, int end) {
        return checksum.computeChecksum(bytes, start, end) == expected;
    }

    private boolean loadWindow(long position, int length, long limit) {
        if (position + length > limit) {
            return false;
        }
        if (position < windowPosition || position + length > windowPosition + windowLength) {
            windowPosition = position;
            windowLength = (int) Math.min(Math.max(length, readAheadBytes), limit - position);
            files.read(bytes, windowLength, position);
        }
        descriptor.wrap(window, (int) (position - windowPosition));
        return true;
    }
}
