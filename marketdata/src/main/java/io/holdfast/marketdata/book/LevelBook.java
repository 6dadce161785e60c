package io.holdfast.marketdata.book;

import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.sbe.TradingPhase;

/** One instrument's phase and price levels. */
public final class LevelBook {
    private final int instrumentId;
    private final String symbol;
    private final BookSide bids = new BookSide(/* isBuy= */ true);
    private final BookSide offers = new BookSide(/* isBuy= */ false);
    private TradingPhase phase = TradingPhase.CLOSED;
    private long indicativePrice;
    private long indicativeVolume;

    LevelBook(int instrumentId, String symbol) {
        this.instrumentId = instrumentId;
        this.symbol = symbol;
    }

    public int getInstrumentId() {
        return instrumentId;
    }

    public String getSymbol() {
        return symbol;
    }

    public BookSide getSide(Side side) {
        return side == Side.BUY ? bids : offers;
    }

    public TradingPhase getPhase() {
        return phase;
    }

    void setPhase(TradingPhase newPhase) {
        phase = newPhase;
    }

    /** Returns the price at which the auction would end now, or 0. */
    public long getIndicativePrice() {
        return indicativePrice;
    }

    public long getIndicativeVolume() {
        return indicativeVolume;
    }

    void setIndication(long price, long volume) {
        indicativePrice = price;
        indicativeVolume = volume;
    }
}
