package io.holdfast.gateway.cluster;

/**
 * The highest commit that this gateway has accepted. Restarted matchers rely on it instead of an absent matcher's log,
 * so it is also a promise: below the fence term, the gateway accepts nothing later. See journal/recovery-gate.md.
 */
final class CommitWitness {
    private long term;
    private long index;
    private long fenceTerm;

    long getTerm() {
        return term;
    }

    long getIndex() {
        return index;
    }

    long getFenceTerm() {
        return fenceTerm;
    }

    void raiseFenceTerm(long newFenceTerm) {
        fenceTerm = Math.max(fenceTerm, newFenceTerm);
    }

    /** Returns false if the cluster may go on without this entry, so that no broker may see its effect. */
    boolean acceptCommit(long commitTerm, long commitIndex) {
        // Only within one term does a lower index prove that the entry precedes the accepted one.
        if (commitTerm < fenceTerm && (commitTerm != term || commitIndex > index)) {
            return false;
        }
        if (commitTerm > term || (commitTerm == term && commitIndex > index)) {
            term = commitTerm;
            index = commitIndex;
        }
        return true;
    }
}
