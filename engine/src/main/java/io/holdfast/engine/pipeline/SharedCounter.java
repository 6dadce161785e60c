package io.holdfast.engine.pipeline;

import java.util.concurrent.atomic.AtomicLongArray;

/** A counter that publishes its writer's earlier writes. It has its own cache lines, because other threads spin on it. */
public final class SharedCounter {
    private static final int INDEX = 16;

    private final AtomicLongArray cells = new AtomicLongArray(2 * INDEX);

    public long getValue() {
        return cells.getAcquire(INDEX);
    }

    public void setValue(long value) {
        cells.setRelease(INDEX, value);
    }

    boolean compareAndSet(long expectedValue, long value) {
        return cells.compareAndSet(INDEX, expectedValue, value);
    }
}
