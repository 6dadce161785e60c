package io.holdfast.node;

/** Decides from periodic samples of a node's main event loop whether its threads get {@link CoreSets}. */
final class PlacementPolicy {
    static final long SAMPLE_INTERVAL_NS = 250_000_000;

    /** A loop that runs or waits to run for this share of the time is busy. An idle one stays under a tenth. */
    private static final double MIN_BUSY_SHARE = 0.5;

    private static final double MAX_RUN_QUEUE_SHARE = 0.1;

    // A loop that shares its cores does not spin, and waits for the other loops.
    private static final double MIN_SHARING_BUSY_SHARE = 0.15;
    private static final double MAX_SHARING_RUN_QUEUE_SHARE = 0.4;

    /** A spinning loop may keep its core while the log writers wait for theirs. */
    private static final double MAX_RUNNABLE_THREADS_PER_CORE = 1.1;

    /** With more idle cores, the runnable threads are only those that queue on the background cores, as during a snapshot. */
    private static final double MAX_CONTENDED_IDLE_CORES = 0.5;

    /** A restart or the recovery from an outage oversubscribes the machine for a shorter time. */
    private static final int MAX_DELAYED_SAMPLE_COUNT = 8;

    /** Each change moves threads between cores, so a short pause causes none. */
    private static final int MAX_IDLE_SAMPLE_COUNT = 20;

    private static final int MIN_BACKOFF_SAMPLE_COUNT = 8;
    private static final int MAX_BACKOFF_SAMPLE_COUNT = 1200;

    enum State {
        IDLE,
        /** The loops have cores of their own. */
        DEDICATED,
        /** Other processes need those cores, so reserving them would only starve the background threads. */
        CONTENDED
    }

    private final double minBusyShare;
    private final double maxRunQueueShare;
    private int remainingDedicatedCount;
    private int delayedSampleCount;
    private int remainingBackoffCount;
    private int nextBackoffCount = MIN_BACKOFF_SAMPLE_COUNT;

    PlacementPolicy(boolean sharesCores) {
        minBusyShare = sharesCores ? MIN_SHARING_BUSY_SHARE : MIN_BUSY_SHARE;
        maxRunQueueShare = sharesCores ? MAX_SHARING_RUN_QUEUE_SHARE : MAX_RUN_QUEUE_SHARE;
    }

    /** Takes the loop thread's time on a core and in a run queue since the previous sample, and the host's load. */
    State addSample(long runningNs, long runQueueNs, double runnableThreadsPerCore, double idleCores) {
        if (remainingBackoffCount > 0) {
            remainingBackoffCount--;
            return State.CONTENDED;
        }
        boolean isBusy = runningNs + runQueueNs > minBusyShare * SAMPLE_INTERVAL_NS;
        boolean isDelayed = isBusy
                && (runQueueNs > maxRunQueueShare * SAMPLE_INTERVAL_NS
                        || (runnableThreadsPerCore > MAX_RUNNABLE_THREADS_PER_CORE
                                && idleCores < MAX_CONTENDED_IDLE_CORES));
        delayedSampleCount = Math.max(0, delayedSampleCount + (isDelayed ? 1 : -1));
        if (delayedSampleCount > MAX_DELAYED_SAMPLE_COUNT) {
            delayedSampleCount = MAX_DELAYED_SAMPLE_COUNT - 1;
            remainingBackoffCount = nextBackoffCount;
            nextBackoffCount = Math.min(4 * nextBackoffCount, MAX_BACKOFF_SAMPLE_COUNT);
            return State.CONTENDED;
        }
        nextBackoffCount = Math.max(MIN_BACKOFF_SAMPLE_COUNT, nextBackoffCount - 1);
        remainingDedicatedCount = isBusy ? MAX_IDLE_SAMPLE_COUNT : Math.max(0, remainingDedicatedCount - 1);
        return remainingDedicatedCount > 0 ? State.DEDICATED : State.IDLE;
    }
}
