package io.holdfast.engine;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ActivateVersionEncoder;
import io.holdfast.protocol.sbe.AdvanceArchiveEncoder;
import io.holdfast.protocol.sbe.BusinessRejectEncoder;
import io.holdfast.protocol.sbe.CancelFirmOrdersEncoder;
import io.holdfast.protocol.sbe.ClientLostEncoder;
import io.holdfast.protocol.sbe.CloseDayEncoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefineSessionEncoder;
import io.holdfast.protocol.sbe.DefineVenueEncoder;
import io.holdfast.protocol.sbe.FetchResendDecoder;
import io.holdfast.protocol.sbe.FetchResendEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.JournalMarkEncoder;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OperatorCommandEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.RegisterClientEncoder;
import io.holdfast.protocol.sbe.RequestBatchEncoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SequenceRecordEncoder;
import io.holdfast.protocol.sbe.SetSequenceNumbersEncoder;
import io.holdfast.protocol.sbe.TickEncoder;
import io.holdfast.protocol.sbe.VerifyChecksumEncoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes commands and requests as byte arrays. */
final class TestMessages {
    static final String SYMBOL = "SYM";

    private TestMessages() {}

    /** Puts each item behind its length, as in a log entry or a batch. */
    static byte[] encodeItems(byte[]... items) {
        int size = Arrays.stream(items)
                .mapToInt(item -> Integer.BYTES + item.length)
                .sum();
        ByteBuffer buffer = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
        Arrays.stream(items).forEach(item -> buffer.putInt(item.length).put(item));
        return buffer.array();
    }

    static byte[] encodeSession(String senderCompId, String firm, Consumer<DefineSessionEncoder> options) {
        return encodeMessage(buffer -> {
            DefineSessionEncoder encoder = new DefineSessionEncoder()
                    .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                    .enabled(Flag.TRUE);
            options.accept(encoder);
            return encoder.senderCompId(senderCompId)
                    .targetCompId("VENUE")
                    .firm(firm)
                    .username("user")
                    .passwordHash("hash")
                    .limit();
        });
    }

    static byte[] encodeInstrument() {
        return encodeInstrument(SYMBOL);
    }

    static byte[] encodeInstrument(String symbol) {
        return encodeMessage(buffer -> new DefineInstrumentEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .tickSize(Messages.PRICE_SCALE)
                .lotSize(1)
                .minPrice(Messages.PRICE_SCALE)
                .maxPrice(1000 * Messages.PRICE_SCALE)
                .maxQuantity(1000)
                .cancelsOrders(Flag.FALSE)
                .delisted(Flag.FALSE)
                .symbol(symbol)
                .putTickTable(new byte[0], 0, 0)
                .reason("")
                .limit());
    }

    static byte[] encodeVenue(long sequenceLease) {
        return encodeMessage(buffer -> new DefineVenueEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sequenceLease(sequenceLease)
                .limit());
    }

    static byte[] encodeRegistration(int clientId, long incarnation, long journalMark) {
        return encodeMessage(buffer -> new RegisterClientEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .clientId(clientId)
                .incarnation(incarnation)
                .journalMark(journalMark)
                .limit());
    }

    static byte[] encodeClientLost(int clientId, int clientEpoch) {
        return encodeMessage(buffer -> new ClientLostEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .clientId(clientId)
                .clientEpoch(clientEpoch)
                .limit());
    }

    static byte[] encodeActivation(int clusterVersion) {
        return encodeMessage(buffer -> new ActivateVersionEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .clusterVersion(clusterVersion)
                .limit());
    }

    static byte[] encodeAdvanceArchive(int sealedDayCount, int archivedDayCount) {
        return encodeMessage(buffer -> new AdvanceArchiveEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sealedDayCount(sealedDayCount)
                .archivedDayCount(archivedDayCount)
                .limit());
    }

    static byte[] encodeTick() {
        return encodeMessage(buffer -> new TickEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .limit());
    }

    static byte[] encodeCloseDay(long scheduledTimeNs) {
        return encodeMessage(buffer -> new CloseDayEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .scheduledTimeNs(scheduledTimeNs)
                .limit());
    }

    static byte[] encodeCancelFirmOrders(String firm) {
        return encodeMessage(buffer -> new CancelFirmOrdersEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .firm(firm)
                .limit());
    }

