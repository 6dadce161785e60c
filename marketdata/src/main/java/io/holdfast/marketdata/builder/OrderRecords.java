package io.holdfast.marketdata.builder;

import java.util.Arrays;
import java.util.BitSet;

/** Records of orders, named by a slot, in pages that are copied on write. So a copy of all records costs one reference a page. */
final class OrderRecords {
    // Indexes of a record's ints. The first two fields are longs.
    static final int ORDER_ID = 0;
    static final int PRICE = 2;
    static final int QUANTITY = 4;
    static final int SCOPE = 5;
    static final int SESSION_ID = 6;
    static final int PREVIOUS_IN_TIME = 7;
    static final int NEXT_IN_TIME = 8;
    static final int PREVIOUS_IN_SCOPE = 9;
    static final int NEXT_IN_SCOPE = 10;

    private static final int RECORD_LENGTH = 11;
    private static final int RECORDS_PER_PAGE = 128;

    private int[][] pages = {};

    /** The pages that no copy shares. */
    private final BitSet writablePages = new BitSet();

    /** Returns a copy that later writes to this object leave as it is. */
    OrderRecords copyRecords() {
        OrderRecords copy = new OrderRecords();
        copy.pages = pages.clone();
        writablePages.clear();
        return copy;
    }

    int getInt(int slot, int field) {
        return pages[slot / RECORDS_PER_PAGE][toIndex(slot, field)];
    }

    long getLong(int slot, int field) {
        return (long) getInt(slot, field) << Integer.SIZE | Integer.toUnsignedLong(getInt(slot, field + 1));
    }

    void setInt(int slot, int field, int value) {
        int pageIndex = slot / RECORDS_PER_PAGE;
        if (!writablePages.get(pageIndex)) {
            makeWritable(pageIndex);
        }
        pages[pageIndex][toIndex(slot, field)] = value;
    }

    void setLong(int slot, int field, long value) {
        setInt(slot, field, (int) (value >>> Integer.SIZE));
        setInt(slot, field + 1, (int) value);
    }

    private void makeWritable(int pageIndex) {
        if (pageIndex >= pages.length) {
            pages = Arrays.copyOf(pages, 2 * pageIndex + 1);
        }
        int[] page = pages[pageIndex];
        pages[pageIndex] = page == null ? new int[RECORDS_PER_PAGE * RECORD_LENGTH] : page.clone();
        writablePages.set(pageIndex);
    }

    private static int toIndex(int slot, int field) {
        return slot % RECORDS_PER_PAGE * RECORD_LENGTH + field;
    }
}
