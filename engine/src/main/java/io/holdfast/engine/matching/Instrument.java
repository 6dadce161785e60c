package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.Text;

/** An instrument's definition and its two books in {@link PriceLevels}. Indexes start at 1; 0 stands for none. */
record Instrument(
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
        int askBook) {

    boolean hasBand() {
        return bandBasisPoints != 0;
    }

    int getBook(boolean isBuy) {
        return isBuy ? bidBook : askBook;
    }

    /** Returns the non-negative key of a price in one side's book. The best price has the lowest key. */
    long toLevelKey(boolean isBuy, long price) {
        return toKeyOfTicks(isBuy, price / tickSize);
    }

    static long toKeyOfTicks(boolean isBuy, long ticks) {
        return isBuy ? Long.MAX_VALUE - ticks : ticks;
    }

    boolean isValidPrice(long price) {
        return price > 0 && price >= minPrice && price <= maxPrice && price % tickSize == 0;
    }

    boolean isValidQuantity(long quantity) {
        return quantity > 0 && quantity <= maxQuantity && quantity % lotSize == 0;
    }
}
