package io.holdfast.control.operator;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportDeliveryDecoder;
import io.holdfast.protocol.sbe.ResendItemDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A Report, PendingNotice or BusinessReject of one session.
 *
 * @param seqNum its MsgSeqNum, or 0 if none is known
 * @param reportIndex 0 for a message that a gateway originated
 * @param runIndex of the run that numbered it, or negative if none is known
 */
public record StoredMessage(long seqNum, long reportIndex, boolean isPossResend, int runIndex, DirectBuffer body) {
    public StoredMessage(long seqNum, long reportIndex, boolean isPossResend, DirectBuffer body) {
        this(seqNum, reportIndex, isPossResend, ResendItemDecoder.runIndexNullValue(), body);
    }

    public boolean isReport() {
        return reportIndex != 0;
    }

    /** Returns this report as it went out, with the OrdStatus {@code pendingStatus} unless that is 0. */
    public StoredMessage withPendingStatus(byte pendingStatus) {
        if (pendingStatus == 0) {
            return this;
        }
        UnsafeBuffer copy = new UnsafeBuffer(new byte[body.capacity()]);
        copy.putBytes(0, body, 0, body.capacity());
        copy.putByte(Messages.HEADER_LENGTH + ReportDecoder.ordStatusEncodingOffset(), pendingStatus);
        return new StoredMessage(seqNum, reportIndex, isPossResend, runIndex, copy);
    }

    static StoredMessage decodeReportDelivery(DirectBuffer item) {
        ReportDeliveryDecoder decoder = new ReportDeliveryDecoder();
        DirectBuffer body = new UnsafeBuffer();
        decoder.wrapAndApplyHeader(item, 0, new MessageHeaderDecoder()).wrapReport(body);
        return new StoredMessage(0, decoder.reportIndex(), false, body);
    }

    static StoredMessage decodeResendItem(DirectBuffer item) {
        ResendItemDecoder decoder = new ResendItemDecoder();
        DirectBuffer body = new UnsafeBuffer();
        decoder.wrapAndApplyHeader(item, 0, new MessageHeaderDecoder()).wrapMessage(body);
        return new StoredMessage(
                        decoder.seqNum(),
                        decoder.reportIndex(),
                        decoder.possResend() == Flag.TRUE,
                        decoder.runIndex(),
                        body)
                .withPendingStatus(decoder.pendingStatus());
    }
}
