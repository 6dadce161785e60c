package io.holdfast.loadgen.workload;

import io.holdfast.fix.codec.Tags;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayList;

/**
 * The request mix of {@link OrderGenerator} in the matchers' protocol instead of FIX, for sessions at their first Logon.
 * A ClOrdID holds the request's number, from 1.
 */
public final class OrderRequestGenerator {
    public static final int SESSION_EPOCH = 1;
    public static final long TICK_SIZE = Messages.PRICE_SCALE / 100;

    private static final double AGGRESSIVE_SHARE = 0.06;
    private static final double REPLACE_SHARE = 0.12;
    private static final double PASSIVE_SHARE = 0.44;
    private static final double MAX_PASSIVE_CORRECTION = 0.2;
    private static final double CORRECTION_GAIN = 4;
    private static final double GOOD_TILL_CANCEL_RATIO = 0.2;
    private static final double NEWEST_ORDER_RATIO = 0.1;
    private static final int MID_PRICE_TICKS = 10_000;
    private static final int BOOK_DEPTH_TICKS = 100;
    private static final int MAX_CROSSING_TICKS = 20;
    private static final int MAX_QUANTITY = 100;
    private static final TimeInForce[] AGGRESSIVE_TIMES_IN_FORCE = {
        TimeInForce.DAY,
        TimeInForce.DAY,
        TimeInForce.IMMEDIATE_OR_CANCEL,
        TimeInForce.IMMEDIATE_OR_CANCEL,
        TimeInForce.FILL_OR_KILL
    };

    /** An open order is stored as its ClOrdID's number, symbol, side, depth and time in force. */
    private static final int FIELD_COUNT = 5;

    private final RandomGenerator random;
    private final WeightedSampler symbolSampler;
    private final byte[][] symbols;
    private final IntArrayList[] openOrders;
    private final long[] lastSeqNums;
    private final BitSet filledOrders = new BitSet();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final OrderRequestEncoder request = new OrderRequestEncoder();
    private final NumberedClOrdIds clOrdIds;
    private byte[] newOrderAttributes = {};
    private double aggressiveShare;
    private double passiveShare = 1;
    private int requestNumber;

    // The request that is being drawn.
    private int targetNumber;
    private int symbol;
    private int side;
    private int depthTicks;
    private TimeInForce targetTimeInForce = TimeInForce.DAY;

    /** A status request or a new order with the number of an earlier ClOrdID. */
    public record Probe(RequestType type, int sessionId, int clOrdId, String symbol, byte side) {}

    public OrderRequestGenerator(List<String> symbols, int sessionCount, RandomGenerator random) {
        this(symbols, sessionCount, /* usesUuids= */ false, random);
    }

    public OrderRequestGenerator(List<String> symbols, int sessionCount, boolean usesUuids, RandomGenerator random) {
        clOrdIds = new NumberedClOrdIds(usesUuids);
        this.random = random;
        this.symbols = symbols.stream()
                .map(name -> name.getBytes(StandardCharsets.US_ASCII))
                .toArray(byte[][]::new);
        symbolSampler = new WeightedSampler(WeightedSampler.createZipfWeights(symbols.size(), 0));
        lastSeqNums = new long[sessionCount];
        openOrders = new IntArrayList[sessionCount];
        Arrays.setAll(openOrders, _ -> new IntArrayList());
    }

    /** Steers the book to its target size. Until the first call, every request is a passive order. */
    public void setBookDeficit(double deficit) {
        aggressiveShare = AGGRESSIVE_SHARE;
        passiveShare =
                PASSIVE_SHARE + Math.clamp(CORRECTION_GAIN * deficit, -MAX_PASSIVE_CORRECTION, MAX_PASSIVE_CORRECTION);
    }

    /** Gives each new order the regulatory fields of a simulated broker's: SecondaryClOrdID, OrderCapacity and one party. */
    public void addRegulatoryFields() {
        String party = encodeAttribute(Tags.PARTY_ID, "529900000000000001")
                + encodeAttribute(Tags.PARTY_ID_SOURCE, "D")
                + encodeAttribute(Tags.PARTY_ROLE, "3");
        newOrderAttributes = (encodeAttribute(AttributeFormat.SEPARATOR_TAG, "")
                        + encodeAttribute(Tags.SECONDARY_CL_ORD_ID, "7000000001")
                        + encodeAttribute(Tags.ORDER_CAPACITY, "A")
                        + encodeAttribute(Tags.NO_PARTY_IDS, party))
                .getBytes(StandardCharsets.ISO_8859_1);
    }

    /** Each character of the result is one byte of the {@link AttributeFormat}. */
    private static String encodeAttribute(int tag, String value) {
        return "" + (char) (tag & 0xFF) + (char) (tag >>> Byte.SIZE) + (char) value.length() + value;
    }

    /** Makes every request a passive order again. */
    public void selectPassiveOrders() {
        aggressiveShare = 0;
        passiveShare = 1;
    }

    /** Keeps later cancels and replaces away from an order that {@code report} shows as filled. */
    public void onReport(ReportDecoder report) {
        if (report.ordStatus() == Codes.FILLED) {
            filledOrders.set(NumberedClOrdIds.parseClOrdId(report.buffer(), report.limit()));
        }
    }

