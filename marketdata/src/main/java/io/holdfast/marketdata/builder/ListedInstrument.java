package io.holdfast.marketdata.builder;

import io.holdfast.marketdata.sbe.TradingPhase;

/** What a snapshot says about an instrument. */
record ListedInstrument(int id, String symbol, long tickSize, long lotSize, TradingPhase phase) {
    ListedInstrument withPhase(TradingPhase newPhase) {
        return new ListedInstrument(id, symbol, tickSize, lotSize, newPhase);
    }
}
