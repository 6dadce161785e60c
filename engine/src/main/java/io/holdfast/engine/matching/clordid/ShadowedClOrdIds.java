package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.matching.table.HashIndex;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import java.util.function.LongConsumer;
import org.agrona.collections.LongHashSet;

/**
 * The index entries of the reusable ClOrdIDs whose text an evicted order uses. The close releases that use without seeing it,
 * and they must not lead to their own orders again afterwards. An entry is a {@link HashIndex#toEntry} value, and may be stale.
 */
final class ShadowedClOrdIds {
    private static final int COUNT_ROW = 0;

    private final LongTable rows;
    private final LongHashSet entries = new LongHashSet();

    ShadowedClOrdIds(StateMemory memory) {
        rows = new LongTable(memory, "history.shadowed-clordids", 1);
        forEachEntry(entries::add);
    }

    void addEntry(long entry) {
        if (entries.add(entry)) {
            rows.setValue(rows.addValue(COUNT_ROW, 0, 1), 0, entry);
        }
    }

    boolean containsEntry(long entry) {
        return entries.contains(entry);
    }

    /** Removes each entry, and passes it to {@code consumer}. */
    void drainEntries(LongConsumer consumer) {
        if (!entries.isEmpty()) {
            forEachEntry(consumer);
            entries.clear();
            rows.setValue(COUNT_ROW, 0, 0);
        }
    }

    private void forEachEntry(LongConsumer consumer) {
        for (long row = 1; row <= rows.getValue(COUNT_ROW, 0); row++) {
            consumer.accept(rows.getValue(row, 0));
        }
    }
}
