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
        // A replay by a later release must store the same bytes.
        message.putChar(MessageHeaderEncoder.versionEncodingOffset(), (char) ClusterVersion.V3);
    }

    /** Precedes a record that does not name the session to which it goes. {@code seqNum} is 0 for a report. */
    public void storeRecipient(int sessionId, long seqNum) {
        storeRun(sessionId, seqNum, 0, 0, false);
    }

    void storeRun(int sessionId, long firstSeqNum, long firstReportIndex, long reportCount, boolean isPossResend) {
        if (version.isAtLeast(ClusterVersion.V3)) {
            encoder.sessionId(sessionId)
                    .firstSeqNum(firstSeqNum)
                    .firstReportIndex(firstReportIndex)
                    .reportCount(reportCount)
                    .possResend(Messages.toFlag(isPossResend))
                    .lastReportIndex(streams.getLastReportIndex(sessionId));
            store.appendMessage(message, 0, message.capacity());
        }
    }
}
