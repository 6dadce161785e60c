package io.holdfast.engine.matching.table;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * Stores texts of a session, each with a non-zero owner value. A text takes one header word and its own words, and its
 * handle is its word index. Each size has a free list. A free text keeps its size, so the pool can be iterated.
 */
public final class TextPool extends RecordTable {
    private static final int OWNER = 0;
    private static final int SESSION_AND_LENGTH = 4;
    private static final int NEXT_FREE = 8;
    private static final int LENGTH_BITS = 6;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

    /** In the field of the session and the length. */
    private static final int MARK_FLAG = Integer.MIN_VALUE;

    /** The highest session ID that fits in a header. */
    public static final int MAX_SESSION_ID = Integer.MAX_VALUE >>> LENGTH_BITS;

    /** Word 0 counts the allocated words, and word n heads the free list of n-word texts. */
    private static final int FIRST_HANDLE = Text.MAX_WORD_COUNT + 1;

    /** The second half of word 0. Like that of a {@link RecordPool}, the count is a lower bound. */
    private static final int FREE_WORD_COUNT = 4;

    /** A text of up to 24 bytes, with its header. */
    private static final int TYPICAL_WORD_COUNT = 4;

    private static final int MAX_ALLOCATED_WORDS = Integer.MAX_VALUE - 1024;

    /** Queues what belongs to a text in another table. */
    public interface HandlePrefetcher {
        void prefetchHandle(int handle, PrefetchQueue queue);
    }

    /** By word count. */
    private final FreedHandles[] freedHandles = new FreedHandles[Text.MAX_WORD_COUNT + 1];

    /** How many texts of each word count were added since the last {@link #prefetchNewTexts}, which expects as many. */
    private final int[] addedCounts = new int[Text.MAX_WORD_COUNT + 1];

    /** With the header, of the longest text that was added between the last two calls of {@link #prefetchNewTexts}. */
    private int prefetchedWordCount = TYPICAL_WORD_COUNT;

    public TextPool(StateMemory memory, String name) {
        super(memory, name, Long.BYTES);
        Arrays.setAll(freedHandles, _ -> new FreedHandles());
        memory.addFreeByteSource(() -> (long) getInt(0, FREE_WORD_COUNT) * Long.BYTES);
        // A free text does not count, because it serves only one of its own size.
        memory.addGrowthLimitSource(() -> Math.max(0L, MAX_ALLOCATED_WORDS - getInt(0, 0)) * Long.BYTES);
    }

    /** Tells whether no text was ever added. */
    public boolean isUnused() {
        return getInt(0, 0) == 0;
    }

    public boolean isFull() {
        return getInt(0, 0) > MAX_ALLOCATED_WORDS;
    }

    public int addText(int sessionId, Text text, int owner) {
        int wordCount = toStoredWordCount(text.length);
        int handle = allocateWords(wordCount);
        long pointer = getWritePointer((long) handle * Long.BYTES, (1 + wordCount) * Long.BYTES);
        UnsafeApi.putInt(pointer + OWNER, owner);
        UnsafeApi.putInt(pointer + SESSION_AND_LENGTH, sessionId << LENGTH_BITS | text.length);
        storeWord(pointer, text, 0, text.word0);
        storeWord(pointer, text, 1, text.word1);
        storeWord(pointer, text, 2, text.word2);
        storeWord(pointer, text, 3, text.word3);
        storeWord(pointer, text, 4, text.word4);
        return handle;
    }

    /** Does nothing for handle 0. */
    public void freeText(int handle) {
        if (handle != 0) {
            int wordCount = toStoredWordCount(getLength(handle));
            putInt(handle, OWNER, 0);
            putInt(handle, NEXT_FREE, getInt(wordCount, 0));
            putInt(wordCount, 0, handle);
            addInt(0, FREE_WORD_COUNT, 1 + wordCount);
            freedHandles[wordCount].pushHandle(handle);
        }
    }

    /** Copies a text, or the empty text for handle 0, into {@code target} and returns {@code target}. */
    public Text loadText(int handle, Text target) {
        long pointer = getReadPointer((long) handle * Long.BYTES);
        target.length = handle == 0 ? 0 : UnsafeApi.getInt(pointer + SESSION_AND_LENGTH) & LENGTH_MASK;
        target.word0 = loadWord(pointer, target, 0);
        target.word1 = loadWord(pointer, target, 1);
        target.word2 = loadWord(pointer, target, 2);
        target.word3 = loadWord(pointer, target, 3);
        target.word4 = loadWord(pointer, target, 4);
        return target;
    }

