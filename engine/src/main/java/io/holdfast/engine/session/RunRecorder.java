package io.holdfast.engine.session;

import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NumberedRunEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Appends NumberedRun records to the store, from which a day's archive knows each message's session and MsgSeqNum. */
public final class RunRecorder {
    private static final int SKIPPED_COUNT_OFFSET =
            Messages.HEADER_LENGTH + NumberedRunEncoder.skippedCountEncodingOffset();

    private final UnsafeBuffer message =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + NumberedRunEncoder.BLOCK_LENGTH]);
    private final NumberedRunEncoder encoder =
            new NumberedRunEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
    private final ActiveVersion version;
    private final ReportStreams streams;
    private final ReportStore store;

    public RunRecorder(StateMemory memory, ReportStreams streams, ReportStore store) {
        this.version = new ActiveVersion(memory);
        this.streams = streams;
        this.store = store;
    }

    /** Precedes a record that does not name the session to which it goes. {@code seqNum} is 0 for a report. */
    public void storeRecipient(int sessionId, long seqNum) {
        storeRun(sessionId, seqNum, 0, 0, false, (byte) 0, 0);
    }

    /**
     * Numbers the local messages of {@code sourceRun}, except for the first {@code skippedCount}, as {@code run}. If the two are
     * equal, the next record has those messages.
     */
    void storeLocalRun(int sessionId, long seqNum, long run, long sourceRun, int skippedCount) {
        encoder.skippedCount((short) skippedCount);
        storeRun(
                sessionId,
                seqNum,
                version.isAtLeast(ClusterVersion.V4) ? run : 0,
                sourceRun - run,
                sourceRun != run,
                (byte) 0,
                run);
    }

    void storeRun(
            int sessionId,
            long firstSeqNum,
            long firstReportIndex,
            long reportCount,
            boolean isPossResend,
            byte pendingStatus,
            long run) {
        if (version.isAtLeast(ClusterVersion.V3)) {
            encoder.sessionId(sessionId)
                    .firstSeqNum(firstSeqNum)
                    .firstReportIndex(firstReportIndex)
                    .reportCount(reportCount)
                    .possResend(Messages.toFlag(isPossResend))
                    .lastReportIndex(streams.getLastReportIndex(sessionId))
                    .pendingStatus(pendingStatus)
                    .runIndex((int) run);
            int blockLength = version.pinLayout(
                    message,
                    0,
                    NumberedRunEncoder.pendingStatusEncodingOffset(),
                    NumberedRunEncoder.skippedCountEncodingOffset());
            if (message.getByte(SKIPPED_COUNT_OFFSET) != 0) {
                blockLength = NumberedRunEncoder.BLOCK_LENGTH;
                new MessageHeaderEncoder()
                        .wrap(message, 0)
                        .version(ClusterVersion.V5)
                        .blockLength(blockLength);
            }
            store.appendMessage(message, 0, Messages.HEADER_LENGTH + blockLength);
            encoder.skippedCount((short) 0);
        }
    }
}
