package io.holdfast.loadgen.broker;

import java.util.EnumSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;

/** Moves all threads of a run from phase to phase. It never blocks. */
@SuppressWarnings("EnumOrdinal") // The order of the phases is their meaning.
final class PhaseBarrier {
    private final int threadCount;
    private final AtomicInteger arrivalCount = new AtomicInteger();
    private final AtomicLongArray startTimesNs =
            new AtomicLongArray(EnumSet.allOf(Phase.class).size());
    private volatile Phase phase = Phase.LOGON;
    private volatile boolean isStopRequested;
    private volatile boolean isLogoutDeferred;
    private volatile boolean isLoadSuspended;
    private volatile double rateFactor = 1;

    PhaseBarrier(int threadCount) {
        this.threadCount = threadCount;
    }

    Phase getPhase() {
        return phase;
    }

    long getStartNs(Phase startedPhase) {
        return startTimesNs.get(startedPhase.ordinal());
    }

    /** Called once per phase by each thread. The last one starts the next phase. */
    void finishPhase(long nowNs) {
        if (arrivalCount.incrementAndGet() % threadCount == 0) {
            int nextIndex = phase.ordinal() + 1;
            startTimesNs.set(nextIndex, nowNs);
            phase = Phase.values()[nextIndex];
        }
    }

    /** Ends the preload and the load now. The later phases still run. */
    void requestStop() {
        isStopRequested = true;
    }

    void setLogoutDeferred(boolean isDeferred) {
        isLogoutDeferred = isDeferred;
    }

    boolean isLogoutDeferred() {
        return isLogoutDeferred;
    }

    void setLoadSuspended(boolean isSuspended) {
        isLoadSuspended = isSuspended;
    }

    boolean isLoadSuspended() {
        return isLoadSuspended;
    }

    void setRateFactor(double factor) {
        rateFactor = factor;
    }

    double getRateFactor() {
        return rateFactor;
    }

    boolean isStopRequested() {
        return isStopRequested;
    }
}
