package io.holdfast.engine.store;

import io.holdfast.platform.ScrubCounters;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Stream;

/** The queue of the slices of one replica's store that wait for a repair, each known by its first position. */
final class DamagedSlices {
    private final SequencedSet<Long> queue = new LinkedHashSet<>();
    /** Repaired slices that lack only records that nothing refers to. A scrub would report them in every pass. */
    private final Set<Long> sparseSlices = new HashSet<>();

    /** The slices whose last repair lacked a record that no peer has supplied. */
    private final Set<Long> slicesWaitingForPeers = new HashSet<>();

    private final Map<Long, List<PositionRange>> lostRangesBySlice = new HashMap<>();

    /** For each slice whose requested repair has not ended, whether it has started. */
    private final Map<Long, Boolean> requestedRepairs = new HashMap<>();

    private ScrubCounters counters = new ScrubCounters();

    /** A store is restored on a worker, so it reports to the event loop's counters only from this call on. */
    void setCounters(ScrubCounters newCounters) {
        counters = newCounters;
        queue.forEach(_ -> counters.onDamaged());
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    /** Returns the first slice and moves it to the end, so that one that cannot be repaired yet blocks no other. */
    long rotateQueue() {
        long slice = queue.getFirst();
        queue.addLast(slice);
        requestedRepairs.replace(slice, true);
        return slice;
    }

    /** Returns whether the damage is new. */
    boolean addSlice(long slice, boolean isReadWaiting) {
        boolean isNew = (isReadWaiting || !sparseSlices.contains(slice)) && queue.add(slice);
        if (isNew) {
            counters.onDamaged();
        }
        if (isNew && isReadWaiting) {
            queue.addFirst(slice);
        }
        return isNew;
    }

    boolean isWaitingForPeers(long slice) {
        return slicesWaitingForPeers.contains(slice);
    }

    void setWaitingForPeers(long slice, boolean isWaiting) {
        if (isWaiting) {
            slicesWaitingForPeers.add(slice);
        } else {
            slicesWaitingForPeers.remove(slice);
        }
    }

    /** Gives a queued slice the next turn. A known loss says nothing about its other records until that has ended. */
    void requestRepair(long slice) {
        queue.addFirst(slice);
        requestedRepairs.put(slice, false);
    }

    void onRepairEnded(long slice) {
        requestedRepairs.remove(slice, true);
    }

    SliceState getState(long slice) {
        if (queue.contains(slice)) {
            boolean isFinal = hasLostRecord(slice) && !requestedRepairs.containsKey(slice);
            return isFinal ? SliceState.IRREPARABLE : SliceState.UNDER_REPAIR;
        }
        return sparseSlices.contains(slice) ? SliceState.IRREPARABLE : SliceState.NO_KNOWN_DAMAGE;
    }

    boolean hasLostRecord(long slice) {
        return lostRangesBySlice.containsKey(slice);
    }

    /** Tells whether the last repair of {@code slice} has given up a range that the record at {@code position} can overlap. */
    boolean isInLostRange(long slice, long position) {
        return lostRangesBySlice.getOrDefault(slice, List.of()).stream()
                .anyMatch(range -> position >= range.getFirstRecordPosition() && position < range.end());
    }

    boolean hasSliceIn(PositionRange range) {
        return Stream.concat(queue.stream(), sparseSlices.stream())
                .anyMatch(slice -> slice >= range.start() && slice < range.end());
    }

    /** Returns whether the loss is new. */
    boolean markLostRecord(long slice, List<PositionRange> lostRanges) {
        return lostRangesBySlice.put(slice, List.copyOf(lostRanges)) == null;
    }

    void removeSlice(long slice, boolean isSparse) {
        slicesWaitingForPeers.remove(slice);
        lostRangesBySlice.remove(slice);
        queue.remove(slice);
        counters.onRepaired();
        if (isSparse) {
            sparseSlices.add(slice);
        }
    }

    void clear() {
        while (!queue.isEmpty()) {
            removeSlice(queue.getFirst(), false);
        }
    }
}
