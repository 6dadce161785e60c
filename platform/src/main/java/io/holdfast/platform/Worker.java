package io.holdfast.platform;

/** A background thread that runs tasks in submission order. Submitting and completing allocate nothing. */
public interface Worker {
    /** Limit on the tasks that are submitted and not yet completed. {@link #submit} throws beyond it. */
    int MAX_PENDING_TASKS = 16_384;

    /** Queues {@code task}. The caller must not touch the task's data until {@link Task#onComplete}. */
    void submit(Task task);

    /** A reusable unit of blocking work. */
    interface Task {
        /** Runs on the worker thread. An exception stops the node. */
        void run();

        /** Runs on the event loop after {@link #run} has returned. */
        void onComplete();
    }
}
