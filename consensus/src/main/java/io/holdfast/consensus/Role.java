package io.holdfast.consensus;

/** A replica's part in the protocol. */
public enum Role {
    /** Behind the recovery gate: it neither votes freely nor answers clients. */
    RECOVERING,
    FOLLOWER,
    /** Also an elected leader that has not yet applied an entry of its own term. */
    CANDIDATE,
    /** Has applied an entry of its own term, so every earlier entry is settled. */
    LEADER
}
