package io.holdfast.engine.memory;

import org.agrona.DirectBuffer;

/** Receives each non-zero page of a {@link MemoryCapture} once, in any order. */
@FunctionalInterface
public interface PageSink {
    void onPage(int regionIndex, long address, DirectBuffer buffer, int offset);
}
