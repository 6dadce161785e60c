package io.holdfast.engine.pipeline;

import io.holdfast.platform.SpinWait;

/**
 * A sequence of short steps with one writer: the thread that holds the stage's lock. The match thread runs any step that it
 * needs and no helper has started, so it never waits for a sleeping thread. Only it may call the public methods.
 */
public abstract class Stage {

    private final SharedCounter lockCount = new SharedCounter();

    /** While it is positive, no helper starts a step. */
    private final SharedCounter exclusionCount = new SharedCounter();

    /** May be called without the lock. */
    protected abstract boolean hasWork();

    /** Requires the lock and {@link #hasWork}. */
    protected abstract void runStep();

    /** Returns false if there is no work, or if another thread holds the lock. */
    public final boolean tryRunStep() {
        return hasWork() && tryLock() && runStepAndUnlock(true);
    }

    /** Waits for at most one step of a helper. It is not reentrant. */
    public final void lock() {
        if (!tryLock()) {
            addExclusions(1);
            for (int attemptCount = 0; !tryLock(); attemptCount++) {
                SpinWait.backOff(attemptCount);
            }
            addExclusions(-1);
        }
    }

    public final void unlock() {
        lockCount.setValue(0);
    }

    /** Once this returns, no helper runs a step until {@link #admitHelpers}. */
    public final void excludeHelpers() {
        lock();
        addExclusions(1);
        unlock();
    }

    public final void admitHelpers() {
        addExclusions(-1);
    }

    final boolean tryRunStepOnHelper() {
        return hasWork()
                && exclusionCount.getValue() == 0
                && tryLock()
                && runStepAndUnlock(exclusionCount.getValue() == 0);
    }

    private void addExclusions(int delta) {
        exclusionCount.setValue(exclusionCount.getValue() + delta);
    }

    public final boolean tryLock() {
        return lockCount.getValue() == 0 && lockCount.compareAndSet(0, 1);
    }

    private boolean runStepAndUnlock(boolean isAllowed) {
        try {
            boolean hasStep = isAllowed && hasWork();
            if (hasStep) {
                runStep();
            }
            return hasStep;
        } finally {
            unlock();
        }
    }
}
