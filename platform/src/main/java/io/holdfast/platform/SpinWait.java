package io.holdfast.platform;

/** A short wait for another thread that is running. It has no effect on a simulated node. */
public final class SpinWait {
    private static final int SPINS_BEFORE_YIELD = 2_000;

    private SpinWait() {}

    /** After many attempts it yields, because the other thread may need this core. */
    @SuppressWarnings("ThreadPriorityCheck") // No result depends on the scheduler.
    public static void backOff(int attemptCount) {
        if (attemptCount < SPINS_BEFORE_YIELD) {
            Thread.onSpinWait();
        } else {
            Thread.yield();
        }
    }
}
