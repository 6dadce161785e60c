package io.holdfast.testbed.driver;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.session.BusinessRejectWriter;
import io.holdfast.loadgen.workload.OrderRequestGenerator;
import io.holdfast.platform.Clock;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.ResponseBlockWriter;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.HeldRequestEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SequenceRecordEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Submits the records with which a gateway refuses the generator's new orders and replaces. Its cancels are left out. */
final class RefusalSubmitter {
    static final long LOGON_ID = 1;

    /** The Logon reply has 1. */
    private static final long FIRST_SEQ_NUM = 2;

    /** The mean time between two requests of a session in a run. */
    private static final long ARRIVAL_INTERVAL_NS = 5_000_000;

    private final UnsafeBuffer requestBytes = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    // Zero is the value of every field that is not set.
    private final UnsafeBuffer heldBytes = new UnsafeBuffer(new byte[2 * Messages.MAX_REQUEST_LENGTH]);
    private final UnsafeBuffer recordBytes = new UnsafeBuffer(new byte[2 * Messages.MAX_REQUEST_LENGTH]);
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final OrderRequestDecoder request = new OrderRequestDecoder();
    private final OrderRequestEncoder requestEditor =
            new OrderRequestEncoder().wrap(requestBytes, Messages.HEADER_LENGTH);
    private final HeldRequestEncoder held = new HeldRequestEncoder();
    private final SequenceRecordEncoder record = new SequenceRecordEncoder();
    private final BusinessRejectWriter rejects = new BusinessRejectWriter();
    private final ResponseBlockWriter block = new ResponseBlockWriter();
    private final OrderRequestGenerator generator;
    private final Clock clock;
    private final long[] rejectCountsBySession;
    private long lastRequestNumber;

    RefusalSubmitter(OrderRequestGenerator generator, Clock clock, int sessionCount) {
        this.generator = generator;
        this.clock = clock;
        rejectCountsBySession = new long[sessionCount];
    }

    long getLastRequestNumber() {
        return lastRequestNumber;
    }

    /** Refuses one run of requests of a session that has {@code reportCount} reports, and returns the bytes submitted. */
    int submitRun(ClusterClient client, int sessionId, long reportCount, Refusals refusals) {
        int refusalCount = refusals.runLength();
        long epochNs = clock.getEpochNanos();
        int byteCount = 0;
        for (int index = 0; index < refusalCount; index++) {
            int length = drawRequest(sessionId, refusals.includesReplaces());
            requestEditor.receipt(
                    Receipt.packReceipt(epochNs - (refusalCount - index) * ARRIVAL_INTERVAL_NS, client.getClientId()));
            if (request.requestType() == RequestType.REPLACE) {
                requestEditor.refusal(Reason.BUSINESS_REJECTED);
                held.wrapAndApplyHeader(heldBytes, 0, headerEncoder)
                        .logonId(LOGON_ID)
                        .firstSeqNum(Messages.UNORDERED_FIRST_SEQ_NUM)
                        .putRequest(requestBytes, 0, length);
                byteCount += submitMessage(client, heldBytes, held.limit());
            }
            rejects.encodeUnavailableReject(request, BusinessRejectReason.OVERLOADED, epochNs);
            while (!block.tryAddMessage(rejects.getBuffer())) {
                byteCount += submitBlock(client, sessionId, reportCount);
            }
        }
        return byteCount + submitBlock(client, sessionId, reportCount);
    }

    private int drawRequest(int sessionId, boolean includesReplaces) {
        int length;
        do {
            length = generator.encodeRequest(sessionId, requestBytes, 0);
            request.wrapAndApplyHeader(requestBytes, 0, headerDecoder);
        } while (request.requestType() != RequestType.NEW_ORDER
                && !(includesReplaces && request.requestType() == RequestType.REPLACE));
        return length;
    }

    private int submitBlock(ClusterClient client, int sessionId, long reportCount) {
        record.wrapAndApplyHeader(recordBytes, 0, headerEncoder)
                .sessionId(sessionId)
                .sessionEpoch(OrderRequestGenerator.SESSION_EPOCH)
                .seqNum(FIRST_SEQ_NUM + reportCount + rejectCountsBySession[sessionId])
                .reportIndex(reportCount)
                .firstRefusedSeqNum(Math.max(1, request.inboundSeqNum() - block.getMessageCount()))
                .refusedBits(-1L >>> Math.max(0, Long.SIZE - block.getMessageCount()))
                .nextInboundSeqNum(request.inboundSeqNum() - Long.SIZE)
                .putBody(block.getBody(), 0, block.getBodyLength());
        rejectCountsBySession[sessionId] += block.getMessageCount();
        block.clearBlock();
        return submitMessage(client, recordBytes, record.limit());
    }

    private int submitMessage(ClusterClient client, UnsafeBuffer message, int length) {
        lastRequestNumber = client.submit(message, 0, length);
        return Messages.LENGTH_PREFIX_SIZE + length;
    }
}
