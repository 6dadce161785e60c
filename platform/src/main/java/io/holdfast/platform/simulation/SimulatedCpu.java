package io.holdfast.platform.simulation;

import java.util.Arrays;

/**
 * The processor time of a node's event loops, which have a core each. By default it is free and always available.
 * Work that an iteration is
 * charged for delays the iteration's later writes and the next iteration. The clock stands still within an iteration.
 */
public final class SimulatedCpu {
    /**
     * What the event loop is charged.
     *
     * @param iterationNs for each iteration
     * @param socketCallNs for each socket read or write that moves bytes
     * @param readByteNs for each byte read from a socket, which stands for processing it
     */
    public record Cost(long iterationNs, long socketCallNs, double readByteNs) {
        public static final Cost ZERO = new Cost(0, 0, 0);
    }

    private final Simulator simulator;
    private Cost cost = Cost.ZERO;
    private long[] busyUntilNs = new long[1];

    /** The loop that is being run, or else the main loop. */
    private int loopIndex;

    private long contentionStartNs;
    private long timeSliceNs;
    private long waitNs;

    SimulatedCpu(Simulator simulator) {
        this.simulator = simulator;
    }

    public void setCost(Cost cost) {
        this.cost = cost;
    }

    /**
     * Gives the CPU to another process: from now on the loop and the workers alternately wait for {@code waitNs} and
     * run for {@code timeSliceNs}, also after a restart.
     */
    public void setContention(long timeSliceNs, long waitNs) {
        if (timeSliceNs <= 0 || waitNs <= 0) {
            throw new IllegalArgumentException(
                    "timeSliceNs " + timeSliceNs + " and waitNs " + waitNs + " must be positive");
        }
        this.contentionStartNs = simulator.getNowNs();
        this.timeSliceNs = timeSliceNs;
        this.waitNs = waitNs;
    }

    public void clearContention() {
        waitNs = 0;
    }

    /** Occupies the event loop for {@code workNs} of processor time, for a cost that {@link Cost} does not cover. */
    public void chargeWork(long workNs) {
        if (workNs == 0) {
            return;
        }
        long startNs = findRunnableTimeNs(Math.max(busyUntilNs[loopIndex], simulator.getNowNs()));
        long preemptionCount = waitNs == 0 ? 0 : (getPeriodOffsetNs(startNs) - waitNs + workNs - 1) / timeSliceNs;
        busyUntilNs[loopIndex] = startNs + workNs + preemptionCount * waitNs;
    }

    void ensureCoreCount(int coreCount) {
        busyUntilNs = Arrays.copyOf(busyUntilNs, Math.max(coreCount, busyUntilNs.length));
    }

    void startIteration(int runningLoopIndex) {
        loopIndex = runningLoopIndex;
        chargeWork(cost.iterationNs());
    }

    void finishIteration() {
        loopIndex = 0;
    }

    void chargeRead(int byteCount) {
        chargeWork(cost.socketCallNs() + Math.round(byteCount * cost.readByteNs()));
    }

    void chargeWrite() {
        chargeWork(cost.socketCallNs());
    }

    /** Returns the time until the work charged so far is done. */
    long getBacklogNs() {
        return Math.max(0, busyUntilNs[loopIndex] - simulator.getNowNs());
    }

    void clearBacklog() {
        Arrays.fill(busyUntilNs, 0);
    }

    /** Returns when an iteration that is due at {@code dueNs} can start. */
    long findIterationTimeNs(int dueLoopIndex, long dueNs) {
        return findRunnableTimeNs(Math.max(dueNs, busyUntilNs[dueLoopIndex]));
    }

    /** Returns the first time from {@code dueNs} at which no other process has the CPU. */
    long findRunnableTimeNs(long dueNs) {
        if (waitNs == 0) {
            return dueNs;
        }
        long timeNs = Math.max(dueNs, simulator.getNowNs());
        return timeNs + Math.max(0, waitNs - getPeriodOffsetNs(timeNs));
    }

    private long getPeriodOffsetNs(long timeNs) {
        return (timeNs - contentionStartNs) % (waitNs + timeSliceNs);
    }
}
