package io.holdfast.benchmarks.micro;

import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineConfig;
import io.holdfast.engine.EngineListener;
import io.holdfast.platform.Agent;
import io.holdfast.platform.EventLoop;
import io.holdfast.protocol.Messages;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Applies the entries of {@link FlowRecorder} as fast as a production engine takes them, on real threads and with the
 * report store on disk. The arguments are the flow's directory and the engine's thread count.
 */
public final class ReplayBenchmark implements Agent {
    /** The event loop polls its workers after about this many bytes of entries. */
    private static final int BYTES_PER_ITERATION = 64 * 1024;

    private final EventLoop loop;
    private final Engine engine;
    private final DirectBuffer measuredEntries;
    private DirectBuffer entries;
    private int offset;
    private int previewOffset;
    private long previewIndex = 1;
    private long startNs;
    private long startCpuNs;
    private long startMatchCpuNs;
    private long startRequestCount;

    private ReplayBenchmark(EventLoop loop, EngineConfig config, Path directory) throws IOException {
        this.loop = loop;
        engine = new Engine(loop, config, new EngineListener() {});
        entries = readFile(directory.resolve("warm-up.entries"));
        measuredEntries = readFile(directory.resolve("measured.entries"));
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        int threadCount = Integer.parseInt(arguments[1]);
        Path dataDirectory = Files.createTempDirectory(directory, "data");
        try (EventLoop loop = new EventLoop(dataDirectory, EventLoop.Options.createDefault())) {
            ReplayBenchmark benchmark =
                    new ReplayBenchmark(loop, EngineConfig.forProduction().withThreadCount(threadCount), directory);
            loop.run(benchmark);
            benchmark.printResult(threadCount, Long.parseLong(Files.readString(directory.resolve("checksum"))));
        } finally {
            IoUtil.delete(dataDirectory.toFile(), false);
        }
    }

    @Override
    public int doWork(long nowNs) {
        applyEntries();
        engine.doWork(nowNs);
        if (offset == entries.capacity() && startRequestCount == 0) {
            entries = measuredEntries;
            offset = 0;
            previewOffset = 0;
            startRequestCount = engine.getVenue().getCounters().orderRequestCount();
            startCpuNs = getProcessCpuNs();
            startMatchCpuNs = getThreadCpuNs();
            startNs = System.nanoTime();
        } else if (offset == entries.capacity()) {
            loop.stop();
        }
        return 1;
    }

    private void applyEntries() {
        for (int end = Math.min(entries.capacity(), offset + BYTES_PER_ITERATION); offset < end; ) {
            previewEntries();
            int length = entries.getInt(offset);
            long index = engine.getAppliedIndex() + 1;
            if (!engine.applyEntry(index, index, entries, offset + Messages.LENGTH_PREFIX_SIZE, length)) {
                return;
            }
            offset += Messages.LENGTH_PREFIX_SIZE + length;
        }
    }

    private void previewEntries() {
        while (previewOffset < entries.capacity()
                && engine.previewEntry(
                        previewIndex,
                        entries,
                        previewOffset + Messages.LENGTH_PREFIX_SIZE,
                        entries.getInt(previewOffset))) {
            previewOffset += Messages.LENGTH_PREFIX_SIZE + entries.getInt(previewOffset);
            previewIndex++;
        }
    }

    private void printResult(int threadCount, long expectedChecksum) {
        long checksum = engine.getChecksum();
        long elapsedNs = System.nanoTime() - startNs;
        if (checksum != expectedChecksum) {
            throw new IllegalStateException("the report checksum is " + checksum + ", expected " + expectedChecksum);
        }
        long requestCount = engine.getVenue().getCounters().orderRequestCount() - startRequestCount;
        System.out.printf(
                "holdfast threads=%d million_per_second=%.3f cpu_ns_per_request=%d match_thread_ns=%d resting_orders=%d checksum=%x%n",
                threadCount,
                requestCount * 1e3 / elapsedNs,
                (getProcessCpuNs() - startCpuNs) / requestCount,
                (getThreadCpuNs() - startMatchCpuNs) / requestCount,
                engine.getVenue().getCounters().restingOrderCount(),
                checksum);
    }

    private static long getThreadCpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long getProcessCpuNs() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static DirectBuffer readFile(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            return new UnsafeBuffer(ByteBuffer.allocateDirect(Math.toIntExact(file.size()))
                    .put(file.map(FileChannel.MapMode.READ_ONLY, 0, file.size())));
        }
    }
}
