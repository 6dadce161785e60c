package io.holdfast.consensus;

/** The term and index of a log's last entry. Mutable, so that comparing logs allocates nothing. */
public final class LogPosition {
    private long term;
    private long index;

    public LogPosition set(long newTerm, long newIndex) {
        term = newTerm;
        index = newIndex;
        return this;
    }

    public void raiseTo(LogPosition other) {
        if (!covers(other)) {
            set(other.term, other.index);
        }
    }

    /** Tells whether this log is at least as up to date as {@code other}. */
    public boolean covers(LogPosition other) {
        return term > other.term || (term == other.term && index >= other.index);
    }

    public long getTerm() {
        return term;
    }

    public long getIndex() {
        return index;
    }
}
