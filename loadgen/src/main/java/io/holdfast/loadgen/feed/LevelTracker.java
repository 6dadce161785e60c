package io.holdfast.loadgen.feed;

import io.holdfast.fix.codec.Tags;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.protocol.Messages;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies FIX snapshots and refreshes to a subscriber's price levels. They can be longer than the codec parses. */
final class LevelTracker {
    static final byte SOH = 1;

    private record Book(TradeDigest trades, Long2LongHashMap bids, Long2LongHashMap offers) {}

    private final SubscriberRecord record;
    private final Map<DirectBuffer, Book> booksBySymbol = new LinkedHashMap<>();
    private final UnsafeBuffer symbol = new UnsafeBuffer();
    private long entryCount;

    // The fields of the current entry, which MDEntrySize(271) completes.
    private byte action;
    private byte entryType;
    private long tradeId;
    private long price;

    LevelTracker(SubscriberRecord record) {
        this.record = record;
    }

    int getBookCount() {
        return booksBySymbol.size();
    }

    long getEntryCount() {
        return entryCount;
    }

    void clearBooks() {
        booksBySymbol.clear();
        record.endTradeDigests();
    }

    Stream<FeedRecording.Levels> streamLevels() {
        return booksBySymbol.values().stream()
                .flatMap(book -> Stream.of(
                        new FeedRecording.Levels(record.getName(), book.trades.getSymbol(), Side.BUY, book.bids),
                        new FeedRecording.Levels(record.getName(), book.trades.getSymbol(), Side.SELL, book.offers)));
    }

    /** Takes the fields from {@code offset} to {@code limit} of a message of type W or X. */
    void applyFields(DirectBuffer buffer, int offset, int limit, boolean isSnapshot) {
        action = '0';
        for (int index = offset; index < limit; index++) {
            int tag = 0;
            for (; buffer.getByte(index) != '='; index++) {
                tag = tag * 10 + buffer.getByte(index) - '0';
            }
            int valueOffset = ++index;
            while (buffer.getByte(index) != SOH) {
                index++;
            }
            switch (tag) {
                case Tags.MD_UPDATE_ACTION -> action = buffer.getByte(valueOffset);
                case Tags.MD_ENTRY_TYPE -> entryType = buffer.getByte(valueOffset);
                case Tags.MD_ENTRY_ID -> tradeId = buffer.parseLongAscii(valueOffset, index - valueOffset);
                case Tags.SYMBOL -> selectBook(buffer, valueOffset, index - valueOffset, isSnapshot);
                case Tags.MD_ENTRY_PX -> price = parsePrice(buffer, valueOffset, index);
                case Tags.MD_ENTRY_SIZE -> applyEntry(buffer.parseLongAscii(valueOffset, index - valueOffset));
                default -> {
                    // No other field describes a level or a trade.
                }
            }
        }
    }

    private void selectBook(DirectBuffer buffer, int offset, int length, boolean isSnapshot) {
        symbol.wrap(buffer, offset, length);
        if (isSnapshot) {
            String name = buffer.getStringWithoutLengthAscii(offset, length);
            booksBySymbol.put(
                    new UnsafeBuffer(name.getBytes(StandardCharsets.US_ASCII)),
                    new Book(record.addTradeDigest(name), new Long2LongHashMap(0), new Long2LongHashMap(0)));
        }
    }

    private void applyEntry(long quantity) {
        entryCount++;
        Book book = booksBySymbol.get(symbol);
        if (book == null || (quantity <= 0 && action != '2')) {
            addProblem("precedes the snapshot, or has no quantity");
        } else if (entryType == '2' && action == '2') {
            book.trades.addCancel(tradeId, price, quantity);
        } else if (entryType == '2') {
            book.trades.addTrade(tradeId, price, quantity);
        } else {
            Long2LongHashMap levels = entryType == '0' ? book.bids : book.offers;
            long previousQuantity = action == '2' ? levels.remove(price) : levels.put(price, quantity);
            if ((previousQuantity == 0) != (action == '0')) {
                addProblem("is for a level with the quantity " + previousQuantity);
            }
        }
    }

    private void addProblem(String problem) {
        record.addProblem("279=%c 269=%c 55=%s at the price %d %s"
                .formatted(
                        (char) action,
                        (char) entryType,
                        symbol.getStringWithoutLengthAscii(0, symbol.capacity()),
                        price,
                        problem));
    }

    private static long parsePrice(DirectBuffer buffer, int offset, int limit) {
        long digits = 0;
        long scale = Messages.PRICE_SCALE;
        boolean isFraction = false;
        for (int index = offset; index < limit; index++) {
            if (buffer.getByte(index) == '.') {
                isFraction = true;
            } else {
                digits = digits * 10 + buffer.getByte(index) - '0';
                scale /= isFraction ? 10 : 1;
            }
        }
        return digits * scale;
    }
}
