package io.holdfast.platform;

/** A task made of two callbacks: {@code work} runs on the worker, then {@code completion} on the event loop. */
public record CallbackTask(Runnable work, Runnable completion) implements Worker.Task {
    @Override
    public void run() {
        work.run();
    }

    @Override
    public void onComplete() {
        completion.run();
    }
}
