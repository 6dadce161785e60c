package io.holdfast.benchmarks.micro;

import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineConfig;
import io.holdfast.engine.EngineCounters;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.agrona.IoUtil;

/** Generates entries and applies them to an engine in turn, because the flow depends on the fills. The first defines the venue. */
final class FlowDriver implements AutoCloseable {
    static final int REQUESTS_PER_STEP = 8192;

    /** The JIT keeps its first decisions, so the mix precedes the passive orders, as a matcher's warm-up does. */
    static final int FIRST_MIXED_STEP_COUNT = 16;

    private final EntryWriter writer = new EntryWriter(REQUESTS_PER_STEP * Messages.MAX_REQUEST_LENGTH);
    private final int requestsPerEntry;
    private final int restingOrderCount;
    private final OrderFlow flow;
    private final Path dataDirectory;
    private final DeferredEnvironment environment;
    private final Engine engine;
    private long writtenRequestCount;

    /** {@code requestsPerEntry} is a divisor of {@link #REQUESTS_PER_STEP}. */
    FlowDriver(
            int requestsPerEntry, int restingOrderCount, boolean usesControls, Consumer<OrderRequestDecoder> observer)
            throws IOException {
        this.requestsPerEntry = requestsPerEntry;
        this.restingOrderCount = restingOrderCount;
        flow = new OrderFlow(writer, usesControls, observer);
        dataDirectory = Files.createTempDirectory("holdfast-engine-benchmark");
        environment = new DeferredEnvironment(dataDirectory);
        engine = new Engine(environment, EngineConfig.forProduction(), flow);
        VenueCommands.writeEntry(writer, usesControls);
    }

    boolean isBookFull() {
        return engine.getVenue().getCounters().restingOrderCount() >= restingOrderCount;
    }

    long getChecksum() {
        return engine.getChecksum();
    }

    void writePassiveOrders() {
        flow.selectPassiveOrders();
        writeEntries();
    }

    void writeMixedRequests() {
        flow.setBookDeficit(1 - (double) engine.getVenue().getCounters().restingOrderCount() / restingOrderCount);
        writeEntries();
    }

    /** Returns the written entries, each after its length. */
    byte[] copyEntries() {
        byte[] bytes = new byte[writer.getLength()];
        writer.buffer.getBytes(0, bytes);
        return bytes;
    }

    void applyEntries() {
        for (int offset = 0; offset < writer.getLength(); ) {
            int length = writer.buffer.getInt(offset);
            long index = engine.getAppliedIndex() + 1;
            offset += Messages.LENGTH_PREFIX_SIZE;
            while (!engine.applyEntry(index, index, writer.buffer, offset, length)) {
                engine.doWork(0);
            }
            offset += length;
        }
    }

    /** Throws if the engine skipped a request. */
    @Override
    public void close() {
        EngineCounters counters = engine.getVenue().getCounters();
        environment.close();
        IoUtil.delete(dataDirectory.toFile(), false);
        if (counters.orderRequestCount() != writtenRequestCount || counters.malformedMessageCount() != 0) {
            throw new IllegalStateException("expected " + writtenRequestCount + " order requests: " + counters);
        }
        System.out.println(counters);
    }

    private void writeEntries() {
        engine.doWork(0);
        environment.runTasks();
        writer.clear();
        for (int count = 0; count < REQUESTS_PER_STEP; count += requestsPerEntry) {
            flow.writeEntry(requestsPerEntry);
        }
        writtenRequestCount += REQUESTS_PER_STEP;
    }
}
