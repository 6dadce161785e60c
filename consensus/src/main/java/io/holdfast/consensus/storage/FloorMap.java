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

    /** Returns the first key after {@code key} whose value lies outside the given ones, or else the maximum. */
    long findKeyOutside(long key, long minValue, long endValue) {
        for (int slot = findFloor(keys, key) + 1; slot < size; slot++) {
            if (values[slot] < minValue || values[slot] >= endValue) {
                return keys[slot];
            }
        }
        return Long.MAX_VALUE;
    }

    /** Gives the keys from {@code fromKey} to {@code toKey} the values that they have in {@code source}. */
    void copyRange(FloorMap source, long fromKey, long toKey) {
        FloorMap merged = new FloorMap();
        if (keys[0] < fromKey) {
            merged.appendRange(this, keys[0], fromKey - 1);
        }
        merged.appendRange(source, fromKey, toKey);
        merged.appendRange(this, toKey + 1, Long.MAX_VALUE);
        keys = merged.keys;
        values = merged.values;
        size = merged.size;
    }

    /** Takes the keys of {@code source}, each with the lowest value from that key on. */
    void copySuffixMinimums(FloorMap source) {
        keys = source.keys.clone();
        values = source.values.clone();
        size = source.size;
        for (int slot = size - 2; slot >= 0; slot--) {
            values[slot] = Math.min(values[slot], values[slot + 1]);
        }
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

    private void appendRange(FloorMap source, long fromKey, long toKey) {
        for (int slot = source.findFloor(source.keys, fromKey);
                slot < source.size && source.keys[slot] <= toKey;
                slot++) {
            if (size == 0 || getLastValue() != source.values[slot]) {
                append(Math.max(fromKey, source.keys[slot]), source.values[slot]);
            }
        }
    }

    private int findFloor(long[] sorted, long target) {
        if (target >= sorted[size - 1]) {
            return size - 1;
        }
        int result = Arrays.binarySearch(sorted, 0, size, target);
        return result >= 0 ? result : -result - 2;
    }
}
