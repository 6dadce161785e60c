package io.holdfast.consensus.storage;

import java.util.Arrays;

/** A map with ascending keys, in which a key stands for all keys up to the next. A lookup needs a key at or above the first. */
final class FloorMap {
    private static final int INITIAL_CAPACITY = 64;

    private long[] keys = new long[INITIAL_CAPACITY];
    private long[] values = new long[INITIAL_CAPACITY];
    private int size;

    void reset(long key, long value) {
        size = 0;
        append(key, value);
    }

    void append(long key, long value) {
        if (size == keys.length) {
            keys = Arrays.copyOf(keys, 2 * size);
            values = Arrays.copyOf(values, 2 * size);
        }
        keys[size] = key;
        values[size++] = value;
    }

    long getLastKey() {
        return keys[size - 1];
    }

    long getLastValue() {
        return values[size - 1];
    }

    long getFloorKey(long key) {
        return keys[findFloor(keys, key)];
    }

    long getValue(long key) {
        return values[findFloor(keys, key)];
    }

    /** Returns the last key whose value is at most {@code value}, or else the first key. Values must ascend. */
    long getKeyByValue(long value) {
        return keys[Math.max(0, findFloor(values, value))];
    }

    void removeAbove(long key) {
        size = findFloor(keys, key) + 1;
    }

    /** Removes what no lookup at or above {@code key} needs. */
    void removeBelow(long key) {
        int removedCount = findFloor(keys, key);
        size -= removedCount;
        System.arraycopy(keys, removedCount, keys, 0, size);
        System.arraycopy(values, removedCount, values, 0, size);
    }

    private int findFloor(long[] sorted, long target) {
        if (target >= sorted[size - 1]) {
            return size - 1;
        }
        int result = Arrays.binarySearch(sorted, 0, size, target);
        return result >= 0 ? result : -result - 2;
    }
}
