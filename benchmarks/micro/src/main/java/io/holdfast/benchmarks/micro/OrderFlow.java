package io.holdfast.benchmarks.micro;

import static io.holdfast.benchmarks.micro.EntryWriter.GATEWAY_COUNT;
import static io.holdfast.benchmarks.micro.VenueCommands.SESSION_COUNT;
import static io.holdfast.benchmarks.micro.VenueCommands.SYMBOL_COUNT;

import io.holdfast.engine.EngineListener;
import io.holdfast.loadgen.workload.WeightedSampler;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/** The request mix of the load generator's {@code OrderGenerator}, encoded as log entries instead of FIX. */
final class OrderFlow implements EngineListener {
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
    private static final int CL_ORD_ID_LENGTH = 20;
    private static final int CL_ORD_ID_OFFSET = Messages.HEADER_LENGTH + ReportDecoder.BLOCK_LENGTH + 1;
    private static final TimeInForce[] AGGRESSIVE_TIMES_IN_FORCE = {
        TimeInForce.DAY,
        TimeInForce.DAY,
        TimeInForce.IMMEDIATE_OR_CANCEL,
        TimeInForce.IMMEDIATE_OR_CANCEL,
        TimeInForce.FILL_OR_KILL
    };

    /** An open order is stored as its ClOrdID's number, symbol, side and depth. */
    private static final int FIELD_COUNT = 4;

    private final EntryWriter writer;
    private final Consumer<OrderRequestDecoder> observer;
    private final OrderRequestDecoder writtenRequest = new OrderRequestDecoder();
    private final RandomGenerator random = new SplittableRandom(1);
    private final WeightedSampler symbolSampler = createZipfSampler(SYMBOL_COUNT);
    private final WeightedSampler sessionSampler = createZipfSampler(SESSION_COUNT);
    private final byte[][] symbols = new byte[SYMBOL_COUNT][];
    private final IntArrayList[] openOrders = new IntArrayList[SESSION_COUNT];
    private final IntArrayList[] sessionsByGateway = new IntArrayList[GATEWAY_COUNT];
    private final long[] lastSeqNums = new long[SESSION_COUNT];
    private final BitSet filledOrders = new BitSet();
    private final OrderRequestEncoder request = new OrderRequestEncoder();
    private final ReportDecoder report = new ReportDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final UnsafeBuffer clOrdId = new UnsafeBuffer(new byte[CL_ORD_ID_LENGTH]);
    private double aggressiveShare;
    private double passiveShare = 1;
    private int requestNumber;

    // The request that is being drawn.
    private int targetNumber;
    private int symbol;
    private int side;
    private int depthTicks;

    OrderFlow(EntryWriter writer, Consumer<OrderRequestDecoder> observer) {
        this.observer = observer;
        this.writer = writer;
        Arrays.setAll(symbols, index -> VenueCommands.getSymbol(index).getBytes(StandardCharsets.US_ASCII));
        Arrays.setAll(openOrders, _ -> new IntArrayList());
        Arrays.setAll(sessionsByGateway, _ -> new IntArrayList());
    }

    /** Steers the book to its target size. Until the first call, every request is a passive order. */
    void setBookDeficit(double deficit) {
        aggressiveShare = AGGRESSIVE_SHARE;
        passiveShare =
                PASSIVE_SHARE + Math.clamp(CORRECTION_GAIN * deficit, -MAX_PASSIVE_CORRECTION, MAX_PASSIVE_CORRECTION);
    }

