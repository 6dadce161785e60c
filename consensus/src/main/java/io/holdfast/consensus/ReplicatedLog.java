package io.holdfast.consensus;

import io.holdfast.platform.Agent;
import io.holdfast.platform.link.LinkHandler;
import org.agrona.DirectBuffer;

/**
 * A log that commits an entry once a majority has fsynced it. Every method runs on the matcher's event loop. The log
 * dials the matchers that it must; the owner listens and routes each accepted matcher link to this handler.
 */
public interface ReplicatedLog extends Agent, LinkHandler {
    int MAX_ENTRY_LENGTH = 256 * 1024;
    int NO_NODE = -1;

    /**
     * Appends one entry, stamped with the leader's wall clock, which never decreases along the log. Returns false if
     * this replica is not the leader, is handing over, or has too many uncommitted bytes.
     */
    boolean propose(DirectBuffer buffer, int offset, int length);

    Role getRole();

    long getTerm();

    /** Returns the leader's matcher index, or {@link #NO_NODE}. */
    int getLeaderIndex();

    long getCommitIndex();

    long getAppliedIndex();

    /** Hands leadership to {@code targetIndex}, or for {@link #NO_NODE} to the most current follower. */
    boolean transferLeadership(int targetIndex);

    /** Reports how many gateways this replica reaches both ways. A leader yields to a follower that reaches more. */
    void setReachableClientCount(int clientCount);

    /** Reports the highest committed entry that a running gateway has seen, for the recovery gate. */
    void onClientWitness(int clientIndex, long term, long index);

    /** Opens the recovery gate on an operator's command, which accepts the loss of entries that only absent disks hold. */
    void forceRecovery();

    /** Makes a snapshot due now instead of at the next size threshold. */
    void requestSnapshot();

    /** Starts to report durations, if this implementation measures them. */
    default void setTimers(LogTimers timers) {}
}