    /** Writes the session's next request at {@code offset}, and returns the offset of its end. */
    public int encodeRequest(int sessionId, MutableDirectBuffer buffer, int offset) {
        request.wrapAndApplyHeader(buffer, offset, header);
        double draw = random.nextDouble();
        if (draw < aggressiveShare) {
            drawNewOrder(-random.nextInt(1, MAX_CROSSING_TICKS));
            int kind = random.nextInt(AGGRESSIVE_TIMES_IN_FORCE.length + 1);
            boolean isMarketOrder = kind == AGGRESSIVE_TIMES_IN_FORCE.length;
            OrderType orderType = isMarketOrder ? OrderType.MARKET : OrderType.LIMIT;
            encodeFields(
                    sessionId, RequestType.NEW_ORDER, orderType, AGGRESSIVE_TIMES_IN_FORCE[isMarketOrder ? 0 : kind]);
        } else if (draw < aggressiveShare + passiveShare || !takeOpenOrder(openOrders[sessionId])) {
            drawNewOrder(drawPassiveDepth());
            TimeInForce timeInForce =
                    random.nextDouble() < GOOD_TILL_CANCEL_RATIO ? TimeInForce.GOOD_TILL_CANCEL : TimeInForce.DAY;
            encodeFields(sessionId, RequestType.NEW_ORDER, OrderType.LIMIT, timeInForce);
        } else if (draw < aggressiveShare + passiveShare + REPLACE_SHARE) {
            depthTicks = random.nextBoolean() ? drawPassiveDepth() : depthTicks;
            encodeFields(sessionId, RequestType.REPLACE, OrderType.LIMIT, targetTimeInForce);
        } else {
            encodeFields(sessionId, RequestType.CANCEL, OrderType.NONE, TimeInForce.DAY);
        }
        return request.limit();
    }

    /** Writes {@code probe} at {@code offset}, and returns the offset of its end. */
    public int encodeProbe(Probe probe, MutableDirectBuffer buffer, int offset) {
        request.wrapAndApplyHeader(buffer, offset, header);
        side = probe.side;
        depthTicks = BOOK_DEPTH_TICKS;
        OrderType orderType = probe.type == RequestType.STATUS ? OrderType.NONE : OrderType.LIMIT;
        encodeTerms(probe.sessionId, probe.type, orderType, TimeInForce.DAY);
        encodeTexts(probe.clOrdId, 0, probe.symbol.getBytes(StandardCharsets.US_ASCII));
        return request.limit();
    }

    private void drawNewOrder(int depthTicks) {
        this.depthTicks = depthTicks;
        symbol = symbolSampler.drawIndex(random);
        side = random.nextBoolean() ? '1' : '2';
    }

    private int drawPassiveDepth() {
        return 1 + (int) (BOOK_DEPTH_TICKS * (1 - Math.sqrt(random.nextDouble())));
    }

    private boolean takeOpenOrder(IntArrayList orders) {
        while (!orders.isEmpty()) {
            int orderCount = orders.size() / FIELD_COUNT;
            int index = FIELD_COUNT
                    * (random.nextDouble() < NEWEST_ORDER_RATIO ? orderCount - 1 : random.nextInt(orderCount));
            targetTimeInForce = TimeInForce.get((short) orders.fastUnorderedRemove(index + 4));
            depthTicks = orders.fastUnorderedRemove(index + 3);
            side = orders.fastUnorderedRemove(index + 2);
            symbol = orders.fastUnorderedRemove(index + 1);
            targetNumber = orders.fastUnorderedRemove(index);
            if (!filledOrders.get(targetNumber)) {
                return true;
            }
        }
        return false;
    }

    private void encodeFields(int sessionId, RequestType type, OrderType orderType, TimeInForce timeInForce) {
        encodeTerms(sessionId, type, orderType, timeInForce);
        encodeTexts(++requestNumber, type == RequestType.NEW_ORDER ? 0 : targetNumber, symbols[symbol]);
        if (orderType == OrderType.LIMIT
                && (timeInForce == TimeInForce.DAY || timeInForce == TimeInForce.GOOD_TILL_CANCEL)) {
            IntArrayList orders = openOrders[sessionId];
            orders.addInt(requestNumber);
            orders.addInt(symbol);
            orders.addInt(side);
            orders.addInt(depthTicks);
            orders.addInt(timeInForce.value());
        }
    }

    private void encodeTerms(int sessionId, RequestType type, OrderType orderType, TimeInForce timeInForce) {
        request.sessionId(sessionId)
                .sessionEpoch(SESSION_EPOCH)
                .inboundSeqNum(++lastSeqNums[sessionId])
                .requestType(type)
                .orderId(0)
                .refusal(Reason.NONE)
                .possDup(Flag.FALSE)
                .possResend(Flag.FALSE)
                .side((byte) side)
                .orderType(orderType)
                .timeInForce(timeInForce)
                .price((MID_PRICE_TICKS + (side == '1' ? -depthTicks : depthTicks)) * TICK_SIZE)
                .quantity(1L + random.nextInt(MAX_QUANTITY));
    }

    /** An {@code origNumber} of 0 omits the OrigClOrdID. */
    private void encodeTexts(int number, int origNumber, byte[] symbolName) {
        request.putClOrdId(clOrdIds.formatClOrdId(number), 0, clOrdIds.getLength())
                .putOrigClOrdId(clOrdIds.formatClOrdId(origNumber), 0, origNumber == 0 ? 0 : clOrdIds.getLength())
                .putSymbol(symbolName, 0, symbolName.length)
                .putAccount(symbolName, 0, 0)
                .putAttributes(newOrderAttributes, 0, origNumber == 0 ? newOrderAttributes.length : 0);
    }
}
