package io.holdfast.platform;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** A {@link Worker} on one ring of tasks: {@code completedCount <= executedCount <= submittedCount}, one writer each. */
final class WorkerThread implements Worker {
    private static final int INDEX_MASK = MAX_PENDING_TASKS - 1;
    private static final int MAX_COMPLETIONS_PER_POLL = 256;
    private static final Task NO_TASK = new CallbackTask(() -> {}, () -> {});

    private final Task[] tasks = new Task[MAX_PENDING_TASKS];
    private final AtomicLong submittedCount = new AtomicLong();
    private final AtomicLong executedCount = new AtomicLong();
    private final EventLoop loop;
    private final SpinPolicy spinPolicy;
    private final Thread thread;
    private long completedCount;
    private volatile boolean isParked;
    private volatile boolean isClosed;

    WorkerThread(String name, EventLoop loop, long spinNs) {
        this.loop = loop;
        this.spinPolicy = new SpinPolicy(spinNs);
        this.thread = Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, error) -> loop.failNode("worker " + name + " failed: " + error, error))
                .unstarted(this::runTasks);
    }

    void start() {
        thread.start();
    }

    @Override
    public void submit(Task task) {
        long sequence = submittedCount.get();
        if (sequence - completedCount == MAX_PENDING_TASKS) {
            throw new IllegalStateException(
                    "worker " + thread.getName() + " already has " + MAX_PENDING_TASKS + " pending tasks");
        }
        tasks[(int) sequence & INDEX_MASK] = task;
        submittedCount.set(sequence + 1);
        if (isParked) {
            LockSupport.unpark(thread);
        }
    }

    boolean hasCompletions() {
        return completedCount < executedCount.get();
    }

    int runCompletions() {
        int completionCount = (int) Math.min(executedCount.get() - completedCount, MAX_COMPLETIONS_PER_POLL);
        for (int i = 0; i < completionCount; i++) {
            int index = (int) completedCount++ & INDEX_MASK;
            Task task = tasks[index];
            // Otherwise the ring keeps the data of the last MAX_PENDING_TASKS tasks on the heap.
            tasks[index] = NO_TASK;
            task.onComplete();
        }
        return completionCount;
    }

    /** Waits for the current task. The thread is never interrupted, which would close a file in mid-write. */
    void close() {
        isClosed = true;
        LockSupport.unpark(thread);
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void runTasks() {
        for (long sequence = 0; waitForTask(sequence); sequence++) {
            tasks[(int) sequence & INDEX_MASK].run();
            executedCount.set(sequence + 1);
            loop.interruptPoll();
        }
    }

    private boolean waitForTask(long sequence) {
        long startNs = System.nanoTime();
        spinPolicy.recordWork(/* durationNs= */ 0, startNs);
        while (submittedCount.get() == sequence && !isClosed) {
            if (System.nanoTime() - startNs < spinPolicy.getSpinNs()) {
                Thread.onSpinWait();
                continue;
            }
            // The flag is set before the second check, so submit either is seen here or sees the flag.
            isParked = true;
            if (submittedCount.get() == sequence) {
                LockSupport.park(this);
            }
            isParked = false;
        }
        return !isClosed && !loop.hasFailed();
    }
}
