package io.holdfast.gateway.order;

import org.agrona.collections.LongHashSet;

/**
 * The keys that lead to another live order if the gateway has missed a close of the day, because that close has turned a
 * duplicate into a reuse. They stay ambiguous until a reload and the reports have shown how the matchers decided.
 */
public final class AmbiguousKeys {
    /** From this count on, every key is ambiguous. */
    private static final int MAX_KEY_COUNT = 1024;

    private static final long UNDECIDED = Long.MAX_VALUE;

    private final LongHashSet keys = new LongHashSet();
    private long decisiveReportIndex = UNDECIDED;

    void addKey(long key) {
        decisiveReportIndex = UNDECIDED;
        if (keys.size() < MAX_KEY_COUNT) {
            keys.add(key);
        }
    }

    public boolean containsKey(long key) {
        return keys.size() == MAX_KEY_COUNT || keys.contains(key);
    }

    /** The reload came from replicas that had every request with an ambiguous key, and the reports through {@code reportIndex}. */
    public void onReloadCompleted(long reportIndex) {
        decisiveReportIndex = reportIndex;
    }

    public void onReportsSent(long lastReportIndex) {
        if (lastReportIndex >= decisiveReportIndex) {
            decisiveReportIndex = UNDECIDED;
            keys.clear();
        }
    }
}
