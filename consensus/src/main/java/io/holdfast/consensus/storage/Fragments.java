package io.holdfast.consensus.storage;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The runs of consecutive entries that start-up found on disk. The log is assembled from them, from its end backwards. */
final class Fragments {
    private final List<LogIndex> fragments;

    Fragments(List<LogIndex> fragments) {
        this.fragments = new ArrayList<>(fragments);
    }

    void addFragment(LogIndex fragment) {
        fragments.add(fragment);
    }

    /** Forgets the fragments, because their segments may be reused from now on. */
    void clear() {
        fragments.clear();
    }

    /** Returns the latest fragment that holds the given entry. */
    @Nullable
    LogIndex findFragment(long index, long term) {
        for (LogIndex fragment : fragments.reversed()) {
            if (fragment.hasContent(index, term)) {
                return fragment;
            }
        }
        return null;
    }

    /** Moves the base of {@code log} back as far as the fragments reach, but not before {@code minBaseIndex}. */
    void extendLog(LogIndex log, long minBaseIndex) {
        while (log.getBaseIndex() > minBaseIndex) {
            LogIndex fragment = findFragment(log.getBaseIndex(), log.getTerm(log.getBaseIndex()));
            if (fragment == null) {
                return;
            }
            log.prepend(fragment, minBaseIndex);
        }
    }

    /** Returns the highest end of a fragment before {@code index}, or 0. */
    long findEndBefore(long index) {
        return fragments.stream()
                .mapToLong(LogIndex::getLastIndex)
                .filter(end -> end < index)
                .max()
                .orElse(0);
    }

    /** Makes {@code log} the most current one that continues the snapshot without a gap. */
    void assemblePrefix(LogIndex log, Checkpoint checkpoint, long writePosition) {
        Snapshot snapshot = checkpoint.snapshot();
        log.reset(snapshot.index(), snapshot.term(), snapshot.timestampNs(), writePosition);
        List<LogIndex> connected = new ArrayList<>(List.of(log));
        List<LogIndex> remaining = new ArrayList<>(fragments);
        for (int i = 0; i < connected.size(); i++) {
            LogIndex earlier = connected.get(i);
            List<LogIndex> successors = remaining.stream()
                    .filter(later -> isContinuation(earlier, later, snapshot.index()))
                    .toList();
            remaining.removeAll(successors);
            connected.addAll(successors);
        }
        connected.sort(Comparator.comparingLong(LogIndex::getLastTerm).thenComparingLong(LogIndex::getLastIndex));
        LogIndex last = connected.getLast();
        log.reset(last.getLastIndex(), last.getLastTerm(), snapshot.timestampNs(), writePosition);
        extendLog(log, checkpoint.baseIndex());
    }

    private static boolean isContinuation(LogIndex earlier, LogIndex later, long snapshotIndex) {
        long commonIndex = Math.max(later.getBaseIndex(), snapshotIndex);
        return commonIndex < later.getLastIndex() && earlier.hasEntry(commonIndex, later.getTerm(commonIndex));
    }
}
