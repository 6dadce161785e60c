package io.holdfast.marketdata.builder;

import io.holdfast.marketdata.sbe.TradingPhase;
import io.holdfast.protocol.InstrumentIdentifiers;

/** What a snapshot says about an instrument. */
record ListedInstrument(
        int id, String symbol, long tickSize, long lotSize, InstrumentIdentifiers identifiers, TradingPhase phase) {
    ListedInstrument withPhase(TradingPhase newPhase) {
        return new ListedInstrument(id, symbol, tickSize, lotSize, identifiers, newPhase);
    }
}
