package io.holdfast.engine;

import static io.holdfast.engine.TestMessages.encodeBusinessReject;
import static io.holdfast.engine.TestMessages.encodeLogon;
import static io.holdfast.engine.TestMessages.encodeOrder;
import static io.holdfast.engine.TestMessages.encodeRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.ResponseBlockWriter;
import io.holdfast.protocol.sbe.BusinessRejectDecoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.LogonStep;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.ResendBatchDecoder;
import io.holdfast.protocol.sbe.ResendItemDecoder;
import io.holdfast.protocol.sbe.SequenceRecordEncoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import io.holdfast.protocol.sbe.TimeInForce;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Plays the gateway's part for one FIX session. */
final class TestSession {
    static final char BUY = '1';
    static final char SELL = '2';

    final int sessionId;
    private final EngineFixture fixture;
    private int clientId;
    private long nextInboundSeqNum = 1;

    TestSession(EngineFixture fixture, int sessionId) {
        this.fixture = fixture;
        this.sessionId = sessionId;
    }

    SessionStateDecoder logOn(int newClientId) {
        return logOn(newClientId, false);
    }

    SessionStateDecoder logOn(int newClientId, boolean isReset) {
        clientId = newClientId;
        long logonId = fixture.log.size();
        fixture.applyRequests(clientId, encodeLogon(sessionId, logonId, nextInboundSeqNum, logonId, isReset));
        SessionStateDecoder state = getState(clientId);
        nextInboundSeqNum = state.nextInboundSeqNum() + 1;
        return state;
    }

    /** The broker's side of a scheduled reset. */
    void restartInboundNumbers() {
        nextInboundSeqNum = 1;
    }

    SessionStateDecoder getState(int receivingClientId) {
        MutableDirectBuffer buffer = new ExpandableArrayBuffer();
        fixture.engine.getSessions().encodeSessionState(sessionId, receivingClientId, buffer, 0);
        return new SessionStateDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
    }

    int getEpoch() {
        return fixture.engine.getSessions().getSessionEpoch(sessionId);
    }

    List<ByteBuffer> getReports() {
        return fixture.listener.getReports(sessionId);
    }

    byte[] createRequest(RequestType type, char side, long price) {
        return encodeOrder(sessionId, getEpoch(), nextInboundSeqNum++, type, side, price);
    }

    /** Sends orders that rest, so that each gives one report. */
    void sendOrder(TimeInForce timeInForce) {
        byte[] request = createRequest(RequestType.NEW_ORDER, BUY, 1);
        new OrderRequestEncoder()
                .wrap(new UnsafeBuffer(request), Messages.HEADER_LENGTH)
                .timeInForce(timeInForce);
        fixture.applyRequests(clientId, request);
    }

    void sendOrders(int count) {
        sendOrders(count, BUY, 1);
    }

    void sendOrders(int count, char side, long price) {
        fixture.applyRequests(
                clientId,
                Stream.generate(() -> createRequest(RequestType.NEW_ORDER, side, price))
                        .limit(count)
                        .toArray(byte[][]::new));
    }

    void sendRecord(Consumer<SequenceRecordEncoder> fields) {
        fixture.applyRequests(clientId, encodeRecord(sessionId, getEpoch(), fields, new byte[0]));
    }

    void sendBusinessReject(long seqNum, long reportIndex) {
        fixture.applyRequests(
                clientId,
                encodeRecord(
                        sessionId,
                        getEpoch(),
                        record -> record.seqNum(seqNum).reportIndex(reportIndex),
                        encodeBusinessReject(seqNum)));
    }

    /** Sends the rejects from {@code firstSeqNum} through {@code lastSeqNum} in one ResponseBlock. */
    void sendBusinessRejects(long firstSeqNum, long lastSeqNum, long reportIndex) {
        ResponseBlockWriter block = new ResponseBlockWriter();
        for (long seqNum = firstSeqNum; seqNum <= lastSeqNum; seqNum++) {
            assertThat(block.tryAddMessage(new UnsafeBuffer(encodeBusinessReject(seqNum))))
                    .isTrue();
        }
        byte[] body = TestMessages.copyBytes(block.getBody(), 0, block.getBodyLength())
                .array();
        fixture.applyRequests(
                clientId,
                encodeRecord(
                        sessionId,
                        getEpoch(),
                        record -> record.seqNum(firstSeqNum).reportIndex(reportIndex),
                        body));
    }

