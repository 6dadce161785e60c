package io.holdfast.cli.feed;

import io.holdfast.config.FeedEntry;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Output;
import io.holdfast.marketdata.book.LevelBook;
import io.holdfast.marketdata.book.LevelBooks;
import io.holdfast.marketdata.client.FeedClient;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.sbe.SnapshotStartedDecoder;
import io.holdfast.marketdata.wire.FeedMessages;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One symbol's best levels and latest trades, from the order-by-order feed. */
final class BookView implements FeedClient.Listener, LevelBooks.Listener {
    private static final int TRADE_COUNT = 10;

    private record Level(String price, long quantity) {}

    private final String symbol;
    private final int levelCount;
    private final LevelBooks books = new LevelBooks(this);
    private final Deque<Output.Row> trades = new ArrayDeque<>();
    private @Nullable FeedEntry followedFeed;
    private String lastFailure = "no learner has responded";
    private boolean isBetweenBatches;

    /** The snapshot may be old, so the books are current only after the replay behind it. */
    private boolean hasReplayEnded;

    BookView(String symbol, int levelCount) {
        this.symbol = symbol;
        this.levelCount = levelCount;
    }

    @Override
    public void onSnapshotMessage(DirectBuffer buffer, int offset, int length) {
        if (FeedMessages.getTemplateId(buffer, offset) == SnapshotStartedDecoder.TEMPLATE_ID) {
            books.clearBooks();
            trades.clear();
            hasReplayEnded = false;
        }
        applyMessage(buffer, offset);
    }

    @Override
    public void onSequencedMessage(long sequenceNumber, DirectBuffer buffer, int offset, int length) {
        applyMessage(buffer, offset);
    }

    @Override
    public void onFollowing(FeedEntry feed) {
        followedFeed = feed;
    }

    @Override
    public void onHeartbeat() {
        hasReplayEnded = true;
    }

    @Override
    public void onFailure(FeedEntry feed, FeedClient.Failure failure) {
        followedFeed = null;
        lastFailure =
                feed.name() + ": " + failure.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    @Override
    public void onTrade(LevelBook book, long tradeId, long price, long quantity, long timestampNs) {
        if (book.getSymbol().equals(symbol)) {
            trades.addFirst(new Output.Row()
                    .addValue("time", Output.formatTime(timestampNs))
                    .addValue("price", InstrumentsFile.formatPrice(price))
                    .addValue("quantity", quantity)
                    .addValue("trade_id", tradeId));
            if (trades.size() > TRADE_COUNT) {
                trades.removeLast();
            }
        }
    }

    @Override
    public void onTradeCancelled(LevelBook book, long tradeId, long price, long quantity, long timestampNs) {
        trades.removeIf(trade -> Long.valueOf(tradeId).equals(trade.getValues().get("trade_id")));
    }

    /** Returns why the view is not live, or null. */
    @Nullable
    String findFailure() {
        if (followedFeed == null) {
            return lastFailure;
        }
        return hasReplayEnded ? null : followedFeed.name() + ": the replay has not ended";
    }

    boolean isBetweenBatches() {
        return isBetweenBatches;
    }

    /** Requires a live view. */
    String formatBook() {
        LevelBook book = books.findBook(symbol);
        if (book == null) {
            throw new CommandException(CommandException.INVALID_INPUT, "the venue has no instrument '" + symbol + "'");
        }
        List<Level> bids = listLevels(book, Side.BUY);
        List<Level> asks = listLevels(book, Side.SELL);
        List<Output.Row> rows = IntStream.range(0, Math.max(bids.size(), asks.size()))
                .mapToObj(index -> new Output.Row()
                        .addValue("bid_quantity", index < bids.size() ? bids.get(index).quantity : null)
                        .addValue("bid", index < bids.size() ? bids.get(index).price : null)
                        .addValue("ask", index < asks.size() ? asks.get(index).price : null)
                        .addValue("ask_quantity", index < asks.size() ? asks.get(index).quantity : null))
                .toList();
        return String.join(
                "\n\n",
                symbol + " is " + book.getPhase().name().toLowerCase(Locale.ROOT) + ", from "
                        + Output.escapeControls(
                                Objects.requireNonNull(followedFeed).name()),
                Output.formatTable(rows),
                "Latest trades\n" + Output.formatTable(List.copyOf(trades)));
    }

    private void applyMessage(DirectBuffer buffer, int offset) {
        books.applyMessage(buffer, offset);
        isBetweenBatches = FeedMessages.isEndOfBatch(buffer, offset);
    }

    private List<Level> listLevels(LevelBook book, Side side) {
        List<Level> levels = new ArrayList<>();
        book.getSide(side)
                .forEachLevel(
                        levelCount,
                        (price, quantity) -> levels.add(new Level(InstrumentsFile.formatPrice(price), quantity)));
        return levels;
    }
}
