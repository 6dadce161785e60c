package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.Locator;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.store.SegmentTable;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.ResponseBlocks;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.collections.Hashing;

/** Each session's MsgSeqNum ranges that map to consecutive reports or to the local messages of one stored record, in rising order. */
public final class SequenceRuns {
    public static final long FIRST_TRAIL_CURSOR = 1;

    private static final int FIRST_SEQ_NUM = 0;
    /** The first report index, or the locator of a local message. */
    private static final int TARGET = 1;
    /**
     * From the top: the pending status byte, the report count and one bit for PossResend. A count of 0 marks local messages, which are
     * the last ones of their record. The top byte is then their number less one.
     */
    private static final int COUNT_AND_FLAG = 2;

    private static final int PENDING_STATUS_SHIFT = Long.SIZE - Byte.SIZE;
    private static final long COUNT_MASK = (1L << PENDING_STATUS_SHIFT) - 2;
    private static final int LOCAL_SAMPLE_COUNT = 16;
    private static final int RUN_SIZE = 3;

    private static final int KEEPS_UNDELIVERED_MESSAGES = 0;
    /** The passes before cluster version 3 reclaimed every local message below it. */
    private static final int EARLIER_RECLAIM_POSITION = 1;

    private static final int COLUMN_COUNT = 2;

    /** The run after the session's last pending notice or BusinessMessageReject, from cluster version 4. */
    private static final int NOTICE_END_RUN = 0;

    /** Where the last renumbering began. A raised outbound number leaves the originals below it resendable. */
    private static final int FIRST_RENUMBERED_RUN = 1;

    private static final int NOTICE_COLUMN_COUNT = 2;

    /** Bounds the work of one reset. A connection's unwritten output and queued requests make fewer runs. */
    private static final int MAX_RENUMBERED_RUN_COUNT = 1 << 16;

    // Kept runs follow the reply as a resend, with 43=Y. With fewer runs and fewer reports than these, a reset numbers
    // them again.
    private static final int MIN_KEPT_RUN_COUNT = 8;
    private static final int MIN_KEPT_REPORT_COUNT = 1024;

    /** Above this, the numbers between two runs were skipped, and are no session messages. */
    private static final int MAX_KEPT_GAP_LENGTH = 1024;

    private final LongListPool elements;
    /** The runs below it were dropped by a reset, and only the audit trail reads them. */
    private final LongTable firstValidRuns;

    private final LongTable header;
    private final LongTable deliveredSeqNums;
    private final LongTable notices;

    /** From cluster version 6: the last report that was purged behind an unconfirmed one. */
    private final LongTable lastPurgedIndexes;

    private final ReportStreams streams;
    private final SegmentTable segments;
    private final RunRecorder recorder;
    private final ActiveVersion version;

    /**
     * Receives the resendable messages of a range. {@code reportIndex} is 0 for a local message, which {@code followingCount} others follow in its record.
     * A report's {@code locator} may be {@link ReportStreams#STORED_LOCATOR}.
     */
    public interface ItemHandler {
        void onItem(
                long seqNum,
                long reportIndex,
                boolean isPossResend,
                byte pendingStatus,
                int runIndex,
                long locator,
                int followingCount);
    }

    public SequenceRuns(StateMemory memory, ReportStreams streams, SegmentTable segments, RunRecorder recorder) {
        this.recorder = recorder;
        this.version = new ActiveVersion(memory);
        this.elements = new LongListPool(memory, "sequence-runs");
        this.firstValidRuns = new LongTable(memory, "sequence-runs.first-valid", 1);
        this.header = new LongTable(memory, "sequence-runs.header", COLUMN_COUNT);
        this.deliveredSeqNums = new LongTable(memory, "sequence-runs.delivered", 1);
        this.notices = new LongTable(memory, "sequence-runs.notices", NOTICE_COLUMN_COUNT);
        this.lastPurgedIndexes = new LongTable(memory, "sequence-runs.last-purged", 1);
        this.streams = streams;
        this.segments = segments;
    }

