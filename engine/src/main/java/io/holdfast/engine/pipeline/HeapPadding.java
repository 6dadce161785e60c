package io.holdfast.engine.pipeline;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.BitUtil;

/**
 * Keeps the objects of different threads off each other's cache lines. Objects lie in the order of their allocation, and a
 * collection mostly preserves that while the padding is reachable.
 */
public final class HeapPadding {
    private final List<byte[]> paddings = new ArrayList<>();

    public <T> T createPadded(Supplier<T> factory) {
        addPadding();
        T value = factory.get();
        addPadding();
        return value;
    }

    private void addPadding() {
        paddings.add(new byte[2 * BitUtil.CACHE_LINE_LENGTH]);
    }
}