    /** Writes an entry with one batch for each gateway that has a request. */
    void writeEntry(int requestCount) {
        for (int count = 0; count < requestCount; count++) {
            int sessionId = sessionSampler.drawIndex(random);
            sessionsByGateway[sessionId % GATEWAY_COUNT].addInt(sessionId);
        }
        writer.startEntry();
        for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
            if (!sessionsByGateway[gateway].isEmpty()) {
                writer.startBatch(gateway);
                while (!sessionsByGateway[gateway].isEmpty()) {
                    writeRequest(sessionsByGateway[gateway].popInt());
                }
                writer.finishBatch();
            }
        }
        writer.finishEntry();
    }

    @Override
    public void onReportAppended(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {
        if (report.wrapAndApplyHeader(buffer, offset, header).ordStatus() == '2') {
            filledOrders.set(buffer.parseNaturalIntAscii(
                    offset + CL_ORD_ID_OFFSET + CL_ORD_ID_LENGTH / 2, CL_ORD_ID_LENGTH / 2));
        }
    }

    private static WeightedSampler createZipfSampler(int count) {
        return new WeightedSampler(WeightedSampler.createZipfWeights(count, 0));
    }

    private void writeRequest(int sessionId) {
        double draw = random.nextDouble();
        if (draw < aggressiveShare) {
            drawNewOrder(-random.nextInt(1, MAX_CROSSING_TICKS));
            int kind = random.nextInt(AGGRESSIVE_TIMES_IN_FORCE.length + 1);
            boolean isMarketOrder = kind == AGGRESSIVE_TIMES_IN_FORCE.length;
            OrderType orderType = isMarketOrder ? OrderType.MARKET : OrderType.LIMIT;
            encodeRequest(
                    sessionId, RequestType.NEW_ORDER, orderType, AGGRESSIVE_TIMES_IN_FORCE[isMarketOrder ? 0 : kind]);
        } else if (draw < aggressiveShare + passiveShare || !takeOpenOrder(openOrders[sessionId])) {
            drawNewOrder(drawPassiveDepth());
            TimeInForce timeInForce =
                    random.nextDouble() < GOOD_TILL_CANCEL_RATIO ? TimeInForce.GOOD_TILL_CANCEL : TimeInForce.DAY;
            encodeRequest(sessionId, RequestType.NEW_ORDER, OrderType.LIMIT, timeInForce);
        } else if (draw < aggressiveShare + passiveShare + REPLACE_SHARE) {
            depthTicks = random.nextBoolean() ? drawPassiveDepth() : depthTicks;
            encodeRequest(sessionId, RequestType.REPLACE, OrderType.LIMIT, TimeInForce.DAY);
        } else {
            encodeRequest(sessionId, RequestType.CANCEL, OrderType.NONE, TimeInForce.DAY);
        }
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

    private void encodeRequest(int sessionId, RequestType type, OrderType orderType, TimeInForce timeInForce) {
        request.wrapAndApplyHeader(writer.buffer, writer.getMessageOffset(), writer.header)
                .sessionId(sessionId)
                .sessionEpoch(EntryWriter.FIRST_EPOCH)
                .inboundSeqNum(++lastSeqNums[sessionId])
                .requestType(type)
                .orderId(0)
                .refusal(Reason.NONE)
                .possDup(Flag.FALSE)
                .possResend(Flag.FALSE)
                .side((byte) side)
                .orderType(orderType)
                .timeInForce(timeInForce)
                .price((MID_PRICE_TICKS + (side == '1' ? -depthTicks : depthTicks)) * VenueCommands.TICK_SIZE)
                .quantity(1L + random.nextInt(MAX_QUANTITY))
                .putClOrdId(formatClOrdId(++requestNumber), 0, CL_ORD_ID_LENGTH)
                .putOrigClOrdId(formatClOrdId(targetNumber), 0, type == RequestType.NEW_ORDER ? 0 : CL_ORD_ID_LENGTH)
                .putSymbol(symbols[symbol], 0, symbols[symbol].length)
                .putAccount(clOrdId, 0, 0)
                .putAttributes(clOrdId, 0, 0);
        observer.accept(writtenRequest.wrapAndApplyHeader(writer.buffer, writer.getMessageOffset(), header));
        writer.finishRequest(request.limit());
        if (orderType == OrderType.LIMIT
                && (timeInForce == TimeInForce.DAY || timeInForce == TimeInForce.GOOD_TILL_CANCEL)) {
            IntArrayList orders = openOrders[sessionId];
            orders.addInt(requestNumber);
            orders.addInt(symbol);
            orders.addInt(side);
            orders.addInt(depthTicks);
        }
    }

    private DirectBuffer formatClOrdId(int number) {
        clOrdId.putNaturalPaddedIntAscii(0, CL_ORD_ID_LENGTH, number);
        return clOrdId;
    }
}
