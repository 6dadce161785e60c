package io.holdfast.consensus;

import org.jspecify.annotations.Nullable;

/**
 * One replica's part in the change to the leader of {@code term}.
 *
 * @param phases null unless this replica has won the election
 */
public record LeaderChange(
        long term, String cause, @Nullable Phases phases) {
    /** The steps of an election, as docs/replication.md defines them. */
    public record Phases(long detectionNs, long agreementNs, long voteNs, long firstCommitNs) {}
}
