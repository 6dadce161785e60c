package io.holdfast.testbed.chaos;

/** How a node goes out of service. */
enum Outage {
    SIGKILL,
    SIGTERM,
    SIGSTOP,
    /** Its links carry nothing in either direction. Brokers still reach a gateway. */
    ISOLATION;

    boolean endsProcess() {
        return this == SIGKILL || this == SIGTERM;
    }
}
