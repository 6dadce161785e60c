package io.holdfast.engine.archive;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.StoreConfig;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import java.util.function.LongSupplier;

/**
 * Where the open day's trade reports are in the report store. Each row starts a <em>span</em> of the store, and every such
 * report lies in a span. So the index has 16 bytes for each 4 MiB of reports at most.
 */
public final class TradeIndex {
    private static final long SLICES_PER_SPAN = 32;

    private static final int HEADER_ROW = 0;
    private static final int ROW_COUNT = 0;

    /** 0 on the day on which the index began, when trade reports may also precede its first row. */
    private static final int IS_COMPLETE = 1;

    private static final int POSITION = 0;

    /** The venue's last trade ID when the span started. */
    private static final int TRADE_ID = 1;

    private static final int COLUMN_COUNT = 2;

    private final LongTable table;
    private final ActiveVersion version;
    private final LongSupplier lastTradeId;
    private final long spanSize;
    private long spanEndPosition;

    public TradeIndex(StateMemory memory, StoreConfig config, LongSupplier lastTradeId) {
        this.table = new LongTable(memory, "matching.tradeIndex", COLUMN_COUNT);
        this.version = new ActiveVersion(memory);
        this.lastTradeId = lastTradeId;
        spanSize = SLICES_PER_SPAN * config.writeSize();
        spanEndPosition = getRowCount() == 0 ? 0 : table.getValue(getRowCount(), POSITION) + spanSize;
    }

    public void onTradeReport(long position) {
        if (position >= spanEndPosition && hasIndex()) {
            long row = table.addValue(HEADER_ROW, ROW_COUNT, 1);
            table.setValue(row, POSITION, position);
            table.setValue(row, TRADE_ID, lastTradeId.getAsLong());
            spanEndPosition = position + spanSize;
        }
    }

    public void closeDay() {
        if (hasIndex()) {
            table.setValue(HEADER_ROW, ROW_COUNT, 0);
            table.setFlag(HEADER_ROW, IS_COMPLETE, true);
            spanEndPosition = 0;
        }
    }

    /** Returns a position that no fill of {@code tradeId} precedes, or 0. */
    long findTradePosition(long tradeId) {
        long row = findLastRowBelow(TRADE_ID, tradeId);
        return row == HEADER_ROW ? 0 : table.getValue(row, POSITION);
    }

    /** Returns the first position from {@code position} on at which a trade report may start, or Long.MAX_VALUE. */
    long skipToSpan(long position) {
        long row = findLastRowBelow(POSITION, position + 1);
        if (row == HEADER_ROW
                ? !table.getFlag(HEADER_ROW, IS_COMPLETE)
                : position < table.getValue(row, POSITION) + spanSize) {
            return position;
        }
        return row == getRowCount() ? Long.MAX_VALUE : table.getValue(row + 1, POSITION);
    }

    /** Returns {@link #HEADER_ROW} if there is none. */
    private long findLastRowBelow(int column, long limit) {
        long lowRow = HEADER_ROW;
        long highRow = getRowCount();
        while (lowRow < highRow) {
            long row = (lowRow + highRow + 1) / 2;
            if (table.getValue(row, column) < limit) {
                lowRow = row;
            } else {
                highRow = row - 1;
            }
        }
        return lowRow;
    }

    private long getRowCount() {
        return table.getValue(HEADER_ROW, ROW_COUNT);
    }

    private boolean hasIndex() {
        return version.isAtLeast(ClusterVersion.V5);
    }
}
