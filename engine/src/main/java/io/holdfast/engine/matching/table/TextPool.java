package io.holdfast.engine.matching.table;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;

/**
 * Stores texts of a session, each with a non-zero owner value. A text takes one header word and its own words, and its
 * handle is its word index. Each size has a free list. A free text keeps its size, so the pool can be iterated.
 */
public final class TextPool {
    private static final int OWNER = 0;
    private static final int SESSION_AND_LENGTH = 4;
    private static final int NEXT_FREE = 8;
    private static final int LENGTH_BITS = 6;

    /** The highest session ID that fits in a header. */
    public static final int MAX_SESSION_ID = Integer.MAX_VALUE >>> LENGTH_BITS;

    /** Word 0 counts the allocated words, and word n heads the free list of n-word texts. */
    private static final int FIRST_HANDLE = Text.MAX_WORD_COUNT + 1;

    private static final int MAX_ALLOCATED_WORDS = Integer.MAX_VALUE - 1024;

    private final RecordTable words;

    public TextPool(StateMemory memory, String name) {
        words = new RecordTable(memory, name, Long.BYTES);
    }

    /** Tells whether no text was ever added. */
    public boolean isUnused() {
        return words.getInt(0, 0) == 0;
    }

    public boolean isFull() {
        return words.getInt(0, 0) > MAX_ALLOCATED_WORDS;
    }

    public int addText(int sessionId, Text text, int owner) {
        int wordCount = toStoredWordCount(text.length);
        int handle = words.getInt(wordCount, 0);
        if (handle != 0) {
            words.putInt(wordCount, 0, words.getInt(handle, NEXT_FREE));
        } else {
            handle = FIRST_HANDLE + words.addInt(0, 0, 1 + wordCount) - (1 + wordCount);
        }
        words.putInt(handle, OWNER, owner);
        words.putInt(handle, SESSION_AND_LENGTH, sessionId << LENGTH_BITS | text.length);
        for (int index = 0; index < Text.toWordCount(text.length); index++) {
            words.putLong(handle + 1 + index, 0, text.words[index]);
        }
        return handle;
    }

    /** Does nothing for handle 0. */
    public void freeText(int handle) {
        if (handle != 0) {
            int wordCount = toStoredWordCount(getLength(handle));
            words.putInt(handle, OWNER, 0);
            words.putInt(handle, NEXT_FREE, words.getInt(wordCount, 0));
            words.putInt(wordCount, 0, handle);
        }
    }

    /** Copies a text, or the empty text for handle 0, into {@code target} and returns {@code target}. */
    public Text loadText(int handle, Text target) {
        target.length = handle == 0 ? 0 : getLength(handle);
        for (int index = 0; index < Text.toWordCount(target.length); index++) {
            target.words[index] = words.getLong(handle + 1 + index, 0);
        }
        return target;
    }

    /** Returns 0 for a free text. */
    public int getOwner(int handle) {
        return words.getInt(handle, OWNER);
    }

    public int getSessionId(int handle) {
        return words.getInt(handle, SESSION_AND_LENGTH) >>> LENGTH_BITS;
    }

    /** Returns the handle after {@code handle}, free or not, or 0 at the end. Handle 0 starts the iteration. */
    public int getNextHandle(int handle) {
        int next = handle == 0 ? FIRST_HANDLE : handle + 1 + toStoredWordCount(getLength(handle));
        return next < FIRST_HANDLE + words.getInt(0, 0) ? next : 0;
    }

    /** Covers both cache lines of a text of up to 24 bytes, without reading its length. */
    public void prefetchText(int handle, PrefetchQueue queue) {
        if (handle != 0) {
            words.prefetchRecord(handle, queue);
            words.prefetchRecord(handle + 3, queue);
        }
    }

    private int getLength(int handle) {
        return words.getInt(handle, SESSION_AND_LENGTH) & ((1 << LENGTH_BITS) - 1);
    }

    /** An empty text still needs a word for {@link #NEXT_FREE}. */
    private static int toStoredWordCount(int length) {
        return Math.max(1, Text.toWordCount(length));
    }
}
