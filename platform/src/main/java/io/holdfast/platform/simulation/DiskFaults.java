package io.holdfast.platform.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The operations of one {@link SimulatedDisk} that currently hang or fail. A {@code pathPrefix} of "" selects all. */
public final class DiskFaults {
    /** A {@code failureCount} that lasts until {@link #clearFailures}. */
    public static final long PERSISTENT = Long.MAX_VALUE;

    private record Selector(String pathPrefix, Set<DiskOperation> operations) {
        Selector(String pathPrefix, DiskOperation... operations) {
            this(pathPrefix, Set.of(operations.length == 0 ? DiskOperation.values() : operations));
        }

        boolean matches(DiskOperation operation, String path) {
            return operations.contains(operation) && path.startsWith(pathPrefix);
        }
    }

    private static final class Failure {
        private final Selector selector;
        private long remainingCount;

        Failure(Selector selector, long remainingCount) {
            this.selector = selector;
            this.remainingCount = remainingCount;
        }
    }

    private final List<Selector> hangs = new ArrayList<>();
    private final List<Failure> failures = new ArrayList<>();
    private final List<Failure> statFailures = new ArrayList<>();
    private final List<Runnable> releaseListeners = new ArrayList<>();
    private @Nullable SuspendableTask runningTask;

    DiskFaults() {}

    /**
     * Blocks each worker task inside its first selected operation until {@link #releaseOperations}, also after a restart.
     * Calls outside a worker task, as at start-up, do not block. Empty {@code operations} select all kinds.
     */
    public void hangOperations(String pathPrefix, DiskOperation... operations) {
        hangs.add(new Selector(pathPrefix, operations));
    }

    public void releaseOperations() {
        hangs.clear();
        releaseListeners.forEach(Runnable::run);
        releaseListeners.clear();
    }

    /** Fails the next {@code failureCount} selected operations with EIO. Empty {@code operations} select all kinds. */
    public void failOperations(long failureCount, String pathPrefix, DiskOperation... operations) {
        failures.add(new Failure(new Selector(pathPrefix, operations), failureCount));
    }

    /** Fails the next {@code failureCount} checks of whether a selected file exists with EIO. */
    public void failStats(long failureCount, String pathPrefix) {
        statFailures.add(new Failure(new Selector(pathPrefix), failureCount));
    }

    public void clearFailures() {
        statFailures.clear();
        failures.clear();
    }

    public boolean isAnyActive() {
        return hasHangs() || !failures.isEmpty() || !statFailures.isEmpty();
    }

    boolean hasHangs() {
        return !hangs.isEmpty();
    }

    /** Continues {@code task}, and returns whether it ended. If it hangs, {@code releaseListener} runs at the release. */
    boolean runUntilHang(SuspendableTask task, Runnable releaseListener) {
        runningTask = task;
        try {
            boolean hasEnded = task.resume();
            if (!hasEnded) {
                releaseListeners.add(releaseListener);
            }
            return hasEnded;
        } finally {
            runningTask = null;
        }
    }

    /** Blocks while {@code operation} hangs, and then returns whether it fails. */
    boolean interceptOperation(DiskOperation operation, String path) {
        while (runningTask != null && hangs.stream().anyMatch(hang -> hang.matches(operation, path))) {
            runningTask.suspend();
        }
        return consumeFailure(failures, operation, path);
    }

    /** Returns whether a stat of {@code path} fails. */
    boolean interceptStat(String path) {
        return consumeFailure(statFailures, DiskOperation.READ, path);
    }

    private static boolean consumeFailure(List<Failure> candidates, DiskOperation operation, String path) {
        for (Failure failure : candidates) {
            if (failure.remainingCount > 0 && failure.selector.matches(operation, path)) {
                failure.remainingCount--;
                return true;
            }
        }
        return false;
    }
}
