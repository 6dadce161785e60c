package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.matching.table.TextMap;
import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.TickTable;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The heap copies of the instruments, by index and by symbol.  */
final class SymbolTable {
    private final TextMap indexes = new TextMap();

    /** The length is a power of two. Index 0 holds a placeholder, so that {@code RequestGroup.readInstruments} needs no test. */
    private Instrument[] instruments = {
        new Instrument(
                0,
                new Text(),
                0,
                1,
                1,
                0,
                0,
                0,
                true,
                false,
                false,
                0,
                0,
                0,
                InstrumentIdentifiers.NONE,
                TickTable.NONE)
    };

    /** The indexes of the instruments whose symbol a later one has too. See {@link SymbolLoss}. */
    private final BitSet supersededIndexes = new BitSet();

    private int count;
    private long putCount;

    long getPutCount() {
        return putCount;
    }

    int getCount() {
        return count;
    }

    boolean isSuperseded(int index) {
        return supersededIndexes.get(index);
    }

    int countSymbols() {
        return count - supersededIndexes.cardinality();
    }

    /** Returns the index of the instrument at {@code position}, counted from 0 among those that are not superseded. */
    int findIndexAt(int position) {
        int index = position + 1;
        for (int superseded = supersededIndexes.nextSetBit(0);
                superseded >= 0 && superseded <= index;
                superseded = supersededIndexes.nextSetBit(superseded + 1)) {
            index++;
        }
        return index;
    }

    Instrument getInstrument(int index) {
        return instruments[index];
    }

    @Nullable
    Instrument findInstrument(Text symbol) {
        int index = indexes.getId(indexes.findSlot(symbol));
        return index == 0 ? null : instruments[index];
    }

    /** Replaces an instrument by one in another phase. The decode stage need not learn of that, so it is not counted. */
    void replaceInstrument(Instrument instrument) {
        instruments[instrument.index()] = instrument;
    }

    /** Replaces the instrument with the same index and symbol, or adds one with the next index. */
    void putInstrument(Instrument instrument) {
        if (instrument.index() == instruments.length) {
            instruments = Arrays.copyOf(instruments, 2 * instruments.length);
        }
        instruments[instrument.index()] = instrument;
        Instrument previous = findInstrument(instrument.symbol());
        if (previous != null && previous.index() != instrument.index()) {
            supersededIndexes.set(previous.index());
        }
        indexes.putText(instrument.symbol(), instrument.index(), 0, 0);
        putCount++;
        count = Math.max(count, instrument.index());
    }
}
