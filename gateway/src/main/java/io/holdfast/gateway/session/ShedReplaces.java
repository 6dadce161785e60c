package io.holdfast.gateway.session;

import io.holdfast.gateway.cancel.CopySender;
import io.holdfast.gateway.journal.RecordStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The uncommitted records of the replaces that were refused under overload. They have no copies, so the copy of a later held
 * request can be applied before them. One that such a request depends on is therefore copied ahead of it.
 */
final class ShedReplaces {
    /** About 25 MB. */
    private static final int MAX_ENTRY_COUNT = 1 << 16;

    private record Key(int sessionId, long clOrdIdKey) {}

    private record Entry(long origClOrdIdKey, DirectBuffer heldRequest, long endPosition) {}

    private final RecordStream records;
    private final CopySender copySender;

    /** In the order of the record stream. */
    private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>();

    ShedReplaces(RecordStream records, CopySender copySender) {
        this.records = records;
        this.copySender = copySender;
    }

    /** Appends the HeldRequest at the start of {@code buffer} to the record stream. The first use of a ClOrdID keeps it. */
    void appendRecord(int sessionId, long clOrdIdKey, long origClOrdIdKey, DirectBuffer buffer, int length) {
        UnsafeBuffer heldRequest = new UnsafeBuffer(new byte[length]);
        heldRequest.putBytes(0, buffer, 0, length);
        Entry entry = new Entry(origClOrdIdKey, heldRequest, records.append(buffer, 0, length));
        entries.putIfAbsent(new Key(sessionId, clOrdIdKey), entry);
    }

    /** Holds the record of the replace with {@code clOrdIdKey}, if there is one, after those of the replaces that it follows. */
    void copyChain(int sessionId, long clOrdIdKey, long nowNs) {
        removeCommitted();
        Deque<Entry> chain = new ArrayDeque<>();
        for (Entry entry = entries.remove(new Key(sessionId, clOrdIdKey));
                entry != null;
                entry = entries.remove(new Key(sessionId, entry.origClOrdIdKey))) {
            chain.addFirst(entry);
        }
        for (Entry entry : chain) {
            copySender.holdRequest(entry.heldRequest, entry.heldRequest.capacity(), nowNs);
        }
    }

    boolean isFull() {
        removeCommitted();
        return entries.size() >= MAX_ENTRY_COUNT;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    private void removeCommitted() {
        while (!entries.isEmpty() && entries.firstEntry().getValue().endPosition <= records.getCommittedPosition()) {
            entries.pollFirstEntry();
        }
    }
}
