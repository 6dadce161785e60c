package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.order.OrderIdTable;
import io.holdfast.engine.matching.stage.ClOrdIdIndex;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.memory.StateMemory;
import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;

/** Tells which records may hold a ClOrdID or an OrderID, and where they are stored. It is a cache outside the image. */
final class HistoryIndex {
    private static final String BLOCKS_REGION_NAME = "history.blocks";
    private static final int BLOCK_SIZE = 16;
    private static final int LOCATOR = 0;
    private static final int FIRST_RECORD = 8;
    private static final int PREVIOUS_BLOCK = 12;

    private interface KeyConsumer {
        void onKey(long hash, int record);
    }

    private final StateMemory cacheMemory;
    private final HistoryTables tables;
    private final OrderIdTable orderIds;
    private final PartitionedKeyIndex keys;
    private final RecordTable blocks;
    private final ClOrdIdIndex stage;
    private final KeyConsumer queueKey;

    HistoryIndex(
            StateMemory cacheMemory,
            HistoryConfig config,
            HistoryTables tables,
            OrderIdTable orderIds,
            ClOrdIdIndex stage) {
        this.stage = stage;
        queueKey = stage::queueEvictedKey;
        this.cacheMemory = cacheMemory;
        this.tables = tables;
        this.orderIds = orderIds;
        keys = new PartitionedKeyIndex(cacheMemory, config, tables::isRestored);
        blocks = new RecordTable(cacheMemory, BLOCKS_REGION_NAME, BLOCK_SIZE);
    }

    /** The index must not be used afterwards. */
    void freeMemory() {
        stage.setEvictedKeys(null);
        keys.freeMemory();
        cacheMemory.removeRegion(BLOCKS_REGION_NAME);
        orderIds.clearElements();
    }

    /** Only the load may use the result. */
    PartitionedKeyIndex getKeys() {
        return keys;
    }

    /** Ends the load: the index stage owns the keys from now on. */
    void publishKeys() {
        stage.setEvictedKeys(keys);
    }

    /** Adds the {@link IndexEntry} of a new block. */
    void addEntry(ByteCursor entry) {
        readEntry(entry, orderIds.getRange(), queueKey);
    }

    /** Returns a consumer of index pages that several workers may run at once, because no table but the keys' grows in it. */
    Consumer<byte[][]> createPageLoader() {
        blocks.allocatePrefix((long) tables.getBlockCount() * BLOCK_SIZE);
        OrderIdTable.Range range = orderIds.allocateRange();
        return pages -> {
            PartitionedKeyIndex.Appender appender = keys.new Appender();
            KeyConsumer consumer = appender::appendKey;
            for (byte[] page : pages) {
                IndexLog.forEachEntry(page, entry -> readEntry(entry, range, consumer));
            }
            appender.flushKeys();
        };
    }

    /** Replaces {@code target} by the records that may hold the key, in the same order on every replica. */
    void findRecords(long hash, IntArrayList target) {
        target.clear();
        if (stage.lookUpEvictedKey(hash)) {
            stage.lockIndex();
            keys.findRecords(hash, target);
            target.removeIfInt(tables::isRestored);
            target.sort(null);
        }
    }

    void findRecordsByOrderId(long orderId, IntArrayList target) {
        if (orderIds.coversOrderId(orderId)) {
            target.clear();
            int record = orderIds.findRecord(orderId);
            if (record != OrderIdTable.NO_RECORD) {
                // The stage reads the bit that a restore sets.
                stage.lockIndex();
                target.addInt(record);
            }
        } else {
            findRecords(hashOrderId(orderId), target);
        }
    }

    int findBlock(int record) {
        int low = 0;
        for (int high = tables.getBlockCount() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (getFirstRecord(middle) <= record) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    long getLocator(int block) {
        return blocks.getLong(block, LOCATOR);
    }

    int getFirstRecord(int block) {
        return blocks.getInt(block, FIRST_RECORD);
    }

    int getLastRecord(int block) {
        return (block + 1 == tables.getBlockCount() ? tables.getRecordCount() : getFirstRecord(block + 1)) - 1;
    }

    /** Returns the block before {@code block} of the same session, or {@link HistoryTables#NO_BLOCK}. */
    int getPreviousBlock(int block) {
        return blocks.getInt(block, PREVIOUS_BLOCK);
    }

    /** Adds the block and the OrderIDs that {@code range} covers, and passes the other keys on. */
    private void readEntry(ByteCursor entry, OrderIdTable.Range range, KeyConsumer consumer) {
        long locator = entry.readFixed(Long.BYTES);
        int block = (int) entry.readFixed(Integer.BYTES);
        blocks.putLong(block, LOCATOR, locator);
        blocks.putInt(block, PREVIOUS_BLOCK, (int) entry.readFixed(Integer.BYTES));
        int firstRecord = (int) entry.readFixed(Integer.BYTES);
        blocks.putInt(block, FIRST_RECORD, firstRecord);
        int endRecord = firstRecord + (int) entry.readFixed(Short.BYTES);
        long orderId = 0;
        for (int record = firstRecord; record < endRecord; record++) {
            boolean isCurrent = !tables.isRestored(record);
            int flags = entry.readByte();
            if ((flags & IndexEntry.ORDER_ID_FLAG) != 0) {
                orderId += entry.readSigned();
                if (isCurrent && !range.trySetRecord(orderId, record)) {
                    consumer.onKey(hashOrderId(orderId), record);
                }
            }
            for (int count = flags & ~IndexEntry.ORDER_ID_FLAG; count > 0; count--) {
                long hash = entry.readFixed(IndexEntry.HASH_SIZE);
                if (isCurrent) {
                    consumer.onKey(hash, record);
                }
            }
        }
    }

    private static long hashOrderId(long orderId) {
        return Text.mixWords(Text.mixWords(orderId, 0x9E3779B97F4A7C15L), 0xD6E8FEB86659FD93L);
    }
}