    /**
     * Passes on at most {@code maxItemCount} messages numbered from {@code fromSeqNum} and below {@code endSeqNum},
     * and returns the number at which the next call continues.
     */
    public long resolveRange(int sessionId, long fromSeqNum, long endSeqNum, int maxItemCount, ItemHandler handler) {
        int budget = maxItemCount;
        for (long run = findRun(sessionId, fromSeqNum); run < getEndRun(sessionId); run++) {
            long firstSeqNum = getField(sessionId, run, FIRST_SEQ_NUM);
            long seqNum = Math.max(fromSeqNum, firstSeqNum + countReclaimed(sessionId, run));
            long runEnd = Math.min(endSeqNum, getEndSeqNum(sessionId, run));
            if (firstSeqNum >= endSeqNum || budget == 0) {
                return Math.min(firstSeqNum, endSeqNum);
            }
            if (seqNum >= runEnd) {
                budget--;
            }
            for (; seqNum < runEnd; seqNum++, budget--) {
                if (budget == 0) {
                    return seqNum;
                }
                passItem(sessionId, run, seqNum - firstSeqNum, handler);
            }
        }
        return endSeqNum;
    }

    /** Returns the lowest number from {@code seqNum} on that a run covers, or Long.MAX_VALUE. */
    long findNextStoredSeqNum(int sessionId, long seqNum) {
        long run = findRun(sessionId, seqNum);
        return run < getEndRun(sessionId) ? Math.max(seqNum, getField(sessionId, run, FIRST_SEQ_NUM)) : Long.MAX_VALUE;
    }

    /**
     * Like {@link #resolveRange}, for all numbered messages, also those from before a reset.
     *
     * @param cursor {@link #FIRST_TRAIL_CURSOR}, and then the previous result, which is 0 at the end
     */
    public long resolveTrail(int sessionId, long cursor, int maxItemCount, ItemHandler handler) {
        long position = Math.max(cursor - FIRST_TRAIL_CURSOR, getOldestRun(sessionId) << Integer.SIZE);
        for (int budget = maxItemCount; (position >>> Integer.SIZE) < getEndRun(sessionId); budget--) {
            if (budget == 0) {
                return position + FIRST_TRAIL_CURSOR;
            }
            long run = position >>> Integer.SIZE;
            long index = Math.max(Integer.toUnsignedLong((int) position), countReclaimed(sessionId, run));
            if (index < getLength(sessionId, run)) {
                passItem(sessionId, run, index, handler);
            }
            position = index + 1 < getLength(sessionId, run)
                    ? run << Integer.SIZE | (index + 1)
                    : (run + 1) << Integer.SIZE;
        }
        return 0;
    }

    void addReports(int sessionId, long firstSeqNum, long firstReportIndex, long count, boolean isPossResend) {
        addReports(sessionId, firstSeqNum, firstReportIndex, count, isPossResend, (byte) 0);
    }

    /** {@code pendingStatus} is the OrdStatus that replaced the reports' own when they were sent, or 0. */
    void addReports(
            int sessionId,
            long firstSeqNum,
            long firstReportIndex,
            long count,
            boolean isPossResend,
            byte pendingStatus) {
        long flag = (long) pendingStatus << PENDING_STATUS_SHIFT | (isPossResend ? 1 : 0);
        long last = getEndRun(sessionId) - 1;
        if (last >= getFirstRun(sessionId)) {
            long countAndFlag = getField(sessionId, last, COUNT_AND_FLAG);
            if (!isLocalMessage(sessionId, last)
                    && (countAndFlag & ~COUNT_MASK) == flag
                    && getEndSeqNum(sessionId, last) == firstSeqNum
                    && getField(sessionId, last, TARGET) + getLength(sessionId, last) == firstReportIndex) {
                elements.setElement(sessionId, last * RUN_SIZE + COUNT_AND_FLAG, countAndFlag + (count << 1));
                return;
            }
        }
        storeLastRun(sessionId);
        addRun(sessionId, firstSeqNum, firstReportIndex, count << 1 | flag);
    }

    /** Returns the last report index of the session's last run, or 0 unless that run holds reports. */
    public long getLastRunReportIndex(int sessionId) {
        long run = getEndRun(sessionId) - 1;
        return (run < getOldestRun(sessionId) || isLocalMessage(sessionId, run))
                ? 0
                : getLastReportIndex(sessionId, run);
    }

    /** Returns an upper bound on the session's stored records with local messages. */
    public long countRuns(int sessionId) {
        return getEndRun(sessionId) - elements.getStartIndex(sessionId) / RUN_SIZE;
    }

