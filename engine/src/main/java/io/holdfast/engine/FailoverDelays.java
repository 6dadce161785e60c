package io.holdfast.engine;

import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.ReportStore;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The gateways' FailoverDelays: each is appended to the store for the archive, and the latest are kept for the audit. */
public final class FailoverDelays {
    /** Covers the retained days at one failover every two minutes on twelve gateways. */
    private static final int CAPACITY = 1 << 16;

    private static final int ROW_SIZE = 64;
    private static final long COUNT_ADDRESS = 0;

    /** Of a FailoverDelay of schema version 3. */
    private static final int MESSAGE_LENGTH = 36;

    private final PagedRegion region;
    private final ReportStore store;

    FailoverDelays(StateMemory memory, ReportStore store) {
        this.region = memory.getRegion("failover-delays");
        this.store = store;
    }

    public int getCount() {
        return (int) Math.min(CAPACITY, region.getLong(COUNT_ADDRESS));
    }

    /** Writes a FailoverDelay, and returns its length. The oldest has {@code index} 0. */
    public int encodeDelay(int index, MutableDirectBuffer buffer) {
        region.getBytes(toAddress(region.getLong(COUNT_ADDRESS) - getCount() + index), buffer, 0, MESSAGE_LENGTH);
        return MESSAGE_LENGTH;
    }

    void addDelay(DirectBuffer buffer, int offset) {
        long count = region.getLong(COUNT_ADDRESS);
        region.putBytes(toAddress(count), buffer, offset, MESSAGE_LENGTH);
        region.putLong(COUNT_ADDRESS, count + 1);
        store.appendMessage(buffer, offset, MESSAGE_LENGTH);
    }

    private static long toAddress(long number) {
        return (1 + number % CAPACITY) * ROW_SIZE;
    }
}
