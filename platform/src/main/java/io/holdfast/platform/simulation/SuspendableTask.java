package io.holdfast.platform.simulation;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** A coroutine. Its thread and the simulator's never run at the same time, so the run stays deterministic. */
final class SuspendableTask {
    private final Semaphore taskPermit = new Semaphore(0);
    private final Semaphore simulatorPermit = new Semaphore(0);
    private @Nullable Throwable failure;
    private boolean isAborted;
    private boolean hasEnded;

    /** {@code body} starts at the first {@link #resume}. */
    SuspendableTask(Runnable body) {
        Thread.ofVirtual().start(() -> runBody(body));
    }

    /** Runs the task until it ends or suspends itself, and returns whether it ended. */
    boolean resume() {
        taskPermit.release();
        simulatorPermit.acquireUninterruptibly();
        if (failure != null && !isAborted) {
            throw new AssertionError("a worker task failed: " + failure, failure);
        }
        return hasEnded;
    }

    /** Unwinds a suspended task. */
    void abort() {
        isAborted = true;
        resume();
    }

    /** Called by the task: returns after the next {@link #resume}. */
    void suspend() {
        simulatorPermit.release();
        taskPermit.acquireUninterruptibly();
        if (isAborted) {
            throw new CrashError();
        }
    }

    private void runBody(Runnable body) {
        taskPermit.acquireUninterruptibly();
        try {
            body.run();
        } catch (RuntimeException | Error e) {
            failure = e;
        } finally {
            hasEnded = true;
            simulatorPermit.release();
        }
    }
}
