package io.holdfast.platform;

import java.util.random.RandomGenerator;

/**
 * All that one event loop of a node takes from the machine. Production and the seeded simulator each implement it. Other
 * loops may call only {@link #execute}, {@link #wakeUp} and {@link #stopNode}.
 */
public interface Environment {
    Clock getClock();

    Network getNetwork();

    /** Returns the node's data directory. */
    Disk getDisk();

    /** Returns a generator that is cryptographically strong in production and seeded in the simulator. */
    RandomGenerator getRandom();

    /** Returns the limit of the node's heap. The default is the same on every machine, as a simulation needs. */
    default long getMaxHeapBytes() {
        return 1000L * 1024 * 1024;
    }

    default DescriptorBudget getDescriptorBudget() {
        return DescriptorBudget.UNLIMITED;
    }

    /** Starts a background thread for blocking work. */
    Worker createWorker(String name);

    /** Adds an event loop on a thread of its own, which starts and stops with this one. Call it before this loop runs. */
    ChildLoop createLoop(String name);

    /** Runs {@code command} on this loop before its next {@code doWork}, in call order. A stopped loop never runs it. */
    void execute(Runnable command);

    /** Causes a {@code doWork} that sees all that the caller has written. It makes a system call only if the loop blocks. */
    void wakeUp();

    /** Tells whether this loop may spin while it is busy, as it initially may. Enabling it counts as being busy. */
    default void setSpinEnabled(boolean isEnabled) {}

    /** Tells whether this loop's thread also runs the child loops while any of them spins, so that all use one core. */
    default void setThreadShared(boolean isShared) {}

    /**
     * Asks for an event loop iteration no later than {@code deadlineNs}. A request lasts until the next iteration, so
     * an agent repeats it in every {@code doWork}. Without any request an idle loop still iterates every 10 ms.
     */
    void requestWakeUp(long deadlineNs);

    /**
     * Stops the node with a non-zero exit code, because continuing could give a wrong answer. The call returns, but no
     * later write reaches the network and no further worker task starts.
     */
    void stopNode(String reason);
}
