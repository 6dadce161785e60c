package io.holdfast.engine.matching.table;

import org.agrona.collections.Hashing;

/** Maps texts to a positive int and two longs. For a text of one word, a slot of 32 bytes holds all of them. */
public final class TextMap {
    private static final int SLOT_LENGTH = 4;
    private static final int SLOTS_PER_TEXT = 2;

    private static final int ID_AND_LENGTH = 0;
    private static final int FIRST_VALUE = 1;
    private static final int FIRST_WORD = 3;

    private long[] slots = new long[SLOTS_PER_TEXT * SLOT_LENGTH];
    /** The other four words of each slot's text, which a lookup of a short text does not read. */
    private long[] laterWords = new long[slots.length];

    private int textCount;

    /** Returns the slot of {@code text}, or the empty one at which it belongs. It is valid until the next put. */
    public int findSlot(Text text) {
        int slot = (computeHash(text) * SLOT_LENGTH) & (slots.length - 1);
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
        long[] fields = {(long) id << Integer.SIZE | text.length, firstValue, secondValue, text.word0};
        System.arraycopy(fields, 0, slots, slot, SLOT_LENGTH);
        System.arraycopy(new long[] {text.word1, text.word2, text.word3, text.word4}, 0, laterWords, slot, SLOT_LENGTH);
        if (textCount > slots.length / (SLOTS_PER_TEXT * SLOT_LENGTH)) {
            growSlots();
        }
    }

    private static int computeHash(Text text) {
        return text.hasWord(1) ? text.hashCode() : Hashing.hash(text.word0);
    }

    private boolean holdsText(int slot, Text text) {
        return slots[slot + FIRST_WORD] == text.word0
                && (int) slots[slot + ID_AND_LENGTH] == text.length
                && (!text.hasWord(1) || holdsLaterWords(slot, text));
    }

    private boolean holdsLaterWords(int slot, Text text) {
        return laterWords[slot] == text.word1
                && laterWords[slot + 1] == text.word2
                && laterWords[slot + 2] == text.word3
                && laterWords[slot + 3] == text.word4;
    }

    private void growSlots() {
        long[] oldSlots = slots;
        long[] oldWords = laterWords;
        slots = new long[2 * oldSlots.length];
        laterWords = new long[slots.length];
        Text text = new Text();
        for (int slot = 0; slot < oldSlots.length; slot += SLOT_LENGTH) {
            if (oldSlots[slot + ID_AND_LENGTH] != 0) {
                text.word0 = oldSlots[slot + FIRST_WORD];
                text.word1 = oldWords[slot];
                text.word2 = oldWords[slot + 1];
                text.word3 = oldWords[slot + 2];
                text.word4 = oldWords[slot + 3];
                text.length = (int) oldSlots[slot + ID_AND_LENGTH];
                int newSlot = findSlot(text);
                System.arraycopy(oldSlots, slot, slots, newSlot, SLOT_LENGTH);
                System.arraycopy(oldWords, slot, laterWords, newSlot, SLOT_LENGTH);
            }
        }
    }
}
