package io.holdfast.engine.matching.order;

import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.InstrumentIdentifiers;

/** An instrument's definition and its two books in {@code PriceLevels}. Indexes start at 1; 0 stands for none. */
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
        int bandBasisPoints,
        int bidBook,
        int askBook,
        InstrumentIdentifiers identifiers) {

    /** Tells whether a SecurityList or the feed's definition would show a difference to {@code other}. */
    public boolean isListedLike(Instrument other) {
        return tickSize == other.tickSize && lotSize == other.lotSize && identifiers.equals(other.identifiers);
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

    public static long toKeyOfTicks(boolean isBuy, long ticks) {
        return isBuy ? Long.MAX_VALUE - ticks : ticks;
    }

    public boolean isValidPrice(long price) {
        return price > 0 && price >= minPrice && price <= maxPrice && price % tickSize == 0;
    }

    public boolean isValidQuantity(long quantity) {
        return quantity > 0 && quantity <= maxQuantity && quantity % lotSize == 0;
    }
}
