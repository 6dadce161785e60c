package io.holdfast.engine.matching.stage;

import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.protocol.sbe.OrderType;
import org.agrona.BitUtil;

/** Where a group's new orders and replaces will enter their books. Only prefetching uses it, so it may be outdated. */
public final class BookVisits {

    private static final int OWN_KEY = 0;
    private static final int MAX_MAKER_KEY = 1;
    private static final int SESSION_AND_QUANTITY = 2;
    private static final int FIELD_COUNT = 3;

    /** Each visit's own book, and then its makers'. */
    public final int[] books;

    private final long[] fields;

    public int count;

    BookVisits(int capacity) {
        books = new int[2 * capacity];
        fields = new long[capacity * FIELD_COUNT];
    }

    static long packBooks(Instrument instrument) {
        return (long) instrument.askBook() << Integer.SIZE | instrument.bidBook();
    }

    /** {@code books} is a result of {@link #packBooks}. */
    void addVisit(Request request, long packedBooks, long tickSize) {
        long ticks = request.price / tickSize;
        boolean isBuy = request.side == FixCodes.BUY;
        long orderedBooks = Long.rotateLeft(packedBooks, isBuy ? 0 : Integer.SIZE);
        books[2 * count] = (int) orderedBooks;
        books[2 * count + 1] = (int) (orderedBooks >>> Integer.SIZE);

        int first = count++ * FIELD_COUNT;
        fields[first + OWN_KEY] = Instrument.toKeyOfTicks(isBuy, ticks);
        fields[first + MAX_MAKER_KEY] =
                request.orderType == OrderType.MARKET ? Long.MAX_VALUE : Instrument.toKeyOfTicks(!isBuy, ticks);
        fields[first + SESSION_AND_QUANTITY] = (long) request.sessionId << Integer.SIZE | request.quantity;
    }

    public int getOwnBook(int index) {
        return books[2 * index];
    }

    public int getMakerBook(int index) {
        return books[2 * index + 1];
    }

    public long getOwnKey(int index) {
        return fields[index * FIELD_COUNT + OWN_KEY];
    }

    public long getMaxMakerKey(int index) {
        return fields[index * FIELD_COUNT + MAX_MAKER_KEY];
    }

    public int getSessionId(int index) {
        return (int) (fields[index * FIELD_COUNT + SESSION_AND_QUANTITY] >>> Integer.SIZE);
    }

    public int getQuantity(int index) {
        return (int) fields[index * FIELD_COUNT + SESSION_AND_QUANTITY];
    }

    long readLines() {
        long sum = 0;
        for (int index = 0; index < count * FIELD_COUNT; index += BitUtil.CACHE_LINE_LENGTH / Long.BYTES) {
            sum += fields[index];
        }
        return sum;
    }
}
