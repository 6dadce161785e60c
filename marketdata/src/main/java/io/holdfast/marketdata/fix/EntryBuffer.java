package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.Tags;
import io.holdfast.marketdata.book.LevelBook;
import io.holdfast.marketdata.sbe.Side;
import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;

/** Encoded entries of the group NoMDEntries(268). */
final class EntryBuffer {
    // Values of MDUpdateAction(279).
    static final char NEW = '0';
    static final char CHANGE = '1';
    static final char DELETE = '2';

    // Values of MDEntryType(269).
    static final char BID = '0';
    static final char OFFER = '1';
    static final char TRADE = '2';

    /** The opening price. FIX 4.4 has no type for an auction's. */
    static final char INDICATION = '4';

    private static final int MAX_RETAINED_CAPACITY = 128 * 1024;

    private final FixWriter writer;
    private ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
    private int length;
    private int entryCount;

    /** {@code writer} must be between two messages whenever an entry is added. */
    EntryBuffer(FixWriter writer) {
        this.writer = writer;
    }

    int getLength() {
        return length;
    }

    int getEntryCount() {
        return entryCount;
    }

    void addSnapshotLevel(Side side, long price, long quantity) {
        writer.beginFields();
        writer.putChar(Tags.MD_ENTRY_TYPE, side == Side.BUY ? BID : OFFER);
        putPriceAndSize(price, quantity);
        finishEntry();
    }

    void addSnapshotIndication(LevelBook book) {
        writer.beginFields();
        writer.putChar(Tags.MD_ENTRY_TYPE, INDICATION);
        putPriceAndSize(book.getIndicativePrice(), book.getIndicativeVolume());
        finishEntry();
    }

    void addLevelUpdate(char action, String symbol, Side side, long price, long quantity) {
        writer.beginFields();
        writer.putChar(Tags.MD_UPDATE_ACTION, action);
        writer.putChar(Tags.MD_ENTRY_TYPE, side == Side.BUY ? BID : OFFER);
        writer.putText(Tags.SYMBOL, symbol);
        putPriceAndSize(price, quantity);
        finishEntry();
    }

    void addTrade(char action, String symbol, long tradeId, long price, long quantity, long timestampNs) {
        writer.beginFields();
        writer.putChar(Tags.MD_UPDATE_ACTION, action);
        writer.putChar(Tags.MD_ENTRY_TYPE, TRADE);
        writer.putLong(Tags.MD_ENTRY_ID, tradeId);
        writer.putText(Tags.SYMBOL, symbol);
        putPriceAndSize(price, quantity);
        writer.putDateAndTime(Tags.MD_ENTRY_DATE, Tags.MD_ENTRY_TIME, timestampNs);
        finishEntry();
    }

    void addIndication(LevelBook book, long previousPrice) {
        boolean hasPrice = book.getIndicativePrice() != 0;
        char action = previousPrice == 0 ? NEW : CHANGE;
        writer.beginFields();
        writer.putChar(Tags.MD_UPDATE_ACTION, hasPrice ? action : DELETE);
        writer.putChar(Tags.MD_ENTRY_TYPE, INDICATION);
        writer.putText(Tags.SYMBOL, book.getSymbol());
        putPriceAndSize(hasPrice ? book.getIndicativePrice() : previousPrice, book.getIndicativeVolume());
        finishEntry();
    }

    /** Returns the entries, and leaves the buffer empty. */
    SharedEntries takeEntries() {
        if (entryCount == 0) {
            return SharedEntries.NONE;
        }
        SharedEntries entries = new SharedEntries(Arrays.copyOf(bytes.byteArray(), length), entryCount);
        if (bytes.capacity() > MAX_RETAINED_CAPACITY) {
            bytes = new ExpandableArrayBuffer();
        }
        length = 0;
        entryCount = 0;
        return entries;
    }

    private void putPriceAndSize(long price, long quantity) {
        writer.putPrice(Tags.MD_ENTRY_PX, price);
        writer.putLong(Tags.MD_ENTRY_SIZE, quantity);
    }

    private void finishEntry() {
        length += writer.finishFields(bytes, length);
        entryCount++;
    }
}