    /** Estimates the length of the session's ResponseBlocks from a sample. */
    public long estimateBlockBytes(int sessionId) {
        long runCount = countRuns(sessionId);
        int sampleCount = (int) Math.min(runCount, LOCAL_SAMPLE_COUNT);
        long sampleBytes = 0;
        for (int index = 0; index < sampleCount; index++) {
            // Equal intervals could always hit the reports between the blocks.
            long offset = Math.floorMod(Hashing.hash(Hashing.compoundKey(sessionId, index)), runCount);
            long run = getOldestRun(sessionId) + (index * runCount + offset) / sampleCount;
            if (isLocalMessage(sessionId, run) && getLength(sessionId, run) > 1) {
                sampleBytes += Locator.getMessageLength(getField(sessionId, run, TARGET));
            }
        }
        return sampleCount == 0 ? 0 : sampleBytes * runCount / sampleCount;
    }

    public void prefetchSession(int sessionId, int round, PrefetchQueue queue) {
        elements.prefetchForAppend(sessionId, round, queue);
        deliveredSeqNums.prefetchRow(sessionId, queue);
    }

    /** Stores the unfinished run of each session that has a report from {@code position} on. */
    public void storeLastRuns(int sessionCount, long position) {
        for (int sessionId = 0; sessionId < sessionCount; sessionId++) {
            long reportIndex = streams.getLastReportIndex(sessionId);
            if (reportIndex >= streams.getFirstReportIndex(sessionId)
                    && streams.getMinPosition(sessionId, reportIndex) >= position) {
                storeLastRun(sessionId);
            }
        }
    }

    void addLocalMessage(int sessionId, long seqNum, DirectBuffer body, ReportStore store) {
        storeLastRun(sessionId);
        recorder.storeLocalRun(sessionId, seqNum, getEndRun(sessionId), getEndRun(sessionId), /* skippedCount= */ 0);
        addRun(
                sessionId,
                seqNum,
                store.appendMessage(body, 0, body.capacity()),
                packLocalRun(ResponseBlocks.countMessages(body, 0, body.capacity())));
    }

    void dropRuns(int sessionId) {
        firstValidRuns.setValue(sessionId, 0, getEndRun(sessionId));
        deliveredSeqNums.setValue(sessionId, 0, 0);
    }

    /** Notes that the run that was added last is a local message. */
    void markLocalMessage(int sessionId) {
        notices.setValue(sessionId, NOTICE_END_RUN, getEndRun(sessionId));
    }

    /** Returns the number of the first stored message that is not delivered, or {@code Long.MAX_VALUE}. */
    long findFirstUndeliveredSeqNum(int sessionId) {
        long seqNum = deliveredSeqNums.getValue(sessionId, 0) + 1;
        long run = findRun(sessionId, seqNum);
        return run == getEndRun(sessionId) ? Long.MAX_VALUE : Math.max(seqNum, getField(sessionId, run, FIRST_SEQ_NUM));
    }

    /** Only a resend can skip a purged report, so every renumbering includes the reports through {@code reportIndex}. */
    void onReportPurged(int sessionId, long reportIndex) {
        lastPurgedIndexes.raiseValue(sessionId, 0, reportIndex);
    }

    UndeliveredRuns findUndeliveredRuns(int sessionId, long deliveredReportIndex) {
        long endRun = notices.getValue(sessionId, NOTICE_END_RUN);
        long firstSeqNum = getDeliveredSeqNum(sessionId) + 1;
        long firstRun = Math.max(
                findRun(sessionId, firstSeqNum),
                Math.max(notices.getValue(sessionId, FIRST_RENUMBERED_RUN), endRun - MAX_RENUMBERED_RUN_COUNT));
        long lastReportIndex = Math.max(deliveredReportIndex, lastPurgedIndexes.getValue(sessionId, 0));
        long localMessageCount = 0;
        for (long run = firstRun; run < endRun; run++) {
            if (isLocalMessage(sessionId, run)) {
                localMessageCount += getLength(sessionId, run) - countMessagesBelow(sessionId, run, firstSeqNum);
            } else {
                lastReportIndex = Math.max(lastReportIndex, getLastReportIndex(sessionId, run));
            }
        }
        return new UndeliveredRuns(
                firstRun, endRun, firstSeqNum, lastReportIndex - deliveredReportIndex, localMessageCount);
    }

