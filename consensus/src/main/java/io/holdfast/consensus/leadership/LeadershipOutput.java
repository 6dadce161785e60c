package io.holdfast.consensus.leadership;

import io.holdfast.consensus.TransferReason;

/** The two decisions of a leader's {@link LeadershipPolicy}. */
public interface LeadershipOutput {
    /** Designates the member that gets each entry first and wins a tie in an election, or NO_NODE. */
    void setSuccessor(int member);

    /** Stops accepting entries and transfers the leadership to {@code member}. No transfer may be in progress. */
    void startTransfer(int member, TransferReason reason, long nowNs);
}
