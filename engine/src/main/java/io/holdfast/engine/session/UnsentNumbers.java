package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OutputSummaryDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import java.util.Arrays;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongLongConsumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The ranges of each session's MsgSeqNums that no connection before the current one has written. A reset makes them final, and the
 * audit trail then omits them. To discard a range is always safe. There is none before cluster version 4.
 */
public final class UnsentNumbers {
    /** The lateEpoch of an UnsentRange that a seal has stored. */
    public static final int EPOCH_OF_SEAL = -1;

    /** The lateEpoch of an UnsentRange with the opposite meaning: its numbers were written, although their messages repeat. */
    public static final int EPOCH_OF_WRITTEN_RANGE = -2;

    private static final int FIRST_SEQ_NUM = 0;
    private static final int END_SEQ_NUM = 1;
    private static final int RANGE_SIZE = 2;

    /** Bounds the work of a closing record. */
    private static final int MAX_RANGE_COUNT = 1024;

    private final LongListPool ranges;
    private final ActiveVersion version;
    private final TrailAmendments amendments;

    public UnsentNumbers(StateMemory memory, TrailAmendments amendments) {
        this.ranges = new LongListPool(memory, "trail.unsent-numbers");
        this.version = new ActiveVersion(memory);
        this.amendments = amendments;
    }

    /** Returns nothing for the closing record of an earlier release. */
    static Optional<OutputSummaryDecoder> findSummary(SequenceRecordDecoder closingRecord) {
        DirectBuffer body = new UnsafeBuffer();
        closingRecord.sbeRewind().wrapBody(body);
        return body.capacity() >= Messages.HEADER_LENGTH + OutputSummaryDecoder.BLOCK_LENGTH
                        && Messages.getTemplateId(body, 0) == OutputSummaryDecoder.TEMPLATE_ID
                ? Optional.of(new OutputSummaryDecoder().wrapAndApplyHeader(body, 0, new MessageHeaderDecoder()))
                : Optional.empty();
    }

    boolean containsSeqNum(int sessionId, long seqNum) {
        for (long index = ranges.getStartIndex(sessionId); index < ranges.getEndIndex(sessionId); index += RANGE_SIZE) {
            if (seqNum >= ranges.getElement(sessionId, index + FIRST_SEQ_NUM)
                    && seqNum < ranges.getElement(sessionId, index + END_SEQ_NUM)) {
                return true;
            }
        }
        return false;
    }

    void addRange(int sessionId, long firstSeqNum, long endSeqNum) {
        if (firstSeqNum < endSeqNum && version.isAtLeast(ClusterVersion.V4)) {
            long lastIndex = ranges.getEndIndex(sessionId) - RANGE_SIZE;
            if (lastIndex >= ranges.getStartIndex(sessionId)
                    && ranges.getElement(sessionId, lastIndex + END_SEQ_NUM) == firstSeqNum) {
                ranges.setElement(sessionId, lastIndex + END_SEQ_NUM, endSeqNum);
                return;
            }
            ranges.appendElement(sessionId, firstSeqNum);
            long endIndex = ranges.appendElement(sessionId, endSeqNum);
            ranges.trimList(sessionId, endIndex - MAX_RANGE_COUNT * RANGE_SIZE);
        }
    }

    /** {@code nextSeqNum} follows the last number of the connection that {@code closingRecord} ends. */
    void onConnectionClosed(SequenceRecordDecoder closingRecord, long nextSeqNum) {
        int sessionId = closingRecord.sessionId();
        OutputSummaryDecoder summary = findSummary(closingRecord).orElse(null);
        if (summary == null) {
            discardRanges(sessionId);
            return;
        }
        if (summary.firstResentSeqNum() < summary.endResentSeqNum()) {
            drainRanges(sessionId, (firstSeqNum, endSeqNum) -> {
                addRange(sessionId, firstSeqNum, Math.min(endSeqNum, summary.firstResentSeqNum()));
                addRange(sessionId, Math.max(firstSeqNum, summary.endResentSeqNum()), endSeqNum);
            });
        }
        addRange(sessionId, summary.firstUnwrittenSeqNum(), nextSeqNum);
    }

    /** Stores the ranges, because no resend can reach the runs from {@code firstRun} and below {@code endRun} any more. */
    void onRunsDropped(int sessionId, long firstRun, long endRun) {
        drainRanges(sessionId, (firstSeqNum, endSeqNum) -> {
            int length = amendments
                    .beginUnsentRange(sessionId, firstSeqNum, endSeqNum)
                    .firstRunIndex((int) firstRun)
                    .endRunIndex((int) endRun)
                    .limit();
            amendments.storeAmendment(sessionId, length);
        });
    }

    /** Keeps the audit trail from taking the repeats of these numbers for a doubt. */
    void storeWrittenRange(int sessionId, long firstSeqNum, long endSeqNum, long firstRun, long endRun) {
        int length = amendments
                .beginUnsentRange(sessionId, firstSeqNum, endSeqNum)
                .firstRunIndex((int) firstRun)
                .endRunIndex((int) endRun)
                .lateEpoch(EPOCH_OF_WRITTEN_RANGE)
                .limit();
        amendments.storeAmendment(sessionId, length);
    }

    /** Stores the ranges from {@code minSeqNum} on for the day that is being sealed, and keeps them. */
    void onDaySealed(int sessionId, long minSeqNum, long firstRun, long endRun) {
        for (long index = ranges.getStartIndex(sessionId); index < ranges.getEndIndex(sessionId); index += RANGE_SIZE) {
            long firstSeqNum = Math.max(minSeqNum, ranges.getElement(sessionId, index + FIRST_SEQ_NUM));
            long endSeqNum = ranges.getElement(sessionId, index + END_SEQ_NUM);
            if (firstSeqNum < endSeqNum) {
                amendments.storeForArchive(amendments
                        .beginUnsentRange(sessionId, firstSeqNum, endSeqNum)
                        .firstRunIndex((int) firstRun)
                        .endRunIndex((int) endRun)
                        .lateEpoch(EPOCH_OF_SEAL)
                        .limit());
            }
        }
    }

    void discardRanges(int sessionId) {
        drainRanges(sessionId, (_, _) -> {});
    }

    /** Removes all ranges, and then passes each to {@code consumer}. */
    private void drainRanges(int sessionId, LongLongConsumer consumer) {
        long startIndex = ranges.getStartIndex(sessionId);
        long[] elements = new long[(int) (ranges.getEndIndex(sessionId) - startIndex)];
        if (elements.length == 0) {
            return;
        }
        Arrays.setAll(elements, index -> ranges.getElement(sessionId, startIndex + index));
        ranges.trimList(sessionId, ranges.getEndIndex(sessionId));
        for (int index = 0; index < elements.length; index += RANGE_SIZE) {
            consumer.accept(elements[index + FIRST_SEQ_NUM], elements[index + END_SEQ_NUM]);
        }
    }
}