    /** The broker has also confirmed the delivered reports. */
    void sendWatermark(long reportIndex, long deliveredReportIndex) {
        sendRecord(record -> record.reportIndex(reportIndex)
                .deliveredReportIndex(deliveredReportIndex)
                .confirmedReportIndex(deliveredReportIndex));
    }

    void close(long reportIndex, long deliveredReportIndex) {
        sendRecord(record -> record.reportIndex(reportIndex)
                .deliveredReportIndex(deliveredReportIndex)
                .confirmedReportIndex(deliveredReportIndex)
                .closesSession(Flag.TRUE));
    }

    ResendBatchDecoder fetchResend(int epoch, long fromSeqNum, long toSeqNum) {
        CompletableFuture<ByteBuffer> reply = new CompletableFuture<>();
        assertThat(fixture.engine
                        .getReports()
                        .fetchResend(
                                TestMessages.createFetch(sessionId, epoch, fromSeqNum, toSeqNum),
                                (buffer, offset, length) ->
                                        reply.complete(TestMessages.copyBytes(buffer, offset, length))))
                .isTrue();
        return new ResendBatchDecoder()
                .wrapAndApplyHeader(new UnsafeBuffer(fixture.waitFor(reply)), 0, new MessageHeaderDecoder());
    }

    /** Resends all that is committed and checks its bytes. An item is "seqNum=reportIndex", with "*" for 97=Y. */
    List<String> resendAll() {
        List<String> items = new ArrayList<>();
        ResendBatchDecoder batch = fetchResend(getEpoch(), 1, Long.MAX_VALUE);
        for (; batch.status() == FetchStatus.OK; batch = fetchResend(getEpoch(), batch.nextSeqNum(), Long.MAX_VALUE)) {
            DirectBuffer bytes = new UnsafeBuffer(new byte[0]);
            batch.wrapItems(bytes);
            for (DirectBuffer item : Messages.splitItems(bytes)) {
                items.add(checkItem(new ResendItemDecoder().wrapAndApplyHeader(item, 0, new MessageHeaderDecoder())));
            }
        }
        return items;
    }

    /** Reads the stream as a subscription does, until a read gives nothing. */
    List<ByteBuffer> readStoredReports() {
        List<ByteBuffer> reports = new ArrayList<>();
        long firstIndex = fixture.engine.getReports().getFirstReportIndex(sessionId);
        ReportConsumer consumer = (_, reportIndex, buffer, offset, length) -> {
            assertThat(reportIndex).isEqualTo(firstIndex + reports.size());
            return reports.add(TestMessages.copyBytes(buffer, offset, length));
        };
        for (int count = -1; count < reports.size(); ) {
            count = reports.size();
            if (fixture.engine.getReports().isReportInMemory(sessionId, firstIndex + count)) {
                fixture.engine.getReports().readRecentReports(sessionId, firstIndex + count, 5, consumer);
            } else {
                CompletableFuture<Boolean> done = new CompletableFuture<>();
                fixture.engine
                        .getReports()
                        .readStoredReports(sessionId, firstIndex + count, consumer, () -> done.complete(true));
                fixture.waitFor(done);
            }
        }
        return reports;
    }

    private String checkItem(ResendItemDecoder item) {
        byte[] message = new byte[item.messageLength()];
        item.getMessage(message, 0, message.length);
        if (item.reportIndex() == 0 && item.possResend() == Flag.TRUE) {
            long refSeqNum = new BusinessRejectDecoder()
                    .wrapAndApplyHeader(new UnsafeBuffer(message), 0, new MessageHeaderDecoder())
                    .refSeqNum();
            return item.seqNum() + "=local " + refSeqNum + "*";
        }
        if (item.reportIndex() == 0) {
            assertThat(message).isEqualTo(encodeBusinessReject(item.seqNum()));
            return item.seqNum() + "=local";
        }
        assertThat(message)
                .isEqualTo(getReports().get((int) item.reportIndex() - 1).array());
        return item.seqNum() + "=" + item.reportIndex() + (item.possResend() == Flag.TRUE ? "*" : "");
    }

    void resetWithoutDelivery() {
        close(0, 0);
        byte[] logon =
                TestMessages.encodeLogon(sessionId, fixture.log.size(), 1, fixture.log.size(), /* isReset= */ true);
        new LogonEncoder()
                .wrap(new UnsafeBuffer(logon), Messages.HEADER_LENGTH)
                .step(LogonStep.OPEN)
                .directoryVersion(fixture.engine.getSessions().getDirectoryVersion());
        fixture.applyRequests(EngineFixture.PRIMARY, logon);
        sendWatermark(0, 0);
    }
}
