package io.holdfast.benchmarks.micro;

import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineConfig;
import io.holdfast.engine.EngineCounters;
import io.holdfast.protocol.Messages;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.agrona.IoUtil;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** The time of {@link Engine#applyEntry} per order request, in the production configuration. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
@Fork(1)
@SuppressWarnings("NullAway.Init") // JMH runs the setup methods first.
public class EngineBenchmark {
    private static final int REQUESTS_PER_INVOCATION = 8192;

    /** A divisor of {@link #REQUESTS_PER_INVOCATION}. */
    @Param({"4", "32", "512"})
    public int requestsPerEntry;

    @Param({"20000", "2000000"})
    public int restingOrderCount;

    private final EntryWriter writer = new EntryWriter(REQUESTS_PER_INVOCATION * Messages.MAX_REQUEST_LENGTH);
    private final OrderFlow flow = new OrderFlow(writer);
    private Path dataDirectory;
    private DeferredEnvironment environment;
    private Engine engine;
    private long writtenRequestCount;

    @Setup(Level.Trial)
    public void fillBooks() throws IOException {
        dataDirectory = Files.createTempDirectory("holdfast-engine-benchmark");
        environment = new DeferredEnvironment(dataDirectory);
        engine = new Engine(environment, EngineConfig.forProduction(), flow);
        VenueCommands.writeEntry(writer);
        applyEntries();
        while (engine.getCounters().restingOrderCount() < restingOrderCount) {
            writeEntries();
            applyEntries();
        }
    }

    @Setup(Level.Invocation)
    public void prepareInvocation() {
        flow.setBookDeficit(1 - (double) engine.getCounters().restingOrderCount() / restingOrderCount);
        writeEntries();
    }

    @Benchmark
    @OperationsPerInvocation(REQUESTS_PER_INVOCATION)
    public void applyEntries() {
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

    /** Fails the run if the engine skipped a request. */
    @TearDown(Level.Trial)
    public void verifyCounters() {
        EngineCounters counters = engine.getCounters();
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
        for (int count = 0; count < REQUESTS_PER_INVOCATION; count += requestsPerEntry) {
            flow.writeEntry(requestsPerEntry);
        }
        writtenRequestCount += REQUESTS_PER_INVOCATION;
    }
}
