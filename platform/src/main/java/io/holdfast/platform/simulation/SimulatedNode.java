package io.holdfast.platform.simulation;

import static java.util.Objects.requireNonNull;

import io.holdfast.platform.Agent;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.simulation.Simulator.Delay;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One machine: a CPU, a disk, a wall clock and at most one process. A fault on a node without a process does no harm. */
public final class SimulatedNode {
    /** Wall-clock time at the start of every run, a Monday morning. */
    public static final long START_EPOCH_NS =
            TimeUnit.SECONDS.toNanos(Instant.parse("2027-01-04T09:00:00Z").getEpochSecond());

    /** The kernel frees a killed process's memory before it closes the sockets. */
    private static final Delay SOCKET_CLOSE_DELAY = new Delay(0, 200_000_000);

    private final Simulator simulator;
    private final String name;
    private final int index;
    private final Function<Environment, ? extends Agent> agentFactory;
    private final SimulatedDisk disk;
    private final SimulatedCpu cpu;
    private final NetworkHop egress = new NetworkHop();
    private final NetworkHop ingress = new NetworkHop();
    private @Nullable SimulatedProcess process;
    private @Nullable String stopReason;
    private OptionalLong maxHeapBytes = OptionalLong.empty();
    private long wallClockOffsetNs;
    private long monotonicOffsetNs;
    private long bootId;
    private boolean isBootIdKnown;
    private boolean isPoweredOn = true;

    SimulatedNode(Simulator simulator, String name, int index, Function<Environment, ? extends Agent> agentFactory) {
        this.simulator = simulator;
        this.name = name;
        this.index = index;
        this.agentFactory = agentFactory;
        this.disk = new SimulatedDisk(simulator.splitRandom());
        this.cpu = new SimulatedCpu(simulator);
    }

    public String getName() {
        return name;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public SimulatedCpu getCpu() {
        return cpu;
    }

    /** Returns true from {@link #start} until the process ends, also while it is paused. */
    public boolean isRunning() {
        return process != null;
    }

    public boolean isPaused() {
        return process != null && process.isPaused();
    }

    /** Returns why the last process stopped itself: {@code stopNode}, or an exception in a worker task. */
    public Optional<String> getStopReason() {
        return Optional.ofNullable(stopReason);
    }

    /** Powers the machine on and starts a process on whatever the disk holds. */
    public void start() {
        if (process != null) {
            throw new IllegalStateException(name + " is already running");
        }
        isPoweredOn = true;
        stopReason = null;
        process = new SimulatedProcess(simulator, this);
        SimulatedLoop mainLoop = process.getLoops().getFirst();
        try {
            mainLoop.setAgent(simulator.callNodeCode(() -> agentFactory.apply(mainLoop)));
        } catch (RuntimeException e) {
            endProcess(true);
            throw e;
        }
    }

    /** SIGKILL: a worker task may end midway, unsynced writes survive, and the sockets close within 200 ms. */
    public void kill() {
        interruptTasks();
        endProcess(true);
    }

    /** Like {@link #kill}, but the sockets close at once. */
    public void killWithoutCloseDelay() {
        SimulatedProcess killedProcess = process;
        kill();
        if (killedProcess != null) {
            killedProcess.closeConnections();
        }
    }

    /** Power loss: like {@link #kill}, but unsynced writes are lost or torn, and peers hear nothing until a start. */
    public void powerOff() {
        interruptTasks();
        endProcess(false);
        isPoweredOn = false;
        bootId++;
        disk.losePower();
    }

    /** SIGSTOP: the loop and the workers stop, while the kernel still accepts connections and data. */
    public void pause() {
        if (process != null) {
            process.setPaused(true);
        }
    }

    /** Returns the count of the process's event loops, or 0 without a process. */
    public int getLoopCount() {
        return process == null ? 0 : process.getLoops().size();
    }

    /** Stops one event loop for {@code durationNs}, or until {@link #resume}. The main loop has index 0. */
    public void pauseLoop(int loopIndex, long durationNs) {
        if (process != null && loopIndex < getLoopCount()) {
            process.getLoops().get(loopIndex).extendPause(simulator.getNowNs() + durationNs);
        }
    }

    public void resume() {
        if (process != null) {
            process.getLoops().forEach(SimulatedLoop::endPause);
            process.setPaused(false);
        }
    }

    /** Runs {@code command} in the main loop's next iteration. It is dropped if the process ends first. */
    public void execute(Runnable command) {
        if (process != null) {
            process.getLoops().getFirst().execute(command);
        }
    }

    /** Makes the wall clock jump by {@code deltaNs}. Monotonic time is not affected. */
    public void shiftWallClock(long deltaNs) {
        wallClockOffsetNs += deltaNs;
    }

    /** Advances the wall clock and the monotonic clock by {@code deltaNs}, as a fast oscillator or a slew does. */
    public void advanceClocks(long deltaNs) {
        shiftWallClock(deltaNs);
        monotonicOffsetNs += deltaNs;
        if (process != null) {
            process.advanceNanoTime(deltaNs);
        }
    }

    /** Gives the processes that start from now on a {@link Clock#findHostOrigin}. */
    public void enableBootId() {
        isBootIdKnown = true;
    }

    Optional<Clock.HostOrigin> findHostOrigin(long processTimeNs) {
        long hostTimeNs = simulator.getNowNs() + monotonicOffsetNs;
        return isBootIdKnown ? Optional.of(new Clock.HostOrigin(bootId, hostTimeNs - processTimeNs)) : Optional.empty();
    }

    /** Replaces the default of {@link Environment#getMaxHeapBytes}. */
    public void setMaxHeapBytes(long byteCount) {
        maxHeapBytes = OptionalLong.of(byteCount);
    }

    @Override
    public String toString() {
        return name;
    }

    OptionalLong getMaxHeapBytes() {
        return maxHeapBytes;
    }

    NetworkHop getEgress() {
        return egress;
    }

    NetworkHop getIngress() {
        return ingress;
    }

    int getIndex() {
        return index;
    }

    boolean isPoweredOn() {
        return isPoweredOn;
    }

    long getEpochNanos() {
        return START_EPOCH_NS + wallClockOffsetNs + simulator.getNowNs();
    }

    long getNextIterationNs() {
        return process == null ? Long.MAX_VALUE : process.getNextIterationNs();
    }

    void runIteration() {
        requireNonNull(process).runIteration();
    }

    void onProcessStopped(String reason) {
        stopReason = reason;
        endProcess(true);
    }

    private void interruptTasks() {
        if (process != null) {
            process.interruptTasks();
        }
    }

    private void endProcess(boolean shouldCloseSockets) {
        if (process == null) {
            return;
        }
        SimulatedProcess endedProcess = process;
        process = null;
        endedProcess.markEnded();
        cpu.clearBacklog();
        if (shouldCloseSockets) {
            simulator.schedule(simulator.sampleNs(SOCKET_CLOSE_DELAY), endedProcess::closeConnections);
        } else {
            endedProcess.abandonConnections();
        }
    }
}
