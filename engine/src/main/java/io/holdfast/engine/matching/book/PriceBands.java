package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;

/** Each instrument's reference price, and the limits of its price band. */
public final class PriceBands {
    private static final int RECORD_SIZE = 32;

    /** The reference price of the definition. */
    private static final int DEFINED_PRICE = 0;

    private static final int REFERENCE_PRICE = 8;
    private static final int BASIS_POINTS = 16;

    /** {@link #CARRIED_OVER} from a close, or {@link #CLOSING_PRICE} from a closing auction, until the next change of the reference price. */
    private static final int IS_CARRIED_OVER = 20;

    /** The trade that the reference price results from, or 0. From cluster version 5. */
    private static final int LAST_TRADE_ID = 24;

    private static final int CARRIED_OVER = 1;
    private static final int CLOSING_PRICE = 2;

    private final RecordTable records;

    public PriceBands(StateMemory memory) {
        records = new RecordTable(memory, "matching.priceBands", RECORD_SIZE);
    }

    public void prefetchBand(int instrumentIndex, PrefetchQueue queue) {
        records.prefetchRecord(instrumentIndex, queue);
    }

    int getBasisPoints(int instrumentIndex) {
        return records.getInt(instrumentIndex, BASIS_POINTS);
    }

    long getDefinedPrice(int instrumentIndex) {
        return records.getLong(instrumentIndex, DEFINED_PRICE);
    }

    /** Either value is 0 for none. The same {@code referencePrice} as before leaves that of the last trade in force. */
    void defineBand(int instrumentIndex, int basisPoints, long referencePrice) {
        if (basisPoints != getBasisPoints(instrumentIndex)) {
            records.putInt(instrumentIndex, BASIS_POINTS, basisPoints);
        }
        if (referencePrice != getDefinedPrice(instrumentIndex)) {
            records.putLong(instrumentIndex, DEFINED_PRICE, referencePrice);
            setReferencePrice(instrumentIndex, referencePrice);
        }
    }

    /** Copies the price of the last trade, unless a trade or an operator has given {@code targetIndex} another reference price. */
    public void inheritReferencePrice(int sourceIndex, int targetIndex) {
        long definedPrice = getDefinedPrice(sourceIndex);
        if (getDefinedPrice(targetIndex) == definedPrice
                && records.getLong(targetIndex, REFERENCE_PRICE) == definedPrice) {
            setReferencePrice(targetIndex, records.getLong(sourceIndex, REFERENCE_PRICE));
        }
    }

    public void setReferencePrice(int instrumentIndex, long price) {
        setLastTrade(instrumentIndex, 0, price);
    }

    public void setLastTrade(int instrumentIndex, long tradeId, long referencePrice) {
        restoreLastTrade(instrumentIndex, tradeId, referencePrice);
        records.putInt(instrumentIndex, IS_CARRIED_OVER, 0);
    }

    /** Follows a trade cancel. A closing price stays one. */
    public void restoreLastTrade(int instrumentIndex, long tradeId, long referencePrice) {
        records.putLong(instrumentIndex, REFERENCE_PRICE, referencePrice);
        records.putLong(instrumentIndex, LAST_TRADE_ID, tradeId);
    }

    public long getLastTradeId(int instrumentIndex) {
        return records.getLong(instrumentIndex, LAST_TRADE_ID);
    }

    /** Returns 0 if there is none. */
    public long getReferencePrice(int instrumentIndex) {
        return records.getLong(instrumentIndex, REFERENCE_PRICE);
    }

    boolean isCarriedOver(int instrumentIndex) {
        return records.getInt(instrumentIndex, IS_CARRIED_OVER) == CARRIED_OVER;
    }

    void carryOverReferencePrice(int instrumentIndex) {
        if (getDefinedPrice(instrumentIndex) != 0
                && records.getInt(instrumentIndex, IS_CARRIED_OVER) != CLOSING_PRICE) {
            records.putInt(instrumentIndex, IS_CARRIED_OVER, CARRIED_OVER);
        }
    }

    /** Such a price does not count as carried over, so the next morning's unchanged instruments.csv leaves it in force. */
    public void markClosingPrice(int instrumentIndex) {
        records.putInt(instrumentIndex, IS_CARRIED_OVER, CLOSING_PRICE);
    }

    /**
     * Returns the highest price of the band for a buy order, and the lowest for a sell order. Both are in whole ticks, and
     * the band is at least a tick wide on each side, so that the price can move.
     */
    public long getLimit(Instrument instrument, boolean isBuy) {
        return computeLimit(
                instrument, records.getLong(instrument.index(), REFERENCE_PRICE), instrument.bandBasisPoints(), isBuy);
    }

    static long computeLimit(Instrument instrument, long referencePrice, int basisPoints, boolean isBuy) {
        long tickSize = instrument.tickSize();
        long width = Math.max(
                instrument.getTickSizeAt(referencePrice),
                referencePrice / Messages.MAX_BAND_BASIS_POINTS * basisPoints
                        + referencePrice
                                % Messages.MAX_BAND_BASIS_POINTS
                                * basisPoints
                                / Messages.MAX_BAND_BASIS_POINTS);
        return isBuy
                ? (referencePrice + Math.min(width, Long.MAX_VALUE - referencePrice)) / tickSize * tickSize
                : Math.max(1, Math.ceilDiv(referencePrice - width, tickSize)) * tickSize;
    }

    /** Tells whether a buy order's price is above the band, or a sell order's below it. */
    public boolean isBeyondBand(Instrument instrument, boolean isBuy, long price) {
        return instrument.hasBand()
                && (isBuy ? price > getLimit(instrument, true) : price < getLimit(instrument, false));
    }
}
