package io.holdfast.engine.matching.order;

import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.TickTable;

/** An instrument's definition and its two books in {@code PriceLevels}. Indexes start at 1; 0 stands for none. A delisted instrument is also halted. */
public record Instrument(
        int index,
        Text symbol,
        long fileFingerprint,
        long tickSize,
        long lotSize,
        long minPrice,
        long maxPrice,
        long maxQuantity,
        boolean halted,
        boolean isDelisted,
        boolean isInAuction,
        int bandBasisPoints,
        int bidBook,
        int askBook,
        InstrumentIdentifiers identifiers,
        TickTable tickTable) {

    public static final long MARKET_ORDER_KEY = 0;

    /** Tells whether a SecurityList or the feed's definition would show a difference to {@code other}. */
    public boolean isListedLike(Instrument other) {
        return tickSize == other.tickSize
                && tickTable.equals(other.tickTable)
                && lotSize == other.lotSize
                && identifiers.equals(other.identifiers);
    }

    public Instrument withPhase(boolean isHalted, boolean hasAuction) {
        return new Instrument(
                index,
                symbol,
                fileFingerprint,
                tickSize,
                lotSize,
                minPrice,
                maxPrice,
                maxQuantity,
                isHalted,
                isDelisted,
                hasAuction,
                bandBasisPoints,
                bidBook,
                askBook,
                identifiers,
                tickTable);
    }

    /** Returns a state of {@link MarketStatus}. An auction's book may be crossed, so it outlasts the opening hours. */
    public byte getMarketStatus(boolean isVenueOpen) {
        if (halted) {
            return isDelisted ? MarketStatus.DELISTED : MarketStatus.HALTED;
        }
        if (isInAuction) {
            return MarketStatus.AUCTION;
        }
        return isVenueOpen ? MarketStatus.OPEN : MarketStatus.CLOSED;
    }

    public boolean hasBand() {
        return bandBasisPoints != 0;
    }

    public int getBook(boolean isBuy) {
        return isBuy ? bidBook : askBook;
    }

    /** Returns the non-negative key of a price in one side's book. The best price has the lowest key. */
    public long toLevelKey(boolean isBuy, long price) {
        return toKeyOfTicks(isBuy, price / tickSize);
    }

    /** Like {@link #toLevelKey}, for a resting order. A market order has the price 0, and rests before all levels. */
    public long toRestingKey(boolean isBuy, long price) {
        return price == 0 ? MARKET_ORDER_KEY : toLevelKey(isBuy, price);
    }

    public static long toKeyOfTicks(boolean isBuy, long ticks) {
        return isBuy ? Long.MAX_VALUE - ticks : ticks;
    }

    public long getTickSizeAt(long price) {
        return tickTable.findTickSize(price, tickSize);
    }

    public boolean isValidPrice(long price) {
        return price > 0 && price >= minPrice && price <= maxPrice && price % getTickSizeAt(price) == 0;
    }

    public boolean isValidQuantity(long quantity) {
        return quantity > 0 && quantity <= maxQuantity && quantity % lotSize == 0;
    }
}
