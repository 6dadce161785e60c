package io.holdfast.gateway.session;

import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.order.PendingAmendments;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonResolution;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRateStateEncoder;
import io.holdfast.protocol.sbe.OutputSummaryEncoder;
import io.holdfast.protocol.sbe.RepeatMessagesEncoder;
import io.holdfast.protocol.sbe.ResolveLogonEncoder;
import io.holdfast.protocol.sbe.SequenceRecordEncoder;
import io.holdfast.protocol.sbe.SuspendSessionEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes SequenceRecords and appends them to the record stream. */
public final class RecordWriter {
    /** Records with a body fill the journal in an outage, so they omit the field that watermarks carry often enough. */
    static final int RESPONSE_BLOCK_LENGTH = SequenceRecordEncoder.unconfirmedSinceNsEncodingOffset();

    private final RecordStream records;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[2 * Messages.MAX_REQUEST_LENGTH]);
    private final SequenceRecordEncoder encoder = new SequenceRecordEncoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();

    public RecordWriter(RecordStream records) {
        this.records = records;
    }

    /** Closes an epoch whose Logon was committed after its connection had gone. */
    public void closeUnusedEpoch(int sessionId, LogonGrant grant) {
        beginRecord(sessionId, grant.sessionEpoch(), grant.replyReportIndex()).closesSession(Flag.TRUE);
        appendRecord();
    }

    /** Like any record, it is journaled if its commit is late. */
    public void appendResolution(int sessionId, long logonId, LogonResolution resolution) {
        int length = new ResolveLogonEncoder()
                .wrapAndApplyHeader(buffer, 0, headerEncoder)
                .sessionId(sessionId)
                .logonId(logonId)
                .resolution(resolution)
                .limit();
        records.append(buffer, 0, length);
    }

    /** Starts a watermark, whose other fields the caller may then set. */
    SequenceRecordEncoder beginRecord(int sessionId, int sessionEpoch, long reportIndex) {
        return encoder.wrapAndApplyHeader(buffer, 0, headerEncoder)
                .sessionId(sessionId)
                .sessionEpoch(sessionEpoch)
                .seqNum(0)
                .reportIndex(reportIndex)
                .nextInboundSeqNum(0)
                .deliveredReportIndex(0)
                .deliveredSeqNum(0)
                .pendingStatus(PendingAmendments.NOT_PENDING)
                .reconnectTimeoutS(0)
                .outagePhase(0)
                .confirmedReportIndex(0)
                .confirmedSeqNum(0)
                .firstRefusedSeqNum(0)
                .refusedBits(0)
                .unconfirmedSinceNs(0)
                .closesSession(Flag.FALSE);
    }

    /** Appends the record without a body and returns its end position in the stream. */
    long appendRecord() {
        return appendRecord(buffer, 0);
    }

    long appendRecord(DirectBuffer body, int bodyLength) {
        if (bodyLength > 0) {
            headerEncoder.wrap(buffer, 0).version(ClusterVersion.V5).blockLength(RESPONSE_BLOCK_LENGTH);
            encoder.limit(Messages.HEADER_LENGTH + RESPONSE_BLOCK_LENGTH);
        }
        encoder.putBody(body, 0, bodyLength);
        return records.append(buffer, 0, Messages.HEADER_LENGTH + encoder.encodedLength());
    }

    /** Appends a closing record with an OutputSummary as its body, which the cluster versions before 4 ignore. */
    void appendRecordWithSummary(long firstResentSeqNum, long endResentSeqNum, long firstUnwrittenSeqNum) {
        UnsafeBuffer body = new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + OutputSummaryEncoder.BLOCK_LENGTH]);
        new OutputSummaryEncoder()
                .wrapAndApplyHeader(body, 0, headerEncoder)
                .firstResentSeqNum(firstResentSeqNum)
                .endResentSeqNum(endResentSeqNum)
                .firstUnwrittenSeqNum(firstUnwrittenSeqNum);
        appendRecord(body, body.capacity());
    }

    /** Requires cluster version 5. */
    void appendSuspension(int sessionId, int sessionEpoch) {
        SuspendSessionEncoder request = new SuspendSessionEncoder()
                .wrapAndApplyHeader(buffer, 0, headerEncoder)
                .sessionId(sessionId)
                .sessionEpoch(sessionEpoch);
        records.append(buffer, 0, request.limit());
    }

    /** Requires cluster version 6. */
    void appendRepeat(int sessionId, int sessionEpoch, long firstSeqNum) {
        RepeatMessagesEncoder request = new RepeatMessagesEncoder()
                .wrapAndApplyHeader(buffer, 0, headerEncoder)
                .sessionId(sessionId)
                .sessionEpoch(sessionEpoch)
                .firstSeqNum(firstSeqNum);
        records.append(buffer, 0, request.limit());
    }

    void appendOrderRateState(int sessionId, long emptyTimeNs) {
        OrderRateStateEncoder state = new OrderRateStateEncoder()
                .wrapAndApplyHeader(buffer, 0, headerEncoder)
                .sessionId(sessionId)
                .emptyTimeNs(emptyTimeNs);
        records.append(buffer, 0, state.limit());
    }
}
