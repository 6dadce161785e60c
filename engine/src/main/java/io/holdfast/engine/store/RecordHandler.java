package io.holdfast.engine.store;

import org.agrona.DirectBuffer;

/** Receives verified records, header included. */
@FunctionalInterface
interface RecordHandler {
    void onRecord(long locator, DirectBuffer buffer, int offset);
}
