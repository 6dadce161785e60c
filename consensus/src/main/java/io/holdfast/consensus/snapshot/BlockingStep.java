package io.holdfast.consensus.snapshot;

import io.holdfast.platform.Worker;

/** A task for work that is too rare to need a reusable one. */
record BlockingStep(Runnable work, Runnable continuation) implements Worker.Task {
    @Override
    public void run() {
        work.run();
    }

    @Override
    public void onComplete() {
        continuation.run();
    }
}
