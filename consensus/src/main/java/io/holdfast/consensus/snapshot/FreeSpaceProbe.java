package io.holdfast.consensus.snapshot;

import io.holdfast.platform.Environment;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.Worker;
import java.io.UncheckedIOException;

/** Measures the free disk space in the background, for as long as the event loop asks for it. */
final class FreeSpaceProbe {
    private static final long INTERVAL_NS = 250_000_000;

    private final Environment environment;
    private final Worker worker;
    private long usableBytes;
    private long nextProbeNs;

    /** Takes the first measurement, which blocks. */
    FreeSpaceProbe(Environment environment, Worker worker) {
        this.environment = environment;
        this.worker = worker;
        onMeasured(measureUsableBytes());
    }

    /** Returns the last result, and starts the next measurement if it is due. */
    long pollUsableBytes() {
        if (environment.getClock().getNanoTime() >= nextProbeNs) {
            nextProbeNs = Long.MAX_VALUE;
            worker.submit(new ResultTask<>(this::measureUsableBytes, this::onMeasured));
        }
        return usableBytes;
    }

    private void onMeasured(long byteCount) {
        usableBytes = byteCount;
        nextProbeNs = environment.getClock().getNanoTime() + INTERVAL_NS;
    }

    private long measureUsableBytes() {
        try {
            return environment.getDisk().getUsableBytes();
        } catch (UncheckedIOException e) {
            return Long.MAX_VALUE;
        }
    }
}
