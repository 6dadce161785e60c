package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.BatchDescriptorDecoder;
import io.holdfast.platform.DiskFile;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads all segments at start-up, and finds the intact entries and the end of the log. It blocks and changes nothing. */
final class SegmentScan {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentScan.class);
    private static final int READ_AHEAD_CHUNKS = 32;
    private static final long NONE = -1;

    /**
     * What the segments hold.
     *
     * @param fragments the runs of consecutive entries, in the order of their writes
     * @param damagePositions where each damaged range starts
     * @param isEndKnown false if batches after {@code end} may have been synced and lost
     * @param lastBatchPosition with {@code lastBatchEnd}, the last intact batch
     * @param writePosition where the next batch goes
     * @param dirtyEnd the end of the space after {@code writePosition} that is not blank
     */
    record Result(
            List<LogIndex> fragments,
            NavigableSet<Long> damagePositions,
            LogEnd end,
            boolean isEndKnown,
            long lastBatchPosition,
            long lastBatchEnd,
            long writePosition,
            long dirtyEnd) {}

    private final SegmentFiles files;
    private final StorageLimits limits;
    private final Checkpoint checkpoint;
    private final long limit;
    private final BatchScanner scanner;
    private final BlankPattern blankPattern;
    private final List<LogIndex> fragments = new ArrayList<>();
    private final NavigableSet<Long> damagePositions = new TreeSet<>();
    private LogEnd end;
    private boolean isEndKnown = true;
    private long lastBatchPosition;
    private long lastBatchEnd;
    private long dirtyEnd;

    // After the last intact batch: the first block with a blank sector, and the last valid header before it.
    private long blankPosition = NONE;
    private long headerPosition = NONE;
    private long headerBatchEnd = NONE;

    /** {@code limit} is the end of the last segment. */
    SegmentScan(SegmentFiles files, StorageLimits limits, Checkpoint checkpoint, long limit) {
        this.files = files;
        this.limits = limits;
        this.checkpoint = checkpoint;
        this.limit = limit;
        scanner = new BatchScanner(files, limits, checkpoint.logId(), READ_AHEAD_CHUNKS * limits.getChunkBytes());
        blankPattern = BlankPattern.ofLog(checkpoint.logId());
        lastBatchPosition = checkpoint.startPosition();
        lastBatchEnd = lastBatchPosition;
        end = new LogEnd(checkpoint.hardState(), 0, checkpoint.baseIndex(), checkpoint.baseTerm());
        fragments.add(new LogIndex(limits, checkpoint.baseIndex(), checkpoint.baseTerm(), lastBatchEnd));
    }

    Result scanSegments(int formatVersion) {
        for (long position = lastBatchEnd; position < limit; ) {
            if (scanner.loadBatch(position, limit)) {
                addBatch(position);
                position = lastBatchEnd;
            } else {
                classifyBlock(position);
                position += DiskFile.BLOCK_SIZE;
            }
        }
        long writePosition = formatVersion == 1 ? findVersion1WritePosition() : findWritePosition();
        if (writePosition > lastBatchEnd) {
            damagePositions.add(lastBatchEnd);
            isEndKnown = blankPosition != NONE && loadDescriptorBefore(writePosition);
            end = isEndKnown ? decodeEnd() : end;
        }
        return new Result(
                fragments, damagePositions, end, isEndKnown, lastBatchPosition, lastBatchEnd, writePosition, dirtyEnd);
    }

    private void addBatch(long position) {
        if (position > lastBatchEnd) {
            damagePositions.add(lastBatchEnd);
            isEndKnown = false;
        }
        if (scanner.isVersion1()) {
            addVersion1Batch(position);
        } else {
            if (scanner.getEntriesLength() > 0) {
                addEntries(
                        position,
                        scanner.getEntriesOffset(),
                        getFirstIndex() - 1,
                        scanner.getDescriptor().previousTerm());
            }
            end = decodeEnd();
            isEndKnown = true;
        }
        lastBatchPosition = position;
        lastBatchEnd = position + scanner.getPaddedLength();
        blankPosition = NONE;
        headerBatchEnd = NONE;
    }

    /** Version 1 records neither the previous entry's term nor the log's end, so both follow from earlier batches. */
    private void addVersion1Batch(long position) {
        if (scanner.getEntriesLength() > 0) {
            LogIndex previous = fragments.getLast();
            int offset = scanner.getEntriesOffset();
            long previousIndex = getFirstIndex() - 1;
            long firstTerm = Entries.getTerm(scanner.getBuffer(), offset);
            if (previousIndex == checkpoint.baseIndex()) {
                addEntries(position, offset, previousIndex, checkpoint.baseTerm());
            } else if (isEndKnown
                    && previousIndex >= previous.getBaseIndex()
                    && previousIndex <= previous.getLastIndex()) {
                previous.truncate(previousIndex + 1);
                addEntries(position, offset, previousIndex, previous.getLastTerm());
            } else if (previous.getLastTerm() == firstTerm && previous.getLastIndex() <= previousIndex) {
                addEntries(position, offset, previousIndex, firstTerm);
            } else {
                // The first entry serves as the base, and a peer supplies it again with its predecessor's term.
                addEntries(
                        position,
                        offset + Entries.getEncodedLength(scanner.getBuffer(), offset),
                        previousIndex + 1,
                        firstTerm);
            }
            isEndKnown = true;
        }
        LogIndex last = fragments.getLast();
        long commitIndex = isEndKnown ? scanner.getDescriptor().commitIndex() : end.commitIndex();
        end = new LogEnd(decodeHardState(), commitIndex, last.getLastIndex(), last.getLastTerm());
    }

    private void addEntries(long position, int offset, long previousIndex, long previousTerm) {
        LogIndex fragment = fragments.getLast();
        if (fragment.getLastIndex() != previousIndex || fragment.getLastTerm() != previousTerm) {
            fragment = new LogIndex(limits, previousIndex, previousTerm, position);
            fragments.add(fragment);
        }
        fragment.addBatch(previousIndex + 1, position);
        fragment.appendEntries(scanner.getBuffer(), offset, scanner.getEntriesOffset() + scanner.getEntriesLength());
    }

    private void classifyBlock(long position) {
        int blankCount = scanner.countBlankSectors(blankPattern, position, DiskFile.BLOCK_SIZE, limit);
        if (blankCount * BlankPattern.SECTOR_BYTES < DiskFile.BLOCK_SIZE) {
            dirtyEnd = position + DiskFile.BLOCK_SIZE;
        }
        if (blankPosition == NONE && blankCount > 0) {
            blankPosition = position;
        } else if (blankPosition == NONE && scanner.loadHeader(position, limit)) {
            headerPosition = position;
            headerBatchEnd = position + scanner.getPaddedLength();
        }
    }

    /** One write is in flight at a time, so nothing was synced from the start of the batch with a blank sector on. */
    private long findWritePosition() {
        if (blankPosition == NONE) {
            return findUnusedSegmentPosition();
        }
        return headerBatchEnd > blankPosition ? headerPosition : blankPosition;
    }

    private long findVersion1WritePosition() {
        return !files.hasFullSize(lastBatchEnd / limits.segmentBytes()) || isLastVersion1BatchDamaged()
                ? findUnusedSegmentPosition()
                : lastBatchEnd;
    }

    /** Once version 1 has reused a segment, a torn write of several sectors looks like damage, and counts as torn. */
    private boolean isLastVersion1BatchDamaged() {
        // Blank space shows that an interrupted migration has already found the write torn.
        if (blankPosition != NONE || !scanner.loadHeader(lastBatchEnd, limit)) {
            return false;
        }
        LOG.warn("The last batch, in {}, is torn or damaged", files.describePosition(lastBatchEnd));
        int length = scanner.getEntriesOffset()
                + scanner.getEntriesLength()
                - scanner.getDescriptor().offset();
        return length <= BlankPattern.SECTOR_BYTES
                || (checkpoint.startPosition() < limits.segmentBytes()
                        && scanner.countBlankSectors(BlankPattern.VERSION_1, lastBatchEnd, length, limit) == 0);
    }

    /** Skips the damaged or missing segment, so that the next start finds the same damage. */
    private long findUnusedSegmentPosition() {
        return Math.max(limit, (lastBatchEnd / limits.segmentBytes() + 1) * limits.segmentBytes());
    }

    private boolean loadDescriptorBefore(long position) {
        return scanner.loadTrailer(position)
                || (headerBatchEnd == position && scanner.loadHeader(headerPosition, limit) && !scanner.isVersion1());
    }

    private long getFirstIndex() {
        return Entries.getIndex(scanner.getBuffer(), scanner.getEntriesOffset());
    }

    private LogEnd decodeEnd() {
        BatchDescriptorDecoder descriptor = scanner.getDescriptor();
        return new LogEnd(decodeHardState(), descriptor.commitIndex(), descriptor.lastIndex(), descriptor.lastTerm());
    }

    private HardState decodeHardState() {
        BatchDescriptorDecoder descriptor = scanner.getDescriptor();
        return new HardState(descriptor.term(), descriptor.votedFor(), descriptor.isReplacement() != 0);
    }
}