    static byte[] encodeSetNumbers(int sessionId, long inbound, long outbound) {
        return encodeMessage(buffer -> new SetSequenceNumbersEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sessionId(sessionId)
                .nextInboundSeqNum(inbound)
                .nextOutboundSeqNum(outbound)
                .limit());
    }

    static byte[] encodeOperatorCommand(byte[] command) {
        return encodeOperatorCommand(command, 0);
    }

    static byte[] encodeOperatorCommand(byte[] command, long requestId) {
        return encodeMessage(buffer -> new OperatorCommandEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .commandId(1)
                .requestId(requestId)
                .putPayload(command, 0, command.length)
                .limit());
    }

    static byte[] encodeVerifyChecksum(long logIndex, long checksum) {
        return encodeMessage(buffer -> new VerifyChecksumEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .logIndex(logIndex)
                .checksum(checksum)
                .limit());
    }

    static byte[] encodeBatch(int clientId, int clientEpoch, long firstRequestNumber, byte[]... requests) {
        byte[] items = encodeItems(requests);
        return encodeMessage(buffer -> new RequestBatchEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .clientId(clientId)
                .clientEpoch(clientEpoch)
                .firstRequestNumber(firstRequestNumber)
                .putRequests(items, 0, items.length)
                .limit());
    }

    static byte[] encodeLogon(int sessionId, long logonId, long inboundSeqNum, long sendingTimeNs, boolean isReset) {
        return encodeMessage(buffer -> new LogonEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sessionId(sessionId)
                .logonId(logonId)
                .inboundSeqNum(inboundSeqNum)
                .sendingTimeNs(sendingTimeNs)
                .reset(Messages.toFlag(isReset))
                .limit());
    }

    /** A day limit order for one lot, whose ClOrdID is unique for the epoch and number. */
    static byte[] encodeOrder(int sessionId, int epoch, long inboundSeqNum, RequestType type, char side, long price) {
        return encodeMessage(buffer -> new OrderRequestEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sessionId(sessionId)
                .sessionEpoch(epoch)
                .inboundSeqNum(inboundSeqNum)
                .requestType(type)
                .side((byte) side)
                .orderType(OrderType.LIMIT)
                .price(price * Messages.PRICE_SCALE)
                .quantity(1)
                .clOrdId(epoch + "-" + inboundSeqNum)
                .origClOrdId("")
                .symbol(SYMBOL)
                .account("")
                .attributes("")
                .limit());
    }

    static byte[] encodeRecord(int sessionId, int epoch, Consumer<SequenceRecordEncoder> fields, byte[] body) {
        return encodeMessage(buffer -> {
            SequenceRecordEncoder encoder = new SequenceRecordEncoder()
                    .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                    .sessionId(sessionId)
                    .sessionEpoch(epoch);
            fields.accept(encoder);
            return encoder.putBody(body, 0, body.length).limit();
        });
    }

    static byte[] encodeJournalMark(long mark) {
        return encodeMessage(buffer -> new JournalMarkEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .mark(mark)
                .limit());
    }

    static byte[] encodeBusinessReject(long refSeqNum) {
        return encodeMessage(buffer -> new BusinessRejectEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .refSeqNum(refSeqNum)
                .refMsgType("D")
                .refId("id")
                .attributes("")
                .origClOrdId("")
                .symbol("")
                .limit());
    }

    static FetchResendDecoder createFetch(int sessionId, int epoch, long fromSeqNum, long toSeqNum) {
        byte[] bytes = encodeMessage(buffer -> new FetchResendEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sessionId(sessionId)
                .sessionEpoch(epoch)
                .fromSeqNum(fromSeqNum)
                .toSeqNum(toSeqNum)
                .limit());
        return new FetchResendDecoder().wrapAndApplyHeader(new UnsafeBuffer(bytes), 0, new MessageHeaderDecoder());
    }

    static ByteBuffer copyBytes(DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return ByteBuffer.wrap(bytes);
    }

    /** {@code writer} returns the message's length. */
    static byte[] encodeMessage(ToIntFunction<MutableDirectBuffer> writer) {
        MutableDirectBuffer buffer = new ExpandableArrayBuffer(Messages.MAX_REQUEST_LENGTH);
        return copyBytes(buffer, 0, writer.applyAsInt(buffer)).array();
    }
}
