package io.holdfast.engine;

/** What the current operator command has changed, for its reply and the history. It is not replicated. */
final class CommandEffect {
    private long affectedCount;
    private String change = "";

    /** {@code newChange} names the old and the new values. Every replica must give the same text. */
    void setResult(long newAffectedCount, String newChange) {
        affectedCount = newAffectedCount;
        change = newChange;
    }

    long getAffectedCount() {
        return affectedCount;
    }

    String getChange() {
        return change;
    }
}
