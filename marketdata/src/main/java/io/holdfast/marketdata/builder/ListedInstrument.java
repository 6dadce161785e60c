package io.holdfast.marketdata.builder;

import io.holdfast.marketdata.sbe.TradingPhase;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.TickTable;

/** What a snapshot says about an instrument. */
record ListedInstrument(
        int id,
        String symbol,
        long tickSize,
        long lotSize,
        InstrumentIdentifiers identifiers,
        TickTable tickTable,
        TradingPhase phase) {
    ListedInstrument withPhase(TradingPhase newPhase) {
        return new ListedInstrument(id, symbol, tickSize, lotSize, identifiers, tickTable, newPhase);
    }
}
