package io.holdfast.platform.simulation;

import io.holdfast.platform.Worker;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Runs each task at the end of its simulated duration, so that a crash before then loses or interrupts it. */
final class SimulatedWorker implements Worker {
    private final Simulator simulator;
    private final SimulatedLoop loop;
    private final SimulatedProcess process;
    private final SimulatedDisk disk;
    private final String name;
    private final Queue<Task> tasks = new ArrayDeque<>();

    /** The first of {@link #tasks}, if it is blocked inside a hung operation. */
    private @Nullable SuspendableTask hungTask;

    private boolean isScheduled;

    /** A task's delay precedes it, so that a crash can lose its writes. The last task stands in for it. */
    private boolean hasLastTaskSynced;

    SimulatedWorker(Simulator simulator, SimulatedLoop loop, String name) {
        this.simulator = simulator;
        this.loop = loop;
        this.process = loop.getProcess();
        this.disk = process.getNode().getDisk();
        this.name = name;
    }

    @Override
    public void submit(Task task) {
        if (tasks.size() == MAX_PENDING_TASKS) {
            throw new IllegalStateException("worker " + name + " already has " + MAX_PENDING_TASKS + " pending tasks");
        }
        tasks.add(task);
        scheduleNextTask();
    }

    void scheduleNextTask() {
        if (!isScheduled && !tasks.isEmpty()) {
            isScheduled = true;
            long durationNs = simulator.sampleNs(simulator.getOptions().taskDelay())
                    + disk.sampleExtraLatencyNs(name, hasLastTaskSynced);
            long endNs = process.getNode().getCpu().findRunnableTimeNs(simulator.getNowNs() + durationNs);
            simulator.schedule(endNs - simulator.getNowNs(), this::runNextTask);
        }
    }

    /** Models a crash during the current task: only some of its first disk operations happen. */
    void runPartOfNextTask() {
        if (hungTask == null && !tasks.isEmpty() && !process.isPaused() && !process.hasEnded()) {
            Task task = tasks.remove();
            disk.runUntilCrash(() -> runTask(task));
        }
    }

    /** Unwinds a hung task of an ended process. None of its further operations happens. */
    void abortHungTask() {
        if (hungTask != null) {
            disk.runUntilCrash(hungTask::abort, 0);
            hungTask = null;
        }
    }

    private void runNextTask() {
        isScheduled = false;
        if (process.isPaused() || process.hasEnded()) {
            return;
        }
        long syncCount = disk.getSyncCount();
        if (hungTask == null && !disk.getFaults().hasHangs()) {
            runTask(tasks.element());
        } else if (!runUntilHang(tasks.element())) {
            return;
        }
        hasLastTaskSynced = disk.getSyncCount() != syncCount;
        loop.execute(tasks.remove()::onComplete);
        scheduleNextTask();
    }

    /** Starts or continues {@code task} on a stack of its own, and returns whether it ended. */
    private boolean runUntilHang(Task task) {
        SuspendableTask suspendable = hungTask != null
                ? hungTask
                : new SuspendableTask(() -> simulator.callNodeCode(() -> {
                    runTask(task);
                    return task;
                }));
        hungTask = null;
        if (!disk.getFaults().runUntilHang(suspendable, this::scheduleNextTask)) {
            hungTask = suspendable;
        }
        return hungTask == null;
    }

    private void runTask(Task task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            StackTraceElement[] frames = e.getStackTrace();
            process.stopNode("worker " + name + " failed: " + e + (frames.length > 0 ? " at " + frames[0] : ""));
        }
    }
}
