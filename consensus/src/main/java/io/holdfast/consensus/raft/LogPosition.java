package io.holdfast.consensus.raft;

/** The term and index of a log's last entry. Mutable, so that comparing logs allocates nothing. */
final class LogPosition {
    private long term;
    private long index;

    LogPosition set(long newTerm, long newIndex) {
        term = newTerm;
        index = newIndex;
        return this;
    }

    void raiseTo(LogPosition other) {
        if (!covers(other)) {
            set(other.term, other.index);
        }
    }

    /** Tells whether this log is at least as up to date as {@code other}. */
    boolean covers(LogPosition other) {
        return term > other.term || (term == other.term && index >= other.index);
    }

    long getTerm() {
        return term;
    }

    long getIndex() {
        return index;
    }
}
