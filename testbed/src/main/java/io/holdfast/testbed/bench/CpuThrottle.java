package io.holdfast.testbed.bench;

import io.holdfast.control.Polling;
import io.holdfast.node.local.Signal;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Lets a process run for a fifth of the time, in pauses that are each shorter than the default failure timeout. */
final class CpuThrottle implements AutoCloseable {
    private static final Duration PAUSE_TIME = Duration.ofMillis(4);
    private static final Duration RUN_TIME = Duration.ofMillis(1);

    private final CompletableFuture<Void> threadExit;
    private volatile boolean isClosed;

    CpuThrottle(ProcessHandle process) {
        threadExit = CompletableFuture.runAsync(
                () -> sendSignals(process),
                Thread.ofPlatform().name("cpu-throttle").daemon()::start);
    }

    /** Returns once the process runs without pauses. */
    @Override
    public void close() {
        isClosed = true;
        threadExit.join();
    }

    private void sendSignals(ProcessHandle process) {
        while (!isClosed) {
            Signal.STOP.sendTo(process);
            Polling.sleepFor(PAUSE_TIME);
            Signal.CONT.sendTo(process);
            Polling.sleepFor(RUN_TIME);
        }
    }
}
