package io.holdfast.matcher.leader;

/** A source of commands that runs only while this node leads. */
interface LeaderTask {
    /** Called when this node becomes the leader. It is on the failover path, so it only resets fields. */
    void restartTask(long nowNs);

    /** Appends the commands that are due. One that does not fit into the entry is tried again in a later call. */
    void pollTask(long nowNs);
}
