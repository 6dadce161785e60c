package io.holdfast.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** An instrument's tick sizes by price. Below its first row, the instrument's own tick size applies, which divides all others. */
public record TickTable(List<Row> rows) {
    public static final TickTable NONE = new TickTable(List.of());

    public static final int MAX_ROW_COUNT = 24;

    /** A row is two little-endian int64 in units of 1e-8. */
    public static final int ROW_LENGTH = 2 * Long.BYTES;

    /** Applies from {@code minPrice} up to that of the next row. */
    public record Row(long minPrice, long tickSize) {}

    public TickTable {
        rows = List.copyOf(rows);
    }

    public static TickTable decodeBytes(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
        List<Row> rows = new ArrayList<>();
        while (buffer.remaining() >= ROW_LENGTH) {
            rows.add(new Row(buffer.getLong(), buffer.getLong()));
        }
        return rows.isEmpty() ? NONE : new TickTable(rows);
    }

    /** Leaves {@code definition} at its first variable field. */
    public static TickTable decodeField(DefineInstrumentDecoder definition) {
        definition.sbeRewind().skipSymbol();
        byte[] bytes = new byte[definition.tickTableLength()];
        definition.getTickTable(bytes, 0, bytes.length);
        definition.sbeRewind();
        return decodeBytes(bytes);
    }

    public byte[] encodeBytes() {
        ByteBuffer buffer = ByteBuffer.allocate(rows.size() * ROW_LENGTH).order(LITTLE_ENDIAN);
        rows.forEach(row -> buffer.putLong(row.minPrice).putLong(row.tickSize));
        return buffer.array();
    }

    /** Writes the field that follows the symbol. */
    public DefineInstrumentEncoder encodeField(DefineInstrumentEncoder encoder) {
        byte[] bytes = encodeBytes();
        return encoder.putTickTable(bytes, 0, bytes.length);
    }

    public long findTickSize(long price, long baseTickSize) {
        for (int index = rows.size() - 1; index >= 0; index--) {
            if (rows.get(index).minPrice <= price) {
                return rows.get(index).tickSize;
            }
        }
        return baseTickSize;
    }

    /** Returns the highest price in whole ticks up to {@code price}. */
    public long roundPriceDown(long price, long baseTickSize) {
        long maxPrice = price;
        for (Row row : rows.reversed()) {
            long roundedPrice = maxPrice - maxPrice % row.tickSize;
            if (roundedPrice >= row.minPrice) {
                return roundedPrice;
            }
            maxPrice = Math.min(maxPrice, row.minPrice - 1);
        }
        return maxPrice - maxPrice % baseTickSize;
    }

    /** Returns the lowest price in whole ticks from {@code price} on. */
    public long roundPriceUp(long price, long baseTickSize) {
        long roundedPrice = Math.ceilDiv(price, baseTickSize) * baseTickSize;
        for (Row row : rows) {
            if (roundedPrice >= row.minPrice) {
                roundedPrice = Math.ceilDiv(Math.max(price, row.minPrice), row.tickSize) * row.tickSize;
            }
        }
        return roundedPrice;
    }

    /** Tells whether the prices rise, and each tick size is a multiple of the positive {@code baseTickSize}. */
    public boolean isValidFor(long baseTickSize) {
        long previousPrice = -1;
        for (Row row : rows) {
            if (row.minPrice <= previousPrice || row.tickSize <= 0 || row.tickSize % baseTickSize != 0) {
                return false;
            }
            previousPrice = row.minPrice;
        }
        return rows.size() <= MAX_ROW_COUNT;
    }
}
