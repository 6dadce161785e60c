package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/** The messages that a FIX engine holds above a gap. It drops them when a gap fill skips them or the connection ends. */
final class EngineQueue {
    private record Entry(int seqNum, int nextSeqNum, int eventIndex, boolean isGapFill) {}

    private final Queue<Entry> entries =
            new PriorityQueue<>(Comparator.comparingInt(Entry::seqNum).thenComparingInt(Entry::eventIndex));
    private final BitSet droppedIndexes = new BitSet();

    /** By MsgSeqNum, the first message that a connection's end has dropped and that no resend has delivered yet. */
    private final Map<Integer, Integer> awaitedIndexes = new HashMap<>();

    private int expectedSeqNum = 1;

    /** Takes the received messages in the order of their arrival. */
    void addMessage(Event message) {
        int seqNum = message.getSeqNum();
        boolean isGapFill = message.getType() == EventType.GAP_FILL;
        entries.add(new Entry(seqNum, isGapFill ? message.getRangeEnd() : seqNum + 1, message.getIndex(), isGapFill));
        while (!entries.isEmpty() && entries.element().seqNum <= expectedSeqNum) {
            Entry entry = entries.remove();
            droppedIndexes.set(entry.eventIndex, entry.seqNum < expectedSeqNum);
            if (entry.seqNum == expectedSeqNum && !entry.isGapFill && awaitedIndexes.containsKey(entry.seqNum)) {
                droppedIndexes.clear(awaitedIndexes.remove(entry.seqNum));
            }
            expectedSeqNum = Math.max(expectedSeqNum, entry.nextSeqNum);
        }
    }

    /** Notes that the engine has counted the Logout of a refused Logon as {@code seqNum}. */
    void skipNumber(int seqNum) {
        entries.add(new Entry(seqNum, seqNum + 1, 0, /* isGapFill= */ true));
    }

    void endConnection() {
        while (!entries.isEmpty()) {
            Entry entry = entries.remove();
            if (!entry.isGapFill) {
                droppedIndexes.set(entry.eventIndex);
                awaitedIndexes.putIfAbsent(entry.seqNum, entry.eventIndex);
            }
        }
    }

    void resetNumbers() {
        entries.clear();
        awaitedIndexes.clear();
        expectedSeqNum = 1;
    }

    boolean isDropped(int eventIndex) {
        return droppedIndexes.get(eventIndex);
    }
}
