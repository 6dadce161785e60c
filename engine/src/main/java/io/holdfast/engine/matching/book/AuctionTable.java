package io.holdfast.engine.matching.book;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.AuctionKind;

/** The auction of each instrument. A halt suspends it, and only its uncross ends it. */
public final class AuctionTable {
    private static final int KIND = 0;
    private static final int END_TIME_NS = 1;
    private static final int PRICE = 2;
    private static final int COLUMN_COUNT = 4;

    private final LongTable table;

    public AuctionTable(StateMemory memory) {
        table = new LongTable(memory, "matching.auctions", COLUMN_COUNT);
    }

    public AuctionKind getKind(int instrumentIndex) {
        return AuctionKind.get((short) table.getValue(instrumentIndex, KIND));
    }

    /** Returns a log time, one of {@link AuctionTimes}, or 0 without an auction. */
    public long getEndTimeNs(int instrumentIndex) {
        return table.getValue(instrumentIndex, END_TIME_NS);
    }

    public void setAuction(int instrumentIndex, AuctionKind kind, long endTimeNs) {
        table.setValue(instrumentIndex, KIND, kind.value());
        table.setValue(instrumentIndex, END_TIME_NS, endTimeNs);
    }

    /** Returns the price of an uncross that has begun to trade, or 0. */
    public long getPrice(int instrumentIndex) {
        return table.getValue(instrumentIndex, PRICE);
    }

    public void setPrice(int instrumentIndex, long price) {
        table.setValue(instrumentIndex, PRICE, price);
    }
}