    /** Tells whether {@code handle} holds {@code text} for {@code sessionId}. */
    public boolean holdsText(int handle, int sessionId, Text text) {
        long pointer = getReadPointer((long) handle * Long.BYTES);
        return (UnsafeApi.getInt(pointer + SESSION_AND_LENGTH) & ~MARK_FLAG) == (sessionId << LENGTH_BITS | text.length)
                && ((loadWord(pointer, text, 0) ^ text.word0)
                                | (loadWord(pointer, text, 1) ^ text.word1)
                                | (loadWord(pointer, text, 2) ^ text.word2)
                                | (loadWord(pointer, text, 3) ^ text.word3)
                                | (loadWord(pointer, text, 4) ^ text.word4))
                        == 0;
    }

    /** Returns 0 for a free text. */
    public int getOwner(int handle) {
        return getInt(handle, OWNER);
    }

    public int getSessionId(int handle) {
        return (getInt(handle, SESSION_AND_LENGTH) & ~MARK_FLAG) >>> LENGTH_BITS;
    }

    /** Each text has one bit for its user, which is clear in a new one. Release 0.3.0 cannot read a text that has it set. */
    public boolean isMarked(int handle) {
        return getInt(handle, SESSION_AND_LENGTH) < 0;
    }

    public void setMarked(int handle, boolean isMarked) {
        if (isMarked != isMarked(handle)) {
            putInt(handle, SESSION_AND_LENGTH, getInt(handle, SESSION_AND_LENGTH) ^ MARK_FLAG);
        }
    }

    /** Returns the handle after {@code handle}, free or not, or 0 at the end. Handle 0 starts the iteration. */
    public int getNextHandle(int handle) {
        int next = handle == 0 ? FIRST_HANDLE : handle + 1 + toStoredWordCount(getLength(handle));
        return next < getEndHandle() ? next : 0;
    }

    /** Covers both cache lines of a text that is no longer than the recent ones, without reading its length. */
    public void prefetchText(int handle, PrefetchQueue queue) {
        prefetchRecord(handle, queue);
        prefetchRecord(handle + prefetchedWordCount - 1, queue);
    }

    /** Queues the lines of up to {@code count} new texts of each size, and passes those that come from a free list to {@code reuse}. */
    public void prefetchNewTexts(int count, PrefetchQueue queue, HandlePrefetcher reuse) {
        int newWordCount = 0;
        for (int wordCount = 1; wordCount <= Text.MAX_WORD_COUNT; wordCount++) {
            if (addedCounts[wordCount] != 0) {
                prefetchedWordCount = Math.max(TYPICAL_WORD_COUNT, 1 + wordCount);
                FreedHandles freed = freedHandles[wordCount];
                int expectedCount = Math.min(count, 2 * addedCounts[wordCount]);
                int reusedCount = Math.min(freed.getCount(), expectedCount);
                for (int depth = 0; depth < reusedCount; depth++) {
                    prefetchText(freed.peekHandle(depth), queue);
                    reuse.prefetchHandle(freed.peekHandle(depth), queue);
                }
                newWordCount += (expectedCount - reusedCount) * (1 + wordCount);
                addedCounts[wordCount] = 0;
            }
        }
        prefetchRange((long) getEndHandle() * Long.BYTES, newWordCount * Long.BYTES, queue);
    }

    /** Returns the handle of the next text that does not come from a free list. */
    public int getEndHandle() {
        return FIRST_HANDLE + getInt(0, 0);
    }

    /** Returns the handle of a header with {@code wordCount} words after it. */
    private int allocateWords(int wordCount) {
        addedCounts[wordCount]++;
        int handle = getInt(wordCount, 0);
        if (handle == 0) {
            return FIRST_HANDLE + addInt(0, 0, 1 + wordCount) - (1 + wordCount);
        }
        removeFromFreeList(handle, wordCount);
        return handle;
    }

    private void removeFromFreeList(int handle, int wordCount) {
        freedHandles[wordCount].popHandle();
        putInt(wordCount, 0, getInt(handle, NEXT_FREE));
        putInt(0, FREE_WORD_COUNT, Math.max(0, getInt(0, FREE_WORD_COUNT) - (1 + wordCount)));
    }

    private static void storeWord(long pointer, Text text, int index, long word) {
        if (text.hasWord(index)) {
            UnsafeApi.putLong(pointer + (1L + index) * Long.BYTES, word);
        }
    }

    /** Reads past the end of a text only within the lines of {@link #prefetchText}. */
    private static long loadWord(long pointer, Text text, int index) {
        return index < TYPICAL_WORD_COUNT - 1 || text.hasWord(index)
                ? UnsafeApi.getLong(pointer + (1L + index) * Long.BYTES) & text.getWordMask(index)
                : 0;
    }

    public int getLength(int handle) {
        return getInt(handle, SESSION_AND_LENGTH) & LENGTH_MASK;
    }

    /** An empty text still needs a word for {@link #NEXT_FREE}. */
    private static int toStoredWordCount(int length) {
        return Math.max(1, (length + Long.BYTES - 1) >>> 3);
    }
}
