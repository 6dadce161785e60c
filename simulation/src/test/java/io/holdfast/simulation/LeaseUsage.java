package io.holdfast.simulation;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;

/**
 * Estimates from a broker's history when its gateway may have used up the session's lease. The gateway then stops reading
 * from the session, and in the end disconnects it.
 */
final class LeaseUsage {
    private final List<Interval> exhaustedIntervals = new ArrayList<>();
    private final BitSet oversubscribedIndexes = new BitSet();

    LeaseUsage(SessionHistory history, long sequenceLease) {
        // The gateway's limit is 15/16, but the broker may have missed messages at a disconnect.
        long threshold = sequenceLease * 3 / 4;
        Queue<Integer> uncommittedIndexes = new ArrayDeque<>();
        NavigableSet<Integer> unansweredIndexes = new TreeSet<>();
        BitSet heldIndexes = new BitSet();
        Event event = new Event();
        long previousNs = Long.MIN_VALUE;
        for (int index = 1; index < history.getEventCount(); index++) {
            EventType type = history.getEvent(index, event).getType();
            if (uncommittedIndexes.size() >= threshold) {
                exhaustedIntervals.add(new Interval(previousNs, event.getTimeNs()));
            }
            previousNs = event.getTimeNs();
            oversubscribedIndexes.set(index, uncommittedIndexes.size() + unansweredIndexes.size() >= threshold);
            if (type.isRequest()) {
                unansweredIndexes.add(index);
            } else if (type.isReceivedApplicationMessage()) {
                unansweredIndexes.remove(event.getLink());
            }
            if (event.isPendingNotice()) {
                heldIndexes.set(event.getLink());
            }
            if (isMatcherReport(event)) {
                unansweredIndexes.headSet(event.getLink()).clear();
                // A gateway's records are committed in order, so those ahead of the answered request are.
                // A held request may have been applied from a copy, ahead of them all.
                while (!heldIndexes.get(event.getLink())
                        && !uncommittedIndexes.isEmpty()
                        && uncommittedIndexes.peek() < event.getLink()) {
                    uncommittedIndexes.remove();
                }
            } else if (type.isReceived() && !event.hasFlag(Event.POSS_DUP)) {
                uncommittedIndexes.add(index);
            }
        }
    }

    boolean mayBeExhausted(Interval interval) {
        return exhaustedIntervals.stream().anyMatch(interval::overlaps);
    }

    /** Returns whether the responses that were still due at the event with {@code index} may have exceeded the lease. */
    boolean mayBeOversubscribed(int index) {
        return oversubscribedIndexes.get(index);
    }

    private static boolean isMatcherReport(Event event) {
        return event.getType().isReceivedApplicationMessage()
                && event.getType() != EventType.BUSINESS_REJECT
                && !event.isPendingNotice();
    }
}
