package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.clordid.EvictedClOrdId;
import io.holdfast.engine.matching.clordid.EvictedClOrdId.Use;
import io.holdfast.engine.matching.stage.EvictedKeys;

/**
 * Encodes what the {@link HistoryIndex} needs to know about one block: its position, and the OrderID and the key hashes of each
 * record. An entry depends on no other, so a restart may load them in any order.
 */
final class IndexEntry {
    static final int HASH_SIZE = EvictedKeys.HASH_BITS / Byte.SIZE;

    /** The block's locator and number, its session's previous block, its first record and its record count. */
    static final int HEADER_SIZE = Long.BYTES + 3 * Integer.BYTES + Short.BYTES;

    /** In the byte that counts a record's keys. Continuations and rejected orders lack it. */
    static final int ORDER_ID_FLAG = 0x80;

    private static final int MAX_ORDER_ID_SIZE = 10;

    final ByteCursor bytes = new ByteCursor();
    private long lastOrderId;
    private int recordCount;

    int getRecordCount() {
        return recordCount;
    }

    void startEntry() {
        bytes.offset = HEADER_SIZE;
        lastOrderId = 0;
        recordCount = 0;
    }

    boolean hasRoom(HistoryRecord record) {
        return bytes.offset + 1 + MAX_ORDER_ID_SIZE + (1 + record.aliasCount) * HASH_SIZE <= IndexLog.MAX_ENTRY_SIZE;
    }

    void addRecord(HistoryRecord record) {
        int countOffset = bytes.offset++;
        boolean hasOrderId = !record.isContinuation && record.order.orderId != 0;
        if (hasOrderId) {
            bytes.writeSigned(record.order.orderId - lastOrderId);
            lastOrderId = record.order.orderId;
        }
        int keyCount = addKey(record.accepted);
        for (int index = 0; index < record.aliasCount; index++) {
            keyCount += addKey(record.aliases[index]);
        }
        bytes.bytes[countOffset] = (byte) (keyCount | (hasOrderId ? ORDER_ID_FLAG : 0));
        recordCount++;
    }

    void finishEntry(long locator, int block, int previousBlock, int firstRecord) {
        int length = bytes.offset;
        // Each write covers a whole word, so the last one would overwrite the first record.
        bytes.offset = HEADER_SIZE;
        long firstWord = bytes.readFixed(Long.BYTES);
        bytes.offset = 0;
        bytes.writeFixed(locator, Long.BYTES);
        bytes.writeFixed(block, Integer.BYTES);
        bytes.writeFixed(previousBlock, Integer.BYTES);
        bytes.writeFixed(firstRecord, Integer.BYTES);
        bytes.writeFixed(recordCount, Short.BYTES);
        bytes.writeFixed(firstWord, Long.BYTES);
        bytes.offset = length;
    }

    private int addKey(EvictedClOrdId clOrdId) {
        if (clOrdId.use == Use.HIDDEN) {
            return 0;
        }
        bytes.writeFixed(clOrdId.hash, HASH_SIZE);
        return 1;
    }
}
