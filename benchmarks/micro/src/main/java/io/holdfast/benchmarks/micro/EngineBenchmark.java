package io.holdfast.benchmarks.micro;

import io.holdfast.engine.Engine;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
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
    /** A divisor of {@link FlowDriver#REQUESTS_PER_STEP}. */
    @Param({"4", "32", "512"})
    public int requestsPerEntry;

    @Param({"20000", "2000000"})
    public int restingOrderCount;

    private FlowDriver driver;

    @Setup(Level.Trial)
    public void fillBooks() throws IOException {
        driver = new FlowDriver(requestsPerEntry, restingOrderCount, /* usesControls= */ false, _ -> {});
        driver.applyEntries();
        for (int step = 0; step < FlowDriver.FIRST_MIXED_STEP_COUNT; step++) {
            driver.writeMixedRequests();
            driver.applyEntries();
        }
        while (!driver.isBookFull()) {
            driver.writePassiveOrders();
            driver.applyEntries();
        }
    }

    @Setup(Level.Invocation)
    public void prepareInvocation() {
        driver.writeMixedRequests();
    }

    @Benchmark
    @OperationsPerInvocation(FlowDriver.REQUESTS_PER_STEP)
    public void applyEntries() {
        driver.applyEntries();
    }

    @TearDown(Level.Trial)
    public void verifyCounters() {
        driver.close();
    }
}
