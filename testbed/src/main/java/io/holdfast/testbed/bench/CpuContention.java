package io.holdfast.testbed.bench;

import io.holdfast.node.local.Launcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Another program on the host, with one thread per core that takes a share of CPU time in every period. It has a session of its
 * own, because Linux divides the cores among sessions first, and threads of this one would take their time from the brokers alone.
 */
final class CpuContention implements AutoCloseable {
    private static final long PERIOD_NS = 10_000_000L;

    private final Process process;

    CpuContention(double cpuShare) {
        try {
            process = Launcher.detachProcess(new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Xmx32m",
                            "-XX:+UseSerialGC",
                            "-cp",
                            System.getProperty("java.class.path"),
                            CpuContention.class.getName(),
                            Double.toString(cpuShare)))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            if (process.getInputStream().read() < 0) {
                throw new IOException("it has exited");
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start the competing process: " + e.getMessage(), e);
        }
    }

    /** Takes the share as its argument, and runs until its standard input ends. */
    public static void main(String[] arguments) throws IOException {
        double cpuShare = Double.parseDouble(arguments[0]);
        int coreCount = Runtime.getRuntime().availableProcessors();
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long nowNs = System.nanoTime();
        for (int index = 0; index < coreCount; index++) {
            long startNs = nowNs + PERIOD_NS * index / coreCount;
            Thread.ofPlatform().name("cpu-contention").daemon().start(() -> consumeCpu(threads, startNs, cpuShare));
        }
        System.out.println("started");
        int _ = System.in.read();
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    private static void consumeCpu(ThreadMXBean threads, long startNs, double cpuShare) {
        long targetCpuNs = threads.getCurrentThreadCpuTime();
        for (long periodStartNs = startNs; ; periodStartNs += PERIOD_NS) {
            LockSupport.parkNanos(periodStartNs - System.nanoTime());
            targetCpuNs += (long) (PERIOD_NS * cpuShare);
            while (threads.getCurrentThreadCpuTime() < targetCpuNs) {
                Thread.onSpinWait();
            }
        }
    }
}
