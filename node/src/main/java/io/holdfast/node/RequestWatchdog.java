package io.holdfast.node;

import io.holdfast.control.Polling;
import io.holdfast.engine.RequestTracker;
import io.holdfast.matcher.quarantine.QuarantineGuard;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Treats a request that makes no progress like one that throws. It counts samples, so a pause of the process does not count. */
final class RequestWatchdog {
    private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

    private RequestTracker.@Nullable Progress lastProgress;
    private long stalledSampleCount;

    /** Call it on the engine's thread, which may never return to end the process. {@code onStopped} must do that. */
    static void startWatching(QuarantineGuard guard, Runnable onStopped) {
        Thread engineThread = Thread.currentThread();
        Thread.ofPlatform().name("request-watchdog").daemon().start(() -> {
            RequestWatchdog watchdog = new RequestWatchdog();
            while (true) {
                Polling.sleepFor(SAMPLE_INTERVAL);
                if (guard.sampleProgress().filter(watchdog::addSample).isPresent()) {
                    Exception timeout =
                            new TimeoutException("no progress for " + REQUEST_TIMEOUT.toSeconds() + " seconds");
                    timeout.setStackTrace(engineThread.getStackTrace());
                    if (guard.stopForFailure(timeout)) {
                        onStopped.run();
                    }
                }
            }
        });
    }

    /** Returns whether the request has timed out. */
    boolean addSample(RequestTracker.Progress progress) {
        stalledSampleCount = progress.equals(lastProgress) ? stalledSampleCount + 1 : 0;
        lastProgress = progress;
        return stalledSampleCount == REQUEST_TIMEOUT.dividedBy(SAMPLE_INTERVAL);
    }
}