    /**
     * Returns the current numbering from MsgSeqNum 2 on, if a reset can keep it: each of its stored messages is an undelivered repeat.
     * Otherwise returns {@link UndeliveredRuns#NONE}.
     */
    UndeliveredRuns findKeptRuns(int sessionId, long deliveredReportIndex) {
        long firstRun = getFirstRun(sessionId);
        long endRun = getEndRun(sessionId);
        if (firstRun == endRun
                || firstRun < notices.getValue(sessionId, FIRST_RENUMBERED_RUN)
                || getField(sessionId, firstRun, FIRST_SEQ_NUM) <= Math.max(1, getDeliveredSeqNum(sessionId))) {
            return UndeliveredRuns.NONE;
        }
        long endSeqNum = 2;
        long reportCount = 0;
        for (long run = firstRun; run < endRun; run++) {
            boolean hasReports = !isLocalMessage(sessionId, run);
            if ((getField(sessionId, run, COUNT_AND_FLAG) & 1) == 0
                    || getField(sessionId, run, FIRST_SEQ_NUM) - endSeqNum > MAX_KEPT_GAP_LENGTH
                    || (hasReports && getField(sessionId, run, TARGET) != deliveredReportIndex + reportCount + 1)) {
                return UndeliveredRuns.NONE;
            }
            reportCount += hasReports ? getLength(sessionId, run) : 0;
            endSeqNum = getEndSeqNum(sessionId, run);
        }
        return reportCount >= MIN_KEPT_REPORT_COUNT || endRun - firstRun >= MIN_KEPT_RUN_COUNT
                ? UndeliveredRuns.forKeptRuns(reportCount, endSeqNum - 2 - reportCount)
                : UndeliveredRuns.NONE;
    }

    /** Returns the index before the first report from {@code seqNum} on, {@code numberedIndex} if there is none, or 0 if the search is too long. */
    long findReportIndexBelow(int sessionId, long seqNum, long numberedIndex) {
        long firstRun = findRun(sessionId, seqNum);
        for (long run = firstRun; run < getEndRun(sessionId); run++) {
            if (!isLocalMessage(sessionId, run)) {
                return getField(sessionId, run, TARGET)
                        - 1
                        + Math.max(0, seqNum - getField(sessionId, run, FIRST_SEQ_NUM));
            }
            if (run - firstRun == MAX_RENUMBERED_RUN_COUNT) {
                return 0;
            }
        }
        return numberedIndex;
    }

