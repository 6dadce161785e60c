package io.holdfast.consensus.recovery;

import io.holdfast.consensus.LogPosition;

/** What another member has last said about its log and its disk. */
public interface PeerStatus {
    /** Tells whether its Status is recent. Its other values mean nothing otherwise. */
    boolean isReachable(long nowNs);

    int getIndex();

    long getTerm();

    int getLeaderIndex();

    int getReachableSet();

    LogPosition getLastPosition();

    LogPosition getDurablePosition();

    long getAppliedIndex();

    boolean isRecovering();

    boolean isReplacement();

    boolean isDiskConfirmed();

    boolean isDiskStalled();

    boolean hasUnrecordedLoss();

    long getForceCommandId();
}
