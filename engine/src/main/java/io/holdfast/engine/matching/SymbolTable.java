package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.Text;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The heap copies of the instruments, by index and by symbol. A lookup probes one small array of primitives. */
final class SymbolTable {
    private static final int SLOTS_PER_INSTRUMENT = 4;

    /** The length is a power of two. Index 0 holds a placeholder, so that {@link #readInstruments} needs no test. */
    private Instrument[] instruments = {new Instrument(0, new Text(), 0, 1, 1, 0, 0, 0, true, 0, 0)};

    /** Open addressing. A slot holds an instrument's index, or 0. */
    private int[] slots = new int[SLOTS_PER_INSTRUMENT];

    private int count;
    private int scatteredCount;

    int getCount() {
        return count;
    }

    Instrument getInstrument(int index) {
        return instruments[index];
    }

    @Nullable
    Instrument findInstrument(Text symbol) {
        int index = slots[findSlot(symbol, symbol.hashCode())];
        return index == 0 ? null : instruments[index];
    }

    /** Loads a group's instruments into the CPU cache, with no branch on what it reads. The result is meaningless. */
    long readInstruments(RequestGroup group) {
        compactInstruments();
        long sum = 0;
        for (int index = 0; index < group.size; index++) {
            Instrument instrument = instruments[group.getInstrumentIndex(index)];
            sum += instrument.index()
                    + instrument.maxPrice()
                    + instrument.symbol().getLength();
        }
        return sum;
    }

    /** Replaces the instrument with the same index and symbol, or adds one with the next index. */
    void putInstrument(Instrument instrument) {
        if (instrument.index() == instruments.length) {
            instruments = Arrays.copyOf(instruments, 2 * instruments.length);
            slots = new int[SLOTS_PER_INSTRUMENT * instruments.length];
            for (int index = 1; index <= count; index++) {
                addToSlots(instruments[index]);
            }
        }
        instruments[instrument.index()] = instrument;
        addToSlots(instrument);
        count = Math.max(count, instrument.index());
        scatteredCount++;
    }

    /** Objects that were created between other commands lie on a page each. Copies that are made together share a few. */
    void compactInstruments() {
        if (scatteredCount > count / 4) {
            scatteredCount = 0;
            for (int index = 1; index <= count; index++) {
                instruments[index] = instruments[index].createCopy();
            }
        }
    }

    private void addToSlots(Instrument instrument) {
        slots[findSlot(instrument.symbol(), instrument.symbol().hashCode())] = instrument.index();
    }

    /** Returns the slot of {@code symbol}, or the empty one at which it belongs. */
    private int findSlot(Text symbol, int hash) {
        int slot = hash & (slots.length - 1);
        while (slots[slot] != 0 && !getInstrument(slots[slot]).symbol().equals(symbol)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }
}
