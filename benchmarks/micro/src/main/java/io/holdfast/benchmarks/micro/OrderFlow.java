package io.holdfast.benchmarks.micro;

import static io.holdfast.benchmarks.micro.EntryWriter.GATEWAY_COUNT;
import static io.holdfast.benchmarks.micro.VenueCommands.SESSION_COUNT;
import static io.holdfast.benchmarks.micro.VenueCommands.SYMBOL_COUNT;

import io.holdfast.engine.EngineListener;
import io.holdfast.loadgen.workload.OrderRequestGenerator;
import io.holdfast.loadgen.workload.WeightedSampler;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;

/** Writes the requests of an {@link OrderRequestGenerator} as log entries. */
final class OrderFlow implements EngineListener {
    private final EntryWriter writer;
    private final Consumer<OrderRequestDecoder> observer;
    private final OrderRequestDecoder writtenRequest = new OrderRequestDecoder();
    private final RandomGenerator random = new SplittableRandom(1);
    private final WeightedSampler sessionSampler =
            new WeightedSampler(WeightedSampler.createZipfWeights(SESSION_COUNT, 0));
    private final OrderRequestGenerator generator;
    private final IntArrayList[] sessionsByGateway = new IntArrayList[GATEWAY_COUNT];
    private final ReportDecoder report = new ReportDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    /** With {@code usesControls}, the ClOrdIDs are UUIDs and new orders have regulatory fields. */
    OrderFlow(EntryWriter writer, boolean usesControls, Consumer<OrderRequestDecoder> observer) {
        generator = new OrderRequestGenerator(
                IntStream.range(0, SYMBOL_COUNT)
                        .mapToObj(VenueCommands::getSymbol)
                        .toList(),
                SESSION_COUNT,
                /* usesUuids= */ usesControls,
                random);
        if (usesControls) {
            generator.addRegulatoryFields();
        }

        this.observer = observer;
        this.writer = writer;
        Arrays.setAll(sessionsByGateway, _ -> new IntArrayList());
    }

    void setBookDeficit(double deficit) {
        generator.setBookDeficit(deficit);
    }

    void selectPassiveOrders() {
        generator.selectPassiveOrders();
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
        generator.onReport(report.wrapAndApplyHeader(buffer, offset, header));
    }

    private void writeRequest(int sessionId) {
        int endOffset = generator.encodeRequest(sessionId, writer.buffer, writer.getMessageOffset());
        observer.accept(writtenRequest.wrapAndApplyHeader(writer.buffer, writer.getMessageOffset(), header));
        writer.finishRequest(endOffset);
    }
}
