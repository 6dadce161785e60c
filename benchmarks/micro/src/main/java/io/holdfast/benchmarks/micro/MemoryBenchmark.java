package io.holdfast.benchmarks.micro;

import io.holdfast.engine.memory.HugePageAllocator;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;
import org.agrona.collections.Hashing;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** The time to read one random cache line of 1 GiB of state memory, from which the engine's roofline follows. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 1, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
public class MemoryBenchmark {
    private static final int REGION_SIZE = 1 << 30;
    private static final int LINES_PER_ROUND = 128;

    private final RegionView region = new RegionView(new StateMemory(new HugePageAllocator(_ -> {}, 0)), "lines");
    private final PrefetchQueue queue = new PrefetchQueue(LINES_PER_ROUND);
    private long readCount;

    @Setup
    public void fillRegion() {
        for (int address = 0; address < REGION_SIZE; address += BitUtil.CACHE_LINE_LENGTH) {
            region.putInt(address, 1);
        }
    }

    @Benchmark
    public void readDependentLine() {
        readCount += region.getInt(toAddress(readCount));
    }

    @Benchmark
    @OperationsPerInvocation(LINES_PER_ROUND)
    public void readIndependentLines() {
        for (int count = 0; count < LINES_PER_ROUND; count++) {
            region.prefetchLine(toAddress(readCount++), queue);
        }
        queue.readLines();
    }

    private static int toAddress(long readIndex) {
        return Hashing.hash(readIndex) & (REGION_SIZE - BitUtil.CACHE_LINE_LENGTH);
    }
}
