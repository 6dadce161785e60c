package io.holdfast.platform;

/** A single-threaded component that the event loop calls after each network and worker poll. */
public interface Agent {
    /** Does a bounded amount of work and returns its count. After a positive count the loop polls without blocking. */
    int doWork(long nowNs);
}
