package io.holdfast.marketdata;

import io.holdfast.config.PasswordHash;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ActivateVersionEncoder;
import io.holdfast.protocol.sbe.CancelFirmOrdersEncoder;
import io.holdfast.protocol.sbe.ClientLostEncoder;
import io.holdfast.protocol.sbe.CloseDayEncoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefineSessionEncoder;
import io.holdfast.protocol.sbe.DefineVenueEncoder;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.RecordDataLossEncoder;
import io.holdfast.protocol.sbe.RegisterClientEncoder;
import io.holdfast.protocol.sbe.RequestBatchEncoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.ResumeTradingEncoder;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.TickEncoder;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A committed log, which the test appends to and any number of learners apply. Each session has a gateway of its own. */
final class TestLog {
    static final int SESSION_COUNT = 6;
    static final String PASSWORD = "session-password";
    static final List<String> SYMBOLS = List.of("A", "DE0007164600", "Z".repeat(Messages.MAX_SYMBOL_LENGTH));
    static final char BUY = '1';
    static final char SELL = '2';
    static final List<FixVersion> FIX_VERSIONS =
            List.of(FixVersion.FIX_4_4, FixVersion.FIX_4_2, FixVersion.FIX_5_0_SP2);

    private static final int EPOCH = 1;
    private static final PasswordHash PASSWORD_HASH = PasswordHash.hashPassword(PASSWORD, new SplittableRandom(1));

    private final List<DirectBuffer> entries = Collections.synchronizedList(new ArrayList<>());
    private final ExpandableArrayBuffer entry = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final long[] lastSeqNums = new long[SESSION_COUNT];
    private int entryLength;

    TestLog(int clusterVersion) {
        addActivation(clusterVersion);
        addCommand(buffer -> new DefineVenueEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .sequenceLease(1 << 20)
                .limit());
        SYMBOLS.forEach(symbol -> addInstrument(symbol, 1, false));
        IntStream.range(0, SESSION_COUNT).forEach(sessionId -> {
            addSessionDefinition(sessionId, true);
            addCommand(buffer -> new RegisterClientEncoder()
                    .wrapAndApplyHeader(buffer, 0, header)
                    .clientId(sessionId)
                    .incarnation(1)
                    .journalMark(1)
                    .limit());
            addRequest(
                    sessionId,
                    buffer -> new LogonEncoder()
                            .wrapAndApplyHeader(buffer, 0, header)
                            .sessionId(sessionId)
                            .logonId(1)
                            .inboundSeqNum(1)
                            .sendingTimeNs(1)
                            .limit());
        });
        commitEntry();
    }

    static String getSenderCompId(int sessionId) {
        return "BROKER" + sessionId;
    }

    int getEntryCount() {
        return entries.size();
    }

    DirectBuffer getEntry(long index) {
        return entries.get((int) index - 1);
    }

    /** Makes one entry of the commands since the last call. */
    void commitEntry() {
        entries.add(new UnsafeBuffer(Arrays.copyOf(entry.byteArray(), entryLength)));
        entryLength = 0;
    }

    void addActivation(int clusterVersion) {
        addCommand(buffer -> new ActivateVersionEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .clusterVersion(clusterVersion)
                .limit());
    }

    /** Two sessions form a firm, and the firms differ in their self-trade policy. */
    void addSessionDefinition(int sessionId, boolean isEnabled) {
        addCommand(buffer -> new DefineSessionEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .fixVersion(FIX_VERSIONS.get(sessionId % FIX_VERSIONS.size()))
                .enabled(Messages.toFlag(isEnabled))
                .cancelOnDisconnect(Flag.TRUE)
                .selfTradePolicy(
                        List.of(SelfTradePolicy.ALLOW, SelfTradePolicy.CANCEL_RESTING, SelfTradePolicy.CANCEL_BOTH)
                                .get(sessionId / 2))
                .senderCompId(getSenderCompId(sessionId))
                .targetCompId("VENUE")
                .firm("FIRM" + sessionId / 2)
                .username(getSenderCompId(sessionId))
                .passwordHash(PASSWORD_HASH.toText())
                .limit());
    }

