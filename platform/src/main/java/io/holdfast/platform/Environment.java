package io.holdfast.platform;

import java.util.random.RandomGenerator;

/** All that a node takes from the machine. Production and the seeded simulator each implement it. */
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

    /** Starts a background thread for blocking work. */
    Worker createWorker(String name);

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
