package io.holdfast.engine.matching.history;

import io.holdfast.protocol.Messages;
import org.agrona.concurrent.UnsafeBuffer;

/** Packs the records of one session into blocks, stores those, and indexes them. */
final class BlockWriter {
    private final HistoryTables tables;
    private final IndexLog log;
    private final HistoryIndex index;
    private final HistoryStore store;
    private final IndexEntry entry = new IndexEntry();
    private final ByteCursor entryReader = new ByteCursor(entry.bytes.bytes, 0);
    private final ByteCursor recordBytes = new ByteCursor();
    private final ByteCursor block = new ByteCursor();
    private final UnsafeBuffer blockBuffer = new UnsafeBuffer(block.bytes);
    private int sessionId;
    private long baseOrderId;

    BlockWriter(HistoryTables tables, IndexLog log, HistoryIndex index, HistoryStore store) {
        this.tables = tables;
        this.log = log;
        this.index = index;
        this.store = store;
    }

    /** {@code newBaseOrderId} should be near the records' OrderIDs. */
    void startBlock(int newSessionId, long newBaseOrderId) {
        sessionId = newSessionId;
        baseOrderId = newBaseOrderId;
        HistoryBlock.encodeHeader(block, sessionId, baseOrderId);
        entry.startEntry();
    }

    void addRecord(HistoryRecord record) {
        recordBytes.offset = 0;
        record.encodeRecord(recordBytes, baseOrderId);
        if (block.offset + HistoryBlock.MAX_LENGTH_SIZE + recordBytes.offset > Messages.MAX_REQUEST_LENGTH
                || !entry.hasRoom(record)) {
            finishBlock();
            startBlock(sessionId, baseOrderId);
        }
        block.writeUnsigned(recordBytes.offset);
        block.writeBytes(recordBytes);
        entry.addRecord(record);
    }

    /** Requires at least one record. */
    void finishBlock() {
        entry.finishEntry(
                store.appendRecord(blockBuffer, 0, block.offset),
                tables.getBlockCount(),
                tables.getLastBlock(sessionId),
                tables.getRecordCount());
        tables.addBlock(sessionId, entry.getRecordCount());
        log.appendEntry(entry.bytes);
        entryReader.offset = 0;
        index.addEntry(entryReader);
    }
}
