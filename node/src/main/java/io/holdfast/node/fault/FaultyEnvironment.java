package io.holdfast.node.fault;

import io.holdfast.platform.ChildLoop;
import io.holdfast.platform.Clock;
import io.holdfast.platform.DescriptorBudget;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Network;
import io.holdfast.platform.Worker;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Applies the current {@code faults} to the network, the disk and the wall clock of {@code target}. */
record FaultyEnvironment(Environment target, FaultyNetwork network, Supplier<MachineFaults> faults)
        implements Environment, Clock {
    @Override
    public Clock getClock() {
        return this;
    }

    @Override
    public long getNanoTime() {
        return target.getClock().getNanoTime();
    }

    @Override
    public long getEpochNanos() {
        return target.getClock().getEpochNanos() + faults.get().clockOffsetNs();
    }

    @Override
    public Optional<HostOrigin> findHostOrigin() {
        return target.getClock().findHostOrigin();
    }

    @Override
    public Disk getDisk() {
        return new FaultyDisk(target.getDisk(), faults);
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public RandomGenerator getRandom() {
        return target.getRandom();
    }

    @Override
    public long getMaxHeapBytes() {
        return target.getMaxHeapBytes();
    }

    @Override
    public DescriptorBudget getDescriptorBudget() {
        return target.getDescriptorBudget();
    }

    @Override
    public Worker createWorker(String name) {
        return target.createWorker(name);
    }

    @Override
    public ChildLoop createLoop(String name) {
        ChildLoop loop = target.createLoop(name);
        FaultyNetwork loopNetwork = network.createForLoop(loop.environment());
        return new ChildLoop(
                new FaultyEnvironment(loop.environment(), loopNetwork, faults),
                agent -> loop.setAgent(loopNetwork.decorateAgent(agent)));
    }

    @Override
    public void execute(Runnable command) {
        target.execute(command);
    }

    @Override
    public void wakeUp() {
        target.wakeUp();
    }

    @Override
    public void setSpinEnabled(boolean isEnabled) {
        target.setSpinEnabled(isEnabled);
    }

    @Override
    public void setThreadShared(boolean isShared) {
        target.setThreadShared(isShared);
    }

    @Override
    public void requestWakeUp(long deadlineNs) {
        target.requestWakeUp(deadlineNs);
    }

    @Override
    public void stopNode(String reason) {
        target.stopNode(reason);
    }
}
