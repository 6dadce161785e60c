package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** Each instrument's band around the price of its last auction or close. A trade outside it starts a volatility auction instead. */
public final class StaticBands {
    private static final int BASIS_POINTS = 0;
    private static final int AUCTION_DURATION_NS = 1;
    private static final int REFERENCE_PRICE = 2;
    private static final int COLUMN_COUNT = 4;

    private final LongTable table;

    /** Spares the orders of the other instruments a cache miss. */
    private final BitSet bandedIndexes = new BitSet();

    StaticBands(StateMemory memory) {
        table = new LongTable(memory, "matching.staticBands", COLUMN_COUNT);
    }

    public boolean hasBand(int instrumentIndex) {
        return bandedIndexes.get(instrumentIndex);
    }

    /** Like {@link PriceBands#getLimit}. */
    public long getLimit(Instrument instrument, boolean isBuy) {
        return PriceBands.computeLimit(
                instrument,
                table.getValue(instrument.index(), REFERENCE_PRICE),
                (int) table.getValue(instrument.index(), BASIS_POINTS),
                isBuy);
    }

    public void prefetchBand(int instrumentIndex, PrefetchQueue queue) {
        table.prefetchCell(instrumentIndex, REFERENCE_PRICE, queue);
    }

    public long getAuctionDurationNs(int instrumentIndex) {
        return table.getValue(instrumentIndex, AUCTION_DURATION_NS);
    }

    /** Does nothing for an instrument without such a band. */
    public void setReferencePrice(int instrumentIndex, long price) {
        if (hasBand(instrumentIndex)) {
            table.setValue(instrumentIndex, REFERENCE_PRICE, price);
        }
    }

    /** Only cluster version 5 may call it. A new band, or one that {@code movesBand}, gets the centre {@code referencePrice}. */
    void defineBand(int instrumentIndex, DefineInstrumentDecoder definition, long referencePrice, boolean movesBand) {
        boolean hadBand = hasBand(instrumentIndex);
        boolean hasBand = definition.staticBandBasisPoints() > 0;
        if (hadBand || hasBand) {
            table.setValue(instrumentIndex, BASIS_POINTS, hasBand ? definition.staticBandBasisPoints() : 0);
            table.setValue(
                    instrumentIndex,
                    AUCTION_DURATION_NS,
                    hasBand ? TimeUnit.SECONDS.toNanos(definition.volatilityAuctionS()) : 0);
        }
        if (hadBand != hasBand || (hasBand && movesBand)) {
            table.setValue(instrumentIndex, REFERENCE_PRICE, hasBand ? referencePrice : 0);
        }
    }

    static boolean isValidDefinition(DefineInstrumentDecoder definition) {
        return definition.staticBandBasisPoints() <= 0
                || (definition.staticBandBasisPoints() <= Messages.MAX_BAND_BASIS_POINTS
                        && definition.volatilityAuctionS() > 0
                        && definition.referencePrice() > 0);
    }

    /** Must follow {@link #defineBand}, and a restore. */
    void loadBand(int instrumentIndex) {
        bandedIndexes.set(instrumentIndex, table.getValue(instrumentIndex, BASIS_POINTS) != 0);
    }

    void encodeBand(int instrumentIndex, DefineInstrumentEncoder encoder) {
        encoder.staticBandBasisPoints((int) table.getValue(instrumentIndex, BASIS_POINTS))
                .volatilityAuctionS((int) TimeUnit.NANOSECONDS.toSeconds(getAuctionDurationNs(instrumentIndex)))
                .staticReferencePrice(table.getValue(instrumentIndex, REFERENCE_PRICE));
    }
}
