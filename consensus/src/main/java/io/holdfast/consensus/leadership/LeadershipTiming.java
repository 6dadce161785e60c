package io.holdfast.consensus.leadership;

/** The protocol's times by which the policy scales its own. */
public interface LeadershipTiming {
    /** Returns the lowest timeout for an idle leader, which is also the lowest hysteresis. */
    long getBaseTimeoutNs();

    long getStatusIntervalNs();

    /** Returns after how long a disk operation has stalled, and a missing link counts against a leader. */
    long getStallTimeoutNs();

    /** Returns how long restarted members wait for the absent ones before they proceed without them. */
    long getAbsenceTimeoutNs();
}
