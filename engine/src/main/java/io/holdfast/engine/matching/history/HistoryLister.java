package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.clordid.EvictedClOrdId;
import io.holdfast.engine.matching.clordid.EvictedClOrdId.Use;
import io.holdfast.engine.matching.order.FinishedOrder;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.sbe.Reason;
import org.agrona.collections.IntArrayList;

/** Lists evicted orders for a gateway, and changes no state. */
public final class HistoryLister {
    /** The cursor after a session's last record. */
    public static final int END = -1;

    /** The cursor of a session's latest record. */
    public static final int START = Integer.MAX_VALUE;

    private static final Text EMPTY_TEXT = new Text();

    private final HistoryTables tables;
    private final HistoryIndex index;
    private final BlockCache blocks;
    private final HistoryRecord record = new HistoryRecord();
    private final IntArrayList candidates = new IntArrayList();

    public interface OrderConsumer {
        /** {@code alias} is empty for the order itself. {@code reason} is EXPIRED if it is reusable. */
        void onOrder(int sessionId, FinishedOrder order, Text accepted, Text alias, Reason reason);
    }

    HistoryLister(HistoryTables tables, HistoryIndex index, BlockCache blocks) {
        this.tables = tables;
        this.index = index;
        this.blocks = blocks;
    }

    /**
     * Lists whole records from {@code cursor} on, latest first, until the next would exceed {@code maxItemCount} or needs a read.
     * Restored records are included, because they may have been restored since the scan passed the state's orders.
     *
     * @return the next cursor, which equals {@code cursor} if nothing was listed
     */
    public int listOrders(int sessionId, int cursor, int maxItemCount, OrderConsumer consumer) {
        int number = cursor < tables.getRecordCount() ? cursor : getLastRecord(tables.getLastBlock(sessionId));
        for (int itemCount = 0; number != END; ) {
            int blockNumber = index.findBlock(number);
            HistoryBlock block = blocks.pollListedBlock(blockNumber);
            if (block == null) {
                return itemCount == 0 ? cursor : number;
            }
            if (block.sessionId != sessionId) {
                // The cursor is from an earlier day.
                return START;
            }
            for (int firstRecord = index.getFirstRecord(blockNumber); number >= firstRecord; number--) {
                block.decodeRecord(number - firstRecord, record);
                if (itemCount + 1 + record.aliasCount > maxItemCount) {
                    return itemCount == 0 ? cursor : number;
                }
                itemCount += 1 + record.aliasCount;
                listRecord(sessionId, tables.isRestored(number), consumer);
            }
            number = getLastRecord(index.getPreviousBlock(blockNumber));
        }
        return END;
    }

    /** Lists the order that uses {@code text}, if it is evicted. Returns false, and lists nothing, while a block is being read. */
    public boolean tryListOrder(int sessionId, Text text, long hash, OrderConsumer consumer) {
        index.findRecords(hash, candidates);
        for (int position = 0; position < candidates.size(); position++) {
            int blockNumber = index.findBlock(candidates.getInt(position));
            HistoryBlock block = blocks.pollBlock(blockNumber, HistoryStore.NO_SESSION);
            if (block == null) {
                return false;
            }
            block.decodeRecord(candidates.getInt(position) - index.getFirstRecord(blockNumber), record);
            if (block.sessionId == sessionId && !record.isPlaceholder && usesText(text)) {
                Text alias = record.accepted.text.equals(text) ? EMPTY_TEXT : text;
                consumer.onOrder(sessionId, record.order, record.accepted.text, alias, Reason.NONE);
                break;
            }
        }
        return true;
    }

    private boolean usesText(Text text) {
        boolean isUsed = record.accepted.use == Use.IN_USE && record.accepted.text.equals(text);
        for (int position = 0; position < record.aliasCount; position++) {
            isUsed |= record.aliases[position].use == Use.IN_USE && record.aliases[position].text.equals(text);
        }
        return isUsed;
    }

    /** A reusable alias of a restored record may lead to another order by now. */
    private void listRecord(int sessionId, boolean isRestored, OrderConsumer consumer) {
        if (!record.isContinuation) {
            consumer.onOrder(sessionId, record.order, record.accepted.text, EMPTY_TEXT, Reason.NONE);
        }
        for (int position = 0; position < record.aliasCount; position++) {
            EvictedClOrdId alias = record.aliases[position];
            if (alias.use == Use.IN_USE || (alias.use == Use.REUSABLE && !isRestored)) {
                Reason reason = alias.use == Use.IN_USE ? Reason.NONE : Reason.EXPIRED;
                consumer.onOrder(sessionId, record.order, record.accepted.text, alias.text, reason);
            }
        }
    }

    private int getLastRecord(int block) {
        return block == HistoryTables.NO_BLOCK ? END : index.getLastRecord(block);
    }
}