    /** Returns the first report that has a number since the last reset, or {@code Long.MAX_VALUE}. */
    long findFirstReportIndex(int sessionId) {
        for (long run = getFirstRun(sessionId); run < getEndRun(sessionId); run++) {
            if (!isLocalMessage(sessionId, run)) {
                return getField(sessionId, run, TARGET);
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns the number from which a renumbering of {@code undelivered} repeats every stored message, or {@code Long.MAX_VALUE}. */
    long findFirstRepeatedSeqNum(int sessionId, UndeliveredRuns undelivered, long deliveredReportIndex) {
        long seqNum = Long.MAX_VALUE;
        for (long run = getEndRun(sessionId) - 1; run >= undelivered.firstRun(); run--) {
            long deliveredCount =
                    isLocalMessage(sessionId, run) ? 0 : deliveredReportIndex + 1 - getField(sessionId, run, TARGET);
            seqNum = getField(sessionId, run, FIRST_SEQ_NUM) + Math.clamp(deliveredCount, 0, getLength(sessionId, run));
            if (deliveredCount > 0) {
                break;
            }
        }
        return Math.max(seqNum, getDeliveredSeqNum(sessionId) + 1);
    }

    /**
     * Numbers {@code dropped} again, in order.
     *
     * @param numberReports numbers the reports through the given index
     * @param takeSeqNums uses up the given count of numbers, and returns the first
     */
    void renumberRuns(
            int sessionId, UndeliveredRuns dropped, LongConsumer numberReports, LongUnaryOperator takeSeqNums) {
        if (dropped.localMessageCount() > 0) {
            notices.setValue(sessionId, FIRST_RENUMBERED_RUN, getEndRun(sessionId));
        }
        for (long run = dropped.firstRun(); run < dropped.endRun(); run++) {
            if (isLocalMessage(sessionId, run)) {
                storeLastRun(sessionId);
                int skippedCount = countMessagesBelow(sessionId, run, dropped.firstSeqNum());
                long count = getLength(sessionId, run) - skippedCount;
                long seqNum = takeSeqNums.applyAsLong(count);
                recorder.storeLocalRun(sessionId, seqNum, getEndRun(sessionId), run, skippedCount);
                long countAndFlag = packLocalRun(count) | 1;
                addRun(sessionId, seqNum, getField(sessionId, run, TARGET), countAndFlag);
                markLocalMessage(sessionId);
            } else {
                numberReports.accept(getLastReportIndex(sessionId, run));
            }
        }
    }

    void raiseDeliveredSeqNum(int sessionId, long seqNum) {
        deliveredSeqNums.raiseValue(sessionId, 0, seqNum);
    }

    void lowerDeliveredSeqNum(int sessionId, long seqNum) {
        deliveredSeqNums.setValue(sessionId, 0, Math.min(seqNum, getDeliveredSeqNum(sessionId)));
    }

    long getDeliveredSeqNum(int sessionId) {
        return deliveredSeqNums.getValue(sessionId, 0);
    }

    /** From the next pass on, a local message stays until its run is trimmed. */
    void keepUndeliveredMessages() {
        if (!header.getFlag(0, KEEPS_UNDELIVERED_MESSAGES)) {
            header.setFlag(0, KEEPS_UNDELIVERED_MESSAGES, true);
            header.setValue(0, EARLIER_RECLAIM_POSITION, segments.getReclaimPosition());
        }
    }

    /** Frees at most {@code maxRunCount} leading runs that no resend needs, and returns how many. The local messages above {@code finalSeqNum} stay. */
    int trimRuns(int sessionId, int maxRunCount, long finalSeqNum) {
        long start = getOldestRun(sessionId);
        long limit = Math.min(getEndRun(sessionId), start + maxRunCount);
        long run = start;
        while (run < limit
                && (run < getFirstRun(sessionId)
                        ? canTrimDroppedRun(sessionId, run)
                        : canTrimRun(sessionId, run, finalSeqNum))) {
            run++;
        }
        firstValidRuns.raiseValue(sessionId, 0, run);
        elements.trimList(sessionId, run * RUN_SIZE);
        return (int) (run - start);
    }

    /** Returns false if no run from {@code run} on has a local message below the store position {@code endPosition}. */
    boolean mayHaveLocalMessage(int sessionId, long run, long endPosition) {
        if (run >= getEndRun(sessionId) || isLocalMessageReclaimed(endPosition - 1)) {
            return false;
        }
        // A renumbered run has its original's record, so positions rise only from the last renumbering on.
        if (run < notices.getValue(sessionId, FIRST_RENUMBERED_RUN) && version.isAtLeast(ClusterVersion.V5)) {
            return true;
        }
        long target = getField(sessionId, run, TARGET);
        if (isLocalMessage(sessionId, run)) {
            return Locator.getPosition(target) < endPosition;
        }
        // A local message is stored after every report that is numbered before it.
        return target < streams.getFirstReportIndex(sessionId)
                || streams.getMinPosition(sessionId, target) < endPosition;
    }

    /** Returns the locator of the run's local message, unless it is reclaimed or the run holds reports. */
    OptionalLong findLocalMessage(int sessionId, long run) {
        return isLocalMessage(sessionId, run) && countReclaimed(sessionId, run) == 0
                ? OptionalLong.of(getField(sessionId, run, TARGET))
                : OptionalLong.empty();
    }

    /** Tells whether a run of local messages is a renumbered one whose record is of a reclaimed day. */
    boolean isExpiredRepeat(int sessionId, long run) {
        return (getField(sessionId, run, COUNT_AND_FLAG) & 1) != 0
                && Locator.getPosition(getField(sessionId, run, TARGET)) < segments.getReclaimPosition();
    }

    /** Returns the first run that ends after {@code seqNum}. */
    private long findRun(int sessionId, long seqNum) {
        long low = getFirstRun(sessionId);
        long high = getEndRun(sessionId);
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (getEndSeqNum(sessionId, middle) <= seqNum) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void passItem(int sessionId, long run, long index, ItemHandler handler) {
        long target = getField(sessionId, run, TARGET);
        long countAndFlag = getField(sessionId, run, COUNT_AND_FLAG);
        long reportIndex = isLocalMessage(sessionId, run) ? 0 : target + index;
        if (reportIndex != 0 && streams.isPurged(sessionId, reportIndex)) {
            return;
        }
        handler.onItem(
                getField(sessionId, run, FIRST_SEQ_NUM) + index,
                reportIndex,
                (countAndFlag & 1) != 0,
                reportIndex == 0 ? 0 : (byte) (countAndFlag >> PENDING_STATUS_SHIFT),
                (int) run,
                reportIndex == 0 ? target : streams.getLocator(sessionId, reportIndex),
                reportIndex == 0 ? (int) (getLength(sessionId, run) - 1 - index) : 0);
    }

    private static long packLocalRun(long messageCount) {
        return (messageCount - 1) << PENDING_STATUS_SHIFT;
    }

    /** Requires a run of local messages that ends after {@code seqNum}. */
    private int countMessagesBelow(int sessionId, long run, long seqNum) {
        return Math.clamp(seqNum - getField(sessionId, run, FIRST_SEQ_NUM), 0, (int) getLength(sessionId, run) - 1);
    }

    /** From cluster version 3, the audit trail keeps a run that a reset has dropped for as long as its day. */
    private boolean canTrimDroppedRun(int sessionId, long run) {
        if (!header.getFlag(0, KEEPS_UNDELIVERED_MESSAGES)
                || countReclaimed(sessionId, run) == getLength(sessionId, run)) {
            return true;
        }
        long target = getField(sessionId, run, TARGET);
        long lastPosition = isLocalMessage(sessionId, run)
                ? Locator.getPosition(target)
                : streams.getMinPosition(sessionId, target + getLength(sessionId, run) - 1);
        return lastPosition < segments.getReclaimPosition();
    }

    private long getLastReportIndex(int sessionId, long run) {
        return getField(sessionId, run, TARGET) + getLength(sessionId, run) - 1;
    }

    private boolean isLocalMessage(int sessionId, long run) {
        return (getField(sessionId, run, COUNT_AND_FLAG) & COUNT_MASK) == 0;
    }

    private boolean isLocalMessageReclaimed(long position) {
        return position
                < (header.getFlag(0, KEEPS_UNDELIVERED_MESSAGES)
                        ? header.getValue(0, EARLIER_RECLAIM_POSITION)
                        : segments.getReclaimPosition());
    }

    private boolean canTrimRun(int sessionId, long run, long finalSeqNum) {
        return countReclaimed(sessionId, run) == getLength(sessionId, run)
                || (isLocalMessage(sessionId, run)
                        && Locator.getPosition(getField(sessionId, run, TARGET)) < segments.getReclaimPosition()
                        && getEndSeqNum(sessionId, run) - 1 <= finalSeqNum);
    }

    private long countReclaimed(int sessionId, long run) {
        long target = getField(sessionId, run, TARGET);
        if (isLocalMessage(sessionId, run)) {
            return isLocalMessageReclaimed(Locator.getPosition(target)) ? getLength(sessionId, run) : 0;
        }
        return Math.clamp(streams.getFirstReportIndex(sessionId) - target, 0, getLength(sessionId, run));
    }

    public void storeLastRun(int sessionId) {
        long run = getEndRun(sessionId) - 1;
        long countAndFlag = run < getOldestRun(sessionId) ? 0 : getField(sessionId, run, COUNT_AND_FLAG);
        if ((countAndFlag & COUNT_MASK) != 0) {
            recorder.storeRun(
                    sessionId,
                    getField(sessionId, run, FIRST_SEQ_NUM),
                    getField(sessionId, run, TARGET),
                    getLength(sessionId, run),
                    (countAndFlag & 1) != 0,
                    (byte) (countAndFlag >> PENDING_STATUS_SHIFT),
                    run);
        }
    }

    private void addRun(int sessionId, long firstSeqNum, long target, long countAndFlag) {
        elements.appendElement(sessionId, firstSeqNum);
        elements.appendElement(sessionId, target);
        elements.appendElement(sessionId, countAndFlag);
    }

    private long getLength(int sessionId, long run) {
        long countAndFlag = getField(sessionId, run, COUNT_AND_FLAG);
        return (countAndFlag & COUNT_MASK) == 0
                ? (countAndFlag >>> PENDING_STATUS_SHIFT) + 1
                : (countAndFlag & COUNT_MASK) >> 1;
    }

    private long getEndSeqNum(int sessionId, long run) {
        return getField(sessionId, run, FIRST_SEQ_NUM) + getLength(sessionId, run);
    }

    /** Unlike {@link #getFirstRun}, this includes the runs that a reset has dropped. */
    long getOldestRun(int sessionId) {
        return elements.getStartIndex(sessionId) / RUN_SIZE;
    }

    long getFirstRun(int sessionId) {
        return firstValidRuns.getValue(sessionId, 0);
    }

    public long getEndRun(int sessionId) {
        return elements.getEndIndex(sessionId) / RUN_SIZE;
    }

    private long getField(int sessionId, long run, int field) {
        return elements.getElement(sessionId, run * RUN_SIZE + field);
    }
}
