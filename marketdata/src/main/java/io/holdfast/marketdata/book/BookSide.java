package io.holdfast.marketdata.book;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongLongConsumer;

/** The price levels of one side of a book, best first, in sorted chunks, so that a change in a deep book moves few of them. */
public final class BookSide {
    private static final int MAX_CHUNK_LENGTH = 128;
    private static final int INITIAL_CHUNK_CAPACITY = 4;

    /** A price times {@code keySign} is its key, and the best price has the lowest key. */
    private final int keySign;

    /** Only a sole chunk may be empty. */
    private final List<Chunk> chunks = new ArrayList<>(List.of(new Chunk()));

    BookSide(boolean isBuy) {
        keySign = isBuy ? -1 : 1;
    }

    /** Returns a negative value if {@code price} is better than {@code otherPrice}. */
    public int comparePrices(long price, long otherPrice) {
        return Long.compare(price * keySign, otherPrice * keySign);
    }

    /** Returns 0 if there is no such level. */
    public long getQuantity(long price) {
        Chunk chunk = chunks.get(findChunkIndex(price * keySign));
        int index = chunk.findKey(price * keySign);
        return index < 0 ? 0 : chunk.quantities[index];
    }

    /** Passes the price and the quantity of up to {@code maxLevelCount} levels to {@code consumer}, best first. */
    public void forEachLevel(int maxLevelCount, LongLongConsumer consumer) {
        int remainingCount = maxLevelCount;
        for (int chunkIndex = 0; chunkIndex < chunks.size() && remainingCount > 0; chunkIndex++) {
            Chunk chunk = chunks.get(chunkIndex);
            for (int index = 0; index < chunk.length && remainingCount > 0; index++, remainingCount--) {
                consumer.accept(chunk.keys[index] * keySign, chunk.quantities[index]);
            }
        }
    }

    /** Returns the level's previous quantity. */
    long addQuantity(long price, long delta) {
        long key = price * keySign;
        int chunkIndex = findChunkIndex(key);
        Chunk chunk = chunks.get(chunkIndex);
        int index = chunk.findKey(key);
        if (index < 0) {
            chunk.insertLevel(-index - 1, key, delta);
            if (chunk.length == MAX_CHUNK_LENGTH) {
                chunks.add(chunkIndex + 1, chunk.splitOffUpperHalf());
            }
            return 0;
        }
        long previousQuantity = chunk.quantities[index];
        chunk.quantities[index] += delta;
        if (chunk.quantities[index] == 0) {
            chunk.removeLevel(index);
            if (chunk.length == 0 && chunks.size() > 1) {
                chunks.remove(chunkIndex);
            }
        }
        return previousQuantity;
    }

    /** Returns the last chunk that starts at or below {@code key}, or the first one. */
    private int findChunkIndex(long key) {
        int low = 0;
        for (int high = chunks.size() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (chunks.get(middle).keys[0] <= key) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private static final class Chunk {
        long[] keys = new long[INITIAL_CHUNK_CAPACITY];
        long[] quantities = new long[INITIAL_CHUNK_CAPACITY];
        int length;

        int findKey(long key) {
            return Arrays.binarySearch(keys, 0, length, key);
        }

        void insertLevel(int index, long key, long quantity) {
            if (length == keys.length) {
                keys = Arrays.copyOf(keys, 2 * length);
                quantities = Arrays.copyOf(quantities, 2 * length);
            }
            moveTail(index, index + 1);
            keys[index] = key;
            quantities[index] = quantity;
        }

        void removeLevel(int index) {
            moveTail(index + 1, index);
        }

        Chunk splitOffUpperHalf() {
            Chunk upper = new Chunk();
            upper.keys = Arrays.copyOfRange(keys, length / 2, length);
            upper.quantities = Arrays.copyOfRange(quantities, length / 2, length);
            upper.length = upper.keys.length;
            length /= 2;
            return upper;
        }

        private void moveTail(int fromIndex, int toIndex) {
            System.arraycopy(keys, fromIndex, keys, toIndex, length - fromIndex);
            System.arraycopy(quantities, fromIndex, quantities, toIndex, length - fromIndex);
            length += toIndex - fromIndex;
        }
    }
}
