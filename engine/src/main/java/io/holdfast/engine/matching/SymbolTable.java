package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.Text;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The heap copies of the instruments, by index and by symbol. A lookup probes one small array of primitives. */
final class SymbolTable {
    private static final int SLOTS_PER_INSTRUMENT = 4;

    /** Instrument n is at n - 1. The length is a power of two. */
    private Instrument[] instruments = new Instrument[1];

    /** Open addressing. A slot holds an instrument's index, or 0. */
    private int[] slots = new int[SLOTS_PER_INSTRUMENT];

    private int count;

    int getCount() {
        return count;
    }

    Instrument getInstrument(int index) {
        return instruments[index - 1];
    }

    @Nullable
    Instrument findInstrument(Text symbol) {
        int index = slots[findSlot(symbol)];
        return index == 0 ? null : getInstrument(index);
    }

    /** Replaces the instrument with the same index and symbol, or adds one with the next index. */
    void putInstrument(Instrument instrument) {
        if (instrument.index() > instruments.length) {
            instruments = Arrays.copyOf(instruments, 2 * instruments.length);
            slots = new int[SLOTS_PER_INSTRUMENT * instruments.length];
            for (int index = 1; index <= count; index++) {
                slots[findSlot(getInstrument(index).symbol())] = index;
            }
        }
        instruments[instrument.index() - 1] = instrument;
        slots[findSlot(instrument.symbol())] = instrument.index();
        count = Math.max(count, instrument.index());
    }

    /** Returns the slot of {@code symbol}, or the empty one at which it belongs. */
    private int findSlot(Text symbol) {
        int slot = symbol.hashCode() & (slots.length - 1);
        while (slots[slot] != 0 && !getInstrument(slots[slot]).symbol().equals(symbol)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
