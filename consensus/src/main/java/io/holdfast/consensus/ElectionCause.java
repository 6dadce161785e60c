package io.holdfast.consensus;

/** Why a member has asked for an election. */
public enum ElectionCause {
    SILENCE("the leader is silent"),
    CLOSED_LINK("the link to the leader closed"),
    TRANSFER("the leader handed over"),
    SLOW_LEADER("the leader is too costly"),
    STEP_DOWN("the leader stepped down"),
    REFUSED_CANDIDATE("it refused the candidate"),
    ELECTION_TIMEOUT("the election timed out");

    private final String description;

    ElectionCause(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
