package io.holdfast.engine.matching.table;

/** Maps texts to a positive int and two longs. A slot holds all of them in 64 bytes, so a lookup follows no reference. */
public final class TextMap {
    private static final int SLOT_LENGTH = 8;
    private static final int SLOTS_PER_TEXT = 2;

    // The text's five words come first.
    private static final int ID_AND_LENGTH = 5;
    private static final int FIRST_VALUE = 6;

    private long[] slots = new long[SLOTS_PER_TEXT * SLOT_LENGTH];
    private int textCount;

    /** Returns the slot of {@code text}, or the empty one at which it belongs. It is valid until the next put. */
    public int findSlot(Text text) {
        int slot = (text.hashCode() * SLOT_LENGTH) & (slots.length - 1);
        while (getId(slot) != 0 && !holdsText(slot, text)) {
            slot = (slot + SLOT_LENGTH) & (slots.length - 1);
        }
        return slot;
    }

    /** Returns 0 for an empty slot. */
    public int getId(int slot) {
        return (int) (slots[slot + ID_AND_LENGTH] >>> Integer.SIZE);
    }

    /** {@code index} is 0 or 1. */
    public long getValue(int slot, int index) {
        return slots[slot + FIRST_VALUE + index];
    }

    public void putText(Text text, int id, long firstValue, long secondValue) {
        int slot = findSlot(text);
        textCount += getId(slot) == 0 ? 1 : 0;
        long[] fields = {
            text.word0,
            text.word1,
            text.word2,
            text.word3,
            text.word4,
            (long) id << Integer.SIZE | text.length,
            firstValue,
            secondValue
        };
        System.arraycopy(fields, 0, slots, slot, SLOT_LENGTH);
        if (textCount > slots.length / (SLOTS_PER_TEXT * SLOT_LENGTH)) {
            growSlots();
        }
    }

    private boolean holdsText(int slot, Text text) {
        return ((slots[slot] ^ text.word0)
                        | (slots[slot + 1] ^ text.word1)
                        | (slots[slot + 2] ^ text.word2)
                        | (slots[slot + 3] ^ text.word3)
                        | (slots[slot + 4] ^ text.word4)
                        | ((int) slots[slot + ID_AND_LENGTH] ^ text.length))
                == 0;
    }

    private void growSlots() {
        long[] oldSlots = slots;
        slots = new long[2 * oldSlots.length];
        Text text = new Text();
        for (int slot = 0; slot < oldSlots.length; slot += SLOT_LENGTH) {
            if (oldSlots[slot + ID_AND_LENGTH] != 0) {
                text.word0 = oldSlots[slot];
                text.word1 = oldSlots[slot + 1];
                text.word2 = oldSlots[slot + 2];
                text.word3 = oldSlots[slot + 3];
                text.word4 = oldSlots[slot + 4];
                text.length = (int) oldSlots[slot + ID_AND_LENGTH];
                System.arraycopy(oldSlots, slot, slots, findSlot(text), SLOT_LENGTH);
            }
        }
    }
}
