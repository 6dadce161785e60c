package io.holdfast.testbed.bench;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.locks.LockSupport;

/** One thread per core that takes a share of CPU time in every period, as another program on the host would. */
final class CpuContention implements AutoCloseable {
    private static final long PERIOD_NS = 10_000_000L;

    private volatile boolean isClosed;

    void startThreads(double cpuShare) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        long nowNs = System.nanoTime();
        for (int index = 0; index < coreCount; index++) {
            long startNs = nowNs + PERIOD_NS * index / coreCount;
            Thread.ofPlatform().name("cpu-contention").daemon().start(() -> consumeCpu(startNs, cpuShare));
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void consumeCpu(long startNs, double cpuShare) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        long targetCpuNs = threads.getCurrentThreadCpuTime();
        for (long periodStartNs = startNs; !isClosed; periodStartNs += PERIOD_NS) {
            LockSupport.parkNanos(periodStartNs - System.nanoTime());
            targetCpuNs += (long) (PERIOD_NS * cpuShare);
            while (threads.getCurrentThreadCpuTime() < targetCpuNs) {
                Thread.onSpinWait();
            }
        }
    }
}
