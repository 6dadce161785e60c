package io.holdfast.engine.matching.history;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The day's {@link IndexEntry}s, from which a restart rebuilds the {@link HistoryIndex}. They collect in the state, and then go
 * to the store together, in <em>pages</em> of one store record each. The state keeps the pages' locators.
 */
final class IndexLog {
    static final int TEMPLATE_ID = 501;

    /** In the state, each entry follows its length. A page has the count of its entries instead. */
    private static final int PREFIX_SIZE = Short.BYTES;

    static final int MAX_ENTRY_SIZE = Messages.MAX_REQUEST_LENGTH - Messages.HEADER_LENGTH - PREFIX_SIZE;

    private static final int PAGE_COUNT = 0;
    private static final int PENDING_ENTRY_COUNT = 1;
    private static final int PENDING_SIZE = 2;
    private static final int COLUMN_COUNT = 3;

    private final LongTable header;
    private final LongTable pageLocators;
    private final PagedRegion pendingEntries;
    private final HistoryStore store;
    private final int blocksPerFlush;
    private final ByteCursor page = new ByteCursor();
    private final UnsafeBuffer pageBuffer = new UnsafeBuffer(page.bytes);
    private final UnsafeBuffer entryBuffer = new UnsafeBuffer(0, 0);
    private final UnsafeBuffer prefix = new UnsafeBuffer(new byte[PREFIX_SIZE]);

    IndexLog(StateMemory memory, HistoryStore store, int blocksPerFlush) {
        this.header = new LongTable(memory, "history.index", COLUMN_COUNT);
        this.pageLocators = new LongTable(memory, "history.index.pages", 1);
        this.pendingEntries = memory.getRegion("history.index.pending");
        this.store = store;
        this.blocksPerFlush = blocksPerFlush;
    }

    int getPageCount() {
        return (int) header.getValue(0, PAGE_COUNT);
    }

    long getPageLocator(int pageIndex) {
        return pageLocators.getValue(pageIndex, 0);
    }

    void appendEntry(ByteCursor entry) {
        long address = header.getValue(0, PENDING_SIZE);
        prefix.putShort(0, (short) entry.offset);
        entryBuffer.wrap(entry.bytes);
        pendingEntries.putBytes(address, prefix, 0, PREFIX_SIZE);
        pendingEntries.putBytes(address + PREFIX_SIZE, entryBuffer, 0, entry.offset);
        header.addValue(0, PENDING_SIZE, PREFIX_SIZE + entry.offset);
        if (header.addValue(0, PENDING_ENTRY_COUNT, 1) == blocksPerFlush) {
            forEachPendingPage(_ -> storePage());
            clearPendingEntries();
        }
    }

    /** Passes the entries that are not stored yet as pages, each in the same array. */
    void forEachPendingPage(Consumer<byte[]> consumer) {
        long size = header.getValue(0, PENDING_SIZE);
        for (long address = 0; address < size; ) {
            page.startRecord(TEMPLATE_ID);
            page.offset += PREFIX_SIZE;
            short entryCount = 0;
            for (int length;
                    address < size && page.offset + (length = readLength(address)) <= Messages.MAX_REQUEST_LENGTH;
                    address += PREFIX_SIZE + length) {
                pendingEntries.getBytes(address + PREFIX_SIZE, pageBuffer, page.offset, length);
                page.offset += length;
                entryCount++;
            }
            pageBuffer.putShort(Messages.HEADER_LENGTH, entryCount);
            consumer.accept(page.bytes);
        }
    }

    /** Passes a cursor to {@code entryReader} once for each entry of {@code paddedPage}, which it must read whole. */
    static void forEachEntry(byte[] paddedPage, Consumer<ByteCursor> entryReader) {
        ByteCursor cursor = ByteCursor.openRecord(paddedPage, TEMPLATE_ID);
        for (long remainingCount = cursor.readFixed(PREFIX_SIZE); remainingCount > 0; remainingCount--) {
            entryReader.accept(cursor);
        }
    }

    void clearEntries() {
        clearPendingEntries();
        header.setValue(0, PAGE_COUNT, 0);
    }

    private int readLength(long address) {
        pendingEntries.getBytes(address, prefix, 0, PREFIX_SIZE);
        return prefix.getShort(0);
    }

    private void storePage() {
        pageLocators.setValue(header.addValue(0, PAGE_COUNT, 1) - 1, 0, store.appendRecord(pageBuffer, 0, page.offset));
    }

    private void clearPendingEntries() {
        header.setValue(0, PENDING_ENTRY_COUNT, 0);
        header.setValue(0, PENDING_SIZE, 0);
    }
}
