package io.holdfast.gateway.cluster;

/**
 * The highest commit that this gateway has accepted. Restarted matchers rely on it instead of an absent matcher's log,
 * so it is also a promise: below the fence term, the gateway accepts nothing later. See journal/decisions/recovery-gate.md.
 */
final class CommitWitness {
    private long term;
    private long index;
    private long fenceTerm;
    private boolean isComplete;

    long getTerm() {
        return term;
    }

    long getIndex() {
        return index;
    }

    long getFenceTerm() {
        return fenceTerm;
    }

    /** Tells whether the commit also covers all that earlier processes of this gateway have accepted. */
    boolean isComplete() {
        return isComplete;
    }

    void markComplete() {
        isComplete = true;
    }

    void raiseFenceTerm(long newFenceTerm) {
        fenceTerm = Math.max(fenceTerm, newFenceTerm);
    }

    /** Returns false if the cluster may go on without this entry, so that no broker may see its effect. */
    boolean acceptCommit(long commitTerm, long commitIndex) {
        if (isAdvancedBy(commitTerm, commitIndex)) {
            term = commitTerm;
            index = commitIndex;
        }
        // Only within one term does a lower index prove that the entry precedes the accepted one.
        return commitTerm >= fenceTerm || (commitTerm == term && commitIndex <= index);
    }

    boolean isAdvancedBy(long commitTerm, long commitIndex) {
        return commitTerm >= fenceTerm && (commitTerm > term || (commitTerm == term && commitIndex > index));
    }
}
