package io.holdfast.matcher.budget;

/** An amount of one matcher's memory and disk space: what it has, or what the replicated state needs. */
record StorageSize(long memoryBytes, long diskBytes) {
    static final StorageSize UNLIMITED = new StorageSize(Long.MAX_VALUE, Long.MAX_VALUE);

    /** Returns the higher of the two fractions that this takes of {@code budget}. */
    double computeFractionOf(StorageSize budget) {
        return Math.max(computeMemoryFractionOf(budget), computeDiskFractionOf(budget));
    }

    double computeMemoryFractionOf(StorageSize budget) {
        return (double) memoryBytes / Math.max(1, budget.memoryBytes);
    }

    double computeDiskFractionOf(StorageSize budget) {
        return (double) diskBytes / Math.max(1, budget.diskBytes);
    }
}
