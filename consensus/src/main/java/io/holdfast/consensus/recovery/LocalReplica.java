package io.holdfast.consensus.recovery;

import io.holdfast.consensus.LogPosition;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.platform.Membership;

/** The state of this replica that the gate reads, and the fence that it can raise. */
public interface LocalReplica {
    int getIndex();

    /** Its retired members may differ at the next call. */
    Membership getMembership();

    LogStore getLog();

    /** Returns the other members, as an array so that a loop allocates nothing. */
    PeerStatus[] getPeers();

    /** Returns this replica and the members whose Status is recent. */
    int getReachableSet(long nowNs);

    long getTerm();

    int getLeaderIndex();

    LogPosition getLastPosition();

    /** Returns how many gateways this replica reaches both ways. */
    int getClientCount();

    /** Returns how long restarted members wait for the absent ones before they proceed without them. */
    long getAbsenceTimeoutNs();

    /** Adopts a term that no election began. */
    void observeFence(long term);
}
