package io.holdfast.benchmarks.micro;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.ChildLoop;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Environment;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.Network;
import io.holdfast.platform.Worker;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;

/** An environment whose workers run only in {@link #runTasks}, so that their work stays out of the timed section. */
final class DeferredEnvironment implements Environment, AutoCloseable {
    private final EventLoop machine;
    private final Queue<Worker.Task> tasks = new ArrayDeque<>();

    DeferredEnvironment(Path dataDirectory) {
        machine = new EventLoop(dataDirectory, EventLoop.Options.BLOCKING);
    }

    void runTasks() {
        for (Worker.Task task; (task = tasks.poll()) != null; ) {
            task.run();
            task.onComplete();
        }
    }

    @Override
    public Clock getClock() {
        return machine.getClock();
    }

    @Override
    public Network getNetwork() {
        return machine.getNetwork();
    }

    @Override
    public Disk getDisk() {
        return machine.getDisk();
    }

    @Override
    public RandomGenerator getRandom() {
        return machine.getRandom();
    }

    @Override
    public Worker createWorker(String name) {
        return tasks::add;
    }

    @Override
    public ChildLoop createLoop(String name) {
        throw new UnsupportedOperationException("a microbenchmark cannot run the loop " + name);
    }

    @Override
    public void execute(Runnable command) {
        tasks.add(new CallbackTask(() -> {}, command));
    }

    @Override
    public void wakeUp() {}

    @Override
    public void requestWakeUp(long deadlineNs) {}

    @Override
    public void stopNode(String reason) {
        throw new IllegalStateException(reason);
    }

    @Override
    public void close() {
        machine.close();
    }
}
