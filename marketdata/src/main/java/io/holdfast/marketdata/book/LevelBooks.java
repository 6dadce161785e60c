package io.holdfast.marketdata.book;

import io.holdfast.marketdata.sbe.AuctionIndicatedDecoder;
import io.holdfast.marketdata.sbe.HiddenTradeExecutedDecoder;
import io.holdfast.marketdata.sbe.InstrumentDefinedDecoder;
import io.holdfast.marketdata.sbe.MessageHeaderDecoder;
import io.holdfast.marketdata.sbe.OrderAddedDecoder;
import io.holdfast.marketdata.sbe.OrderExecutedDecoder;
import io.holdfast.marketdata.sbe.OrderReducedDecoder;
import io.holdfast.marketdata.sbe.OrderRemovedDecoder;
import io.holdfast.marketdata.sbe.PhaseChangedDecoder;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.sbe.TradeCancelledDecoder;
import io.holdfast.marketdata.sbe.TradingPhase;
import io.holdfast.marketdata.wire.FeedMessages;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Aggregates the messages of a snapshot and of the feed into price levels. It needs no orders, because each message has its price. */
public final class LevelBooks {
    /** Is called after each change. */
    public interface Listener {
        default void onLevelChanged(LevelBook book, Side side, long price, long previousQuantity) {}

        default void onTrade(LevelBook book, long tradeId, long price, long quantity, long timestampNs) {}

        default void onTradeCancelled(LevelBook book, long tradeId, long price, long quantity, long timestampNs) {}

        default void onIndicationChanged(LevelBook book, long previousPrice) {}

        default void onPhaseChanged(LevelBook book, TradingPhase previousPhase) {}
    }

    private final Listener listener;
    private final Int2ObjectHashMap<LevelBook> booksById = new Int2ObjectHashMap<>();
    private final Map<String, LevelBook> booksBySymbol = new HashMap<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final OrderAddedDecoder added = new OrderAddedDecoder();
    private final OrderReducedDecoder reduced = new OrderReducedDecoder();
    private final OrderExecutedDecoder executed = new OrderExecutedDecoder();
    private final OrderRemovedDecoder removed = new OrderRemovedDecoder();

    public LevelBooks(Listener listener) {
        this.listener = listener;
    }

    public @Nullable LevelBook findBook(String symbol) {
        return booksBySymbol.get(symbol);
    }

    public void clearBooks() {
        booksById.clear();
        booksBySymbol.clear();
    }

    public void applyMessage(DirectBuffer buffer, int offset) {
        switch (FeedMessages.getTemplateId(buffer, offset)) {
            case OrderAddedDecoder.TEMPLATE_ID -> {
                added.wrapAndApplyHeader(buffer, offset, header);
                addQuantity(added.instrumentId(), added.side(), added.price(), added.quantity());
            }
            case OrderReducedDecoder.TEMPLATE_ID -> {
                reduced.wrapAndApplyHeader(buffer, offset, header);
                addQuantity(reduced.instrumentId(), reduced.side(), reduced.price(), -reduced.quantity());
            }
            case OrderExecutedDecoder.TEMPLATE_ID -> {
                executed.wrapAndApplyHeader(buffer, offset, header);
                addQuantity(executed.instrumentId(), executed.side(), executed.price(), -executed.quantity());
                listener.onTrade(
                        getBook(executed.instrumentId()),
                        executed.tradeId(),
                        executed.tradePrice(),
                        executed.quantity(),
                        executed.timestampNs());
            }
            case OrderRemovedDecoder.TEMPLATE_ID -> {
                removed.wrapAndApplyHeader(buffer, offset, header);
                addQuantity(removed.instrumentId(), removed.side(), removed.price(), -removed.quantity());
            }
            case TradeCancelledDecoder.TEMPLATE_ID -> {
                TradeCancelledDecoder trade = new TradeCancelledDecoder().wrapAndApplyHeader(buffer, offset, header);
                listener.onTradeCancelled(
                        getBook(trade.instrumentId()),
                        trade.tradeId(),
                        trade.tradePrice(),
                        trade.quantity(),
                        trade.timestampNs());
            }
            case HiddenTradeExecutedDecoder.TEMPLATE_ID -> {
                HiddenTradeExecutedDecoder trade =
                        new HiddenTradeExecutedDecoder().wrapAndApplyHeader(buffer, offset, header);
                listener.onTrade(
                        getBook(trade.instrumentId()),
                        trade.tradeId(),
                        trade.tradePrice(),
                        trade.quantity(),
                        trade.timestampNs());
            }
            case AuctionIndicatedDecoder.TEMPLATE_ID -> {
                AuctionIndicatedDecoder indication =
                        new AuctionIndicatedDecoder().wrapAndApplyHeader(buffer, offset, header);
                setIndication(getBook(indication.instrumentId()), indication.price(), indication.volume());
            }
            case InstrumentDefinedDecoder.TEMPLATE_ID ->
                defineInstrument(new InstrumentDefinedDecoder().wrapAndApplyHeader(buffer, offset, header));
            case PhaseChangedDecoder.TEMPLATE_ID ->
                changePhase(new PhaseChangedDecoder().wrapAndApplyHeader(buffer, offset, header));
            default -> {
                // No other message changes a book.
            }
        }
    }

    private void addQuantity(int instrumentId, Side side, long price, long delta) {
        LevelBook book = getBook(instrumentId);
        listener.onLevelChanged(book, side, price, book.getSide(side).addQuantity(price, delta));
    }

    private void defineInstrument(InstrumentDefinedDecoder definition) {
        if (!booksById.containsKey(definition.instrumentId())) {
            LevelBook book = new LevelBook(definition.instrumentId(), definition.symbol());
            booksById.put(book.getInstrumentId(), book);
            booksBySymbol.put(book.getSymbol(), book);
        }
    }

    private void changePhase(PhaseChangedDecoder change) {
        LevelBook book = getBook(change.instrumentId());
        TradingPhase previousPhase = book.getPhase();
        if (previousPhase != change.phase()) {
            setIndication(book, 0, 0);
            book.setPhase(change.phase());
            listener.onPhaseChanged(book, previousPhase);
        }
    }

    private void setIndication(LevelBook book, long price, long volume) {
        long previousPrice = book.getIndicativePrice();
        if (price != previousPrice || volume != book.getIndicativeVolume()) {
            book.setIndication(price, volume);
            listener.onIndicationChanged(book, previousPrice);
        }
    }

    private LevelBook getBook(int instrumentId) {
        return Objects.requireNonNull(booksById.get(instrumentId));
    }
}
