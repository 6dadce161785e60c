package io.holdfast.matcher.budget;

import io.holdfast.config.HostShare;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures this matcher's disk budget every second, because other programs may fill or free the file system. */
final class DiskBudgetProbe implements Worker.Task {
    private static final Logger LOG = LoggerFactory.getLogger(DiskBudgetProbe.class);
    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final Disk disk;
    private final Worker worker;
    private final HostShare share;
    private final LongConsumer onMeasured;

    private long nextProbeNs = Long.MIN_VALUE;
    private boolean isRunning;
    private long budgetBytes = Long.MAX_VALUE;
    private long usedBytes;
    private LongConsumer freeBytesListener = _ -> {};

    DiskBudgetProbe(Environment environment, HostShare share, LongConsumer onMeasured) {
        this.disk = environment.getDisk();
        this.worker = environment.createWorker("disk-budget");
        this.share = share;
        this.onMeasured = onMeasured;
    }

    void setFreeBytesListener(LongConsumer listener) {
        freeBytesListener = listener;
    }

    void pollTimer(long nowNs) {
        if (nowNs >= nextProbeNs && !isRunning) {
            nextProbeNs = nowNs + INTERVAL_NS;
            isRunning = true;
            worker.submit(this);
        }
    }

    @Override
    public void run() {
        try {
            budgetBytes = share.measureDiskBudget(disk);
            usedBytes = disk.getUsedBytes();
        } catch (UncheckedIOException e) {
            LOG.debug("cannot measure the disk budget, which stays at {} bytes", budgetBytes, e);
        }
    }

    @Override
    public void onComplete() {
        isRunning = false;
        onMeasured.accept(budgetBytes);
        freeBytesListener.accept(budgetBytes - usedBytes);
    }
}