    void addInstrument(String symbol, long lotSize, boolean isHalted) {
        addCommand(buffer -> new DefineInstrumentEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .tickSize(Messages.PRICE_SCALE)
                .lotSize(lotSize)
                .minPrice(Messages.PRICE_SCALE)
                .maxPrice(1_000_000 * Messages.PRICE_SCALE)
                .maxQuantity(Integer.MAX_VALUE)
                .halted(Messages.toFlag(isHalted))
                .referencePrice(0)
                .isin("")
                .currency("")
                .mic("")
                .cancelsOrders(Flag.FALSE)
                .delisted(Flag.FALSE)
                .symbol(symbol)
                .putTickTable(new byte[0], 0, 0)
                .reason("")
                .limit());
    }

    /** Adds a day order, and returns its ClOrdID. */
    String addOrder(int sessionId, String symbol, char side, long price, int quantity) {
        return addOrderRequest(sessionId, RequestType.NEW_ORDER, "", symbol, side, price, quantity, TimeInForce.DAY);
    }

    /** Returns the ClOrdID. A {@code price} of 0 makes a market order. */
    String addOrderRequest(
            int sessionId,
            RequestType type,
            String origClOrdId,
            String symbol,
            char side,
            long price,
            int quantity,
            TimeInForce timeInForce) {
        long seqNum = lastSeqNums[sessionId] + 1;
        String clOrdId = new UUID(sessionId, seqNum).toString();
        addRequest(
                sessionId,
                buffer -> new OrderRequestEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sessionId(sessionId)
                        .sessionEpoch(EPOCH)
                        .inboundSeqNum(seqNum)
                        .requestType(type)
                        .side((byte) side)
                        .orderType(price == 0 ? OrderType.MARKET : OrderType.LIMIT)
                        .timeInForce(timeInForce)
                        .price(price * Messages.PRICE_SCALE)
                        .quantity(quantity)
                        .clOrdId(clOrdId)
                        .origClOrdId(origClOrdId)
                        .symbol(symbol)
                        .account("")
                        .attributes("")
                        .limit());
        return clOrdId;
    }

    /** An empty {@code symbol} and a {@code side} of 0 stand for all. */
    void addMassCancel(int sessionId, String symbol, char side) {
        addOrderRequest(sessionId, RequestType.MASS_CANCEL, "", symbol, side, 1, 0, TimeInForce.DAY);
    }

    void addDisconnect(int sessionId) {
        addCommand(buffer -> new ClientLostEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .clientId(sessionId)
                .clientEpoch(EPOCH)
                .limit());
    }

    void addFirmCancel(int sessionId) {
        addCommand(buffer -> new CancelFirmOrdersEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .firm("FIRM" + sessionId / 2)
                .limit());
    }

    void addDayClose() {
        addCommand(buffer ->
                new CloseDayEncoder().wrapAndApplyHeader(buffer, 0, header).limit());
    }

    void addTick() {
        addCommand(buffer ->
                new TickEncoder().wrapAndApplyHeader(buffer, 0, header).limit());
    }

    void addDataLoss() {
        addCommand(buffer -> new RecordDataLossEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .lastEntryTimeNs(SimulatedNode.START_EPOCH_NS)
                .limit());
    }

    void addResumption() {
        addCommand(buffer ->
                new ResumeTradingEncoder().wrapAndApplyHeader(buffer, 0, header).limit());
    }

    private void addRequest(int sessionId, ToIntFunction<MutableDirectBuffer> encoder) {
        ExpandableArrayBuffer items = new ExpandableArrayBuffer();
        int length = putItem(items, 0, encoder);
        addCommand(buffer -> new RequestBatchEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .clientId(sessionId)
                .clientEpoch(EPOCH)
                .firstRequestNumber(++lastSeqNums[sessionId])
                .putRequests(items, 0, length)
                .limit());
    }

    private void addCommand(ToIntFunction<MutableDirectBuffer> encoder) {
        entryLength = putItem(entry, entryLength, encoder);
    }

    private static int putItem(MutableDirectBuffer target, int offset, ToIntFunction<MutableDirectBuffer> encoder) {
        UnsafeBuffer message = new UnsafeBuffer(new byte[512]);
        return Messages.putItem(target, offset, message, 0, encoder.applyAsInt(message));
    }
}
