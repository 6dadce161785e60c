package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/** The messages that a FIX engine holds above a gap. It drops those that a gap fill skips, and its application never gets them. */
final class EngineQueue {
    private record Entry(int seqNum, int nextSeqNum, int eventIndex) {}

    private final Queue<Entry> entries =
            new PriorityQueue<>(Comparator.comparingInt(Entry::seqNum).thenComparingInt(Entry::eventIndex));
    private final BitSet droppedIndexes = new BitSet();
    private int expectedSeqNum = 1;

    /** Takes the received messages in the order of their arrival. */
    void addMessage(Event message) {
        int seqNum = message.getSeqNum();
        int nextSeqNum = message.getType() == EventType.GAP_FILL ? message.getRangeEnd() : seqNum + 1;
        entries.add(new Entry(seqNum, nextSeqNum, message.getIndex()));
        while (!entries.isEmpty() && entries.element().seqNum <= expectedSeqNum) {
            Entry entry = entries.remove();
            droppedIndexes.set(entry.eventIndex, entry.seqNum < expectedSeqNum);
            expectedSeqNum = Math.max(expectedSeqNum, entry.nextSeqNum);
        }
    }

    /** Notes that the engine has counted the Logout of a refused Logon as {@code seqNum}. */
    void skipNumber(int seqNum) {
        entries.add(new Entry(seqNum, seqNum + 1, 0));
    }

    void resetNumbers() {
        entries.clear();
        expectedSeqNum = 1;
    }

    boolean isDropped(int eventIndex) {
        return droppedIndexes.get(eventIndex);
    }
}
