package io.holdfast.consensus.storage;

import io.holdfast.platform.ScrubCounters;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the entries that the disk has lost. Damage found at start-up leaves a gap before the log's base, because the
 * terms of the lost entries are unknown. Damage found later leaves a gap inside the log.
 */
final class LogGaps {
    private static final Logger LOG = LoggerFactory.getLogger(LogGaps.class);

    private final LogIndex log;
    private final Fragments fragments;
    private final NavigableSet<Long> damagePositions;
    private final LongFunction<String> positionDescriber;
    private final ScrubCounters counters;
    private final List<LogGap> innerGaps = new ArrayList<>();
    private @Nullable LogGap baseGap;

    LogGaps(
            LogIndex log,
            Fragments fragments,
            NavigableSet<Long> damagePositions,
            LongFunction<String> positionDescriber,
            ScrubCounters counters) {
        this.log = log;
        this.fragments = fragments;
        this.damagePositions = damagePositions;
        this.positionDescriber = positionDescriber;
        this.counters = counters;
    }

    /** Returns the gap to repair next. */
    @Nullable
    LogGap getGap() {
        return baseGap != null || innerGaps.isEmpty() ? baseGap : innerGaps.getFirst();
    }

    void onEntriesMissing(LogIndex source, long firstIndex, long lastIndex, long position) {
        if (source.equals(log)
                && innerGaps.stream()
                        .noneMatch(gap -> gap.firstIndex() <= lastIndex && firstIndex <= gap.lastIndex())) {
            LogGap gap = new LogGap(firstIndex, lastIndex, log.getTerm(lastIndex), positionDescriber.apply(position));
            innerGaps.add(gap);
            onGapOpened(gap);
        }
    }

    /** A read error may be temporary. If the rest of a gap is still missing, a later read reports it again. */
    void onEntriesRead(LogIndex source, long firstIndex, long lastIndex) {
        for (int i = innerGaps.size() - 1; i >= 0 && source.equals(log); i--) {
            if (innerGaps.get(i).firstIndex() >= firstIndex && innerGaps.get(i).firstIndex() <= lastIndex) {
                onGapClosed(innerGaps.remove(i));
            }
        }
    }

    /** Takes the durable copy of entries that a peer has supplied. */
    void onFragmentStored(LogIndex fragment, long minBaseIndex) {
        if (log.hasContent(fragment.getLastIndex(), fragment.getLastTerm())) {
            log.relocate(fragment);
            shortenInnerGaps(fragment.getBaseIndex(), fragment.getLastIndex());
        } else {
            fragments.addFragment(fragment);
            fragments.extendLog(log, minBaseIndex);
            updateBaseGap(minBaseIndex);
        }
    }

    /** Forgets the gaps in entries that a truncation or a compaction has removed. */
    void onEntriesRemoved() {
        shortenInnerGaps(0, log.getBaseIndex());
        shortenInnerGaps(log.getLastIndex(), Long.MAX_VALUE);
    }

    /** Returns the end of the last inner gap at or before {@code index}, or 0. */
    long findGapEnd(long index) {
        return innerGaps.stream()
                .mapToLong(LogGap::lastIndex)
                .filter(end -> end <= index)
                .max()
                .orElse(0);
    }

    /** Notes a change of the log's base, or of {@code minBaseIndex}, to which the log should reach back. */
    void updateBaseGap(long minBaseIndex) {
        LogGap previous = baseGap;
        long baseIndex = log.getBaseIndex();
        baseGap = null;
        if (baseIndex > minBaseIndex) {
            long startPosition = log.getStartPosition(baseIndex);
            long position = Objects.requireNonNullElse(damagePositions.floor(startPosition), startPosition);
            long firstIndex = Math.max(minBaseIndex, fragments.findEndBefore(baseIndex)) + 1;
            boolean isSameDamage = previous != null && previous.firstIndex() == firstIndex;
            String location =
                    previous != null && isSameDamage ? previous.location() : positionDescriber.apply(position);
            baseGap = new LogGap(firstIndex, baseIndex, log.getTerm(baseIndex), location);
            if (isSameDamage) {
                return;
            }
        }
        if (previous != null) {
            onGapClosed(previous);
        }
        if (baseGap != null) {
            onGapOpened(baseGap);
        }
    }

    /** Makes each gap that ends after {@code newLastIndex}, and at or before {@code maxLastIndex}, end there. */
    private void shortenInnerGaps(long newLastIndex, long maxLastIndex) {
        for (int i = innerGaps.size() - 1; i >= 0; i--) {
            LogGap gap = innerGaps.get(i);
            if (gap.lastIndex() <= newLastIndex || gap.lastIndex() > maxLastIndex) {
                continue;
            }
            if (newLastIndex < gap.firstIndex() || newLastIndex <= log.getBaseIndex()) {
                onGapClosed(innerGaps.remove(i));
            } else {
                innerGaps.set(i, new LogGap(gap.firstIndex(), newLastIndex, log.getTerm(newLastIndex), gap.location()));
            }
        }
    }

    private void onGapOpened(LogGap gap) {
        LOG.warn("{}", gap.describeDamage());
        counters.onDamaged();
    }

    private void onGapClosed(LogGap gap) {
        LOG.info("The damage of {} is repaired", gap.location());
        counters.onRepaired();
    }
}
