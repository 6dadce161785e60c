package io.holdfast.engine.store;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import java.util.stream.LongStream;

/**
 * The replicated part of the store: its length, and which segments are live. Reclamation is a mark and sweep: a pass
 * marks the old segments that are still needed, and the others are dead when it finishes.
 */
public final class SegmentTable {
    private static final int END_POSITION = 0;
    private static final int RECLAIM_POSITION = 1;
    private static final int STARTED_PASS = 2;
    private static final int FINISHED_PASS = 3;
    private static final int SWEPT_SEGMENT_COUNT = 4;
    private static final int DAY_START_POSITION = 5;
    private static final int COLUMN_COUNT = 6;

    /** Its first column is 0, or 1 plus the index of the first segment that has ended under cluster version 4. */
    private static final int FIXED_END_ROW = 1;

    private final LongTable header;
    private final LongTable markPasses;
    private final LongTable purgedBytes;

    /** Rises at the start and at the end of each purge. */
    private final LongTable purgeGeneration;

    private final int segmentSize;

    SegmentTable(StateMemory memory, int segmentSize) {
        this.header = new LongTable(memory, "store.header", COLUMN_COUNT);
        this.markPasses = new LongTable(memory, "store.mark-passes", 1);
        this.purgedBytes = new LongTable(memory, "store.purged-bytes", 1);
        this.purgeGeneration = new LongTable(memory, "store.purge-generation", 1);
        this.segmentSize = segmentSize;
    }

    /** Returns the position below which a record survives only in a marked segment. */
    public long getReclaimPosition() {
        return header.getValue(0, RECLAIM_POSITION);
    }

    public int getSegmentSize() {
        return segmentSize;
    }

    /** Tells whether every record from {@code position} on is kept, and is missed by a repair that knows no locator of it. */
    public boolean isDenseFrom(long position) {
        return position >= getReclaimPosition() && hasFixedEnd(position / segmentSize);
    }

    public boolean isReclaiming() {
        return header.getValue(0, STARTED_PASS) != header.getValue(0, FINISHED_PASS);
    }

    public long getDayStartPosition() {
        return header.getValue(0, DAY_START_POSITION);
    }

    /** Ends a day, and starts a pass over the records below {@code reclaimPosition}, which supersedes an unfinished one. */
    public void startReclaimPass(long reclaimPosition) {
        if (reclaimPosition > getDayStartPosition()) {
            throw new IllegalStateException("reclaimPosition=" + reclaimPosition
                    + " lies in the closing day, which starts at " + getDayStartPosition());
        }
        header.addValue(0, STARTED_PASS, 1);
        header.raiseValue(0, RECLAIM_POSITION, reclaimPosition);
        header.setValue(0, DAY_START_POSITION, getEndPosition());
    }

    /** Keeps the segment that contains {@code position}, and returns the position at which it ends. */
    public long markSegment(long position) {
        long segmentIndex = position / segmentSize;
        markPasses.setValue(segmentIndex, 0, header.getValue(0, STARTED_PASS));
        return (segmentIndex + 1) * segmentSize;
    }

    public void finishReclaimPass() {
        header.setValue(0, FINISHED_PASS, header.getValue(0, STARTED_PASS));
        header.setValue(0, SWEPT_SEGMENT_COUNT, getReclaimPosition() / segmentSize);
    }

    public boolean isPurging() {
        return getPurgeGeneration() % 2 == 1;
    }

    public void setPurging(boolean isPurging) {
        if (isPurging != isPurging()) {
            purgeGeneration.addValue(0, 0, 1);
        }
    }

    public void addPurgedRecord(long locator) {
        purgedBytes.addValue(Locator.getPosition(locator) / segmentSize, 0, RecordFormat.getSize(locator));
    }

    /** Tells whether the segment ended as soon as the longest record did not fit, whatever the next one's length. */
    boolean hasFixedEnd(long segmentIndex) {
        long successorIndex = header.getValue(FIXED_END_ROW, 0);
        return successorIndex != 0 && segmentIndex + 1 >= successorIndex;
    }

    /** Also covers every later segment. */
    void markFixedEnd(long segmentIndex) {
        if (!hasFixedEnd(segmentIndex)) {
            header.setValue(FIXED_END_ROW, 0, segmentIndex + 1);
        }
    }

    long getPurgedBytes(long segmentIndex) {
        return purgedBytes.getValue(segmentIndex, 0);
    }

    long getPurgeGeneration() {
        return purgeGeneration.getValue(0, 0);
    }

    /** A replica with a higher count may have dropped records that this one still needs. */
    long countFreeingPasses() {
        return getFinishedPass() + getPurgeGeneration();
    }

    long getStartedPass() {
        return header.getValue(0, STARTED_PASS);
    }

    long getFinishedPass() {
        return header.getValue(0, FINISHED_PASS);
    }

    /** Returns the number of leading segments of which only the marked ones are live. */
    long getSweptSegmentCount() {
        return header.getValue(0, SWEPT_SEGMENT_COUNT);
    }

    public long getEndPosition() {
        return header.getValue(0, END_POSITION);
    }

    void setEndPosition(long position) {
        header.setValue(0, END_POSITION, position);
    }

    long getSegmentLength(long segmentIndex) {
        return Math.min(segmentSize, getEndPosition() - segmentIndex * segmentSize);
    }

    boolean isLive(long segmentIndex) {
        return segmentIndex >= getSweptSegmentCount() || markPasses.getValue(segmentIndex, 0) >= getFinishedPass();
    }

    LongStream streamLiveSegments() {
        return LongStream.range(0, Math.ceilDiv(getEndPosition(), segmentSize)).filter(this::isLive);
    }
}
