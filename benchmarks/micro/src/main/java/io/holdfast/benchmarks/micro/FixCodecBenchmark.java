package io.holdfast.benchmarks.micro;

import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixValidator;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.venue.ReportEncoder;
import io.holdfast.fix.venue.RequestTranslator;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The gateway's codec work for one order and one report. The message repeats, so caches and branches are warm. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(1)
public class FixCodecBenchmark {
    private static final FixVersion VERSION = FixVersion.FIX_4_4;
    private static final String CL_ORD_ID = "00000000000001234567";
    private static final String SYMBOL = VenueCommands.getSymbol(0);
    private static final long PRICE = 10_001 * VenueCommands.TICK_SIZE;
    private static final int QUANTITY = 100;
    private static final long NUMBER = 1_234_567;

    private final SessionHeader session = new SessionHeader(VERSION, "BROKER", "VENUE");
    private final FixWriter writer = new FixWriter();
    private final FixMessage message = new FixMessage();
    private final FixValidator validator = new FixValidator();
    private final RequestTranslator translator = new RequestTranslator();
    private final ReportEncoder reportEncoder = new ReportEncoder();
    private final UnsafeBuffer order = allocateBuffer();
    private final UnsafeBuffer report = allocateBuffer();
    private final UnsafeBuffer output = allocateBuffer();
    private long timeNs = TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());

    @Setup
    public void encodeInputs() {
        writer.begin(order, 0, session, MsgTypes.NEW_ORDER_SINGLE, NUMBER, timeNs);
        writer.putText(Tags.CL_ORD_ID, CL_ORD_ID);
        writer.putText(Tags.SYMBOL, SYMBOL);
        writer.putChar(Tags.SIDE, '1');
        writer.putTimestamp(Tags.TRANSACT_TIME, timeNs);
        writer.putLong(Tags.ORDER_QTY, QUANTITY);
        writer.putChar(Tags.ORD_TYPE, '2');
        writer.putPrice(Tags.PRICE, PRICE);
        writer.finish();
        new io.holdfast.protocol.sbe.ReportEncoder()
                .wrapAndApplyHeader(report, 0, new MessageHeaderEncoder())
                .kind(ReportKind.EXECUTION)
                .requestType(RequestType.NEW_ORDER)
                .execType((byte) '0')
                .ordStatus((byte) '0')
                .side((byte) '1')
                .orderType(OrderType.LIMIT)
                .orderId(NUMBER)
                .execId(NUMBER)
                .transactTimeNs(timeNs)
                .price(PRICE)
                .orderQuantity(QUANTITY)
                .leavesQuantity(QUANTITY)
                .clOrdId(CL_ORD_ID)
                .origClOrdId("")
                .symbol(SYMBOL)
                .account("")
                .attributes("");
    }

    /** Frames, parses, validates and translates a NewOrderSingle. */
    @Benchmark
    public int decodeOrder() {
        int length = FixFramer.findFrame(order, 0, order.capacity());
        boolean isValid = message.parse(order, 0, length) && validator.validate(message, VERSION) == null;
        int result = isValid ? translator.translate(message, 0, 1, Reason.NONE, output, 0) : RequestTranslator.REJECTED;
        if (result == RequestTranslator.REJECTED) {
            throw new IllegalStateException("the benchmark's order is invalid: length=" + length);
        }
        return result;
    }

    /** Writes the ExecutionReport for an SBE report. */
    @Benchmark
    public int encodeReport() {
        timeNs += 1_000;
        writer.begin(output, 0, session, reportEncoder.getMsgType(report, 0, VERSION), NUMBER, timeNs);
        reportEncoder.writeFields(writer, report, 0, VERSION, false, null);
        return writer.finish();
    }

    private static UnsafeBuffer allocateBuffer() {
        return new UnsafeBuffer(ByteBuffer.allocateDirect(FixWriter.MAX_ENCODED_LENGTH));
    }
}
