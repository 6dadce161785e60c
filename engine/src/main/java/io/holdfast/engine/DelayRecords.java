package io.holdfast.engine;

import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.ReportStore;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The gateways' FailoverDelays, or their CommitDelays: each is appended to the store for the archive, and the latest are kept for the audit. */
public final class DelayRecords {
    /** Covers the retained days at one failover every two minutes on twelve gateways, or 22 minutes of slow commits. */
    private static final int CAPACITY = 1 << 16;

    private static final int ROW_SIZE = 64;
    private static final long COUNT_ADDRESS = 0;

    // Each in the schema version that introduced it.
    private static final int FAILOVER_DELAY_LENGTH = 36;
    private static final int COMMIT_DELAY_LENGTH = 44;

    private final PagedRegion region;
    private final ReportStore store;
    private final int messageLength;

    private DelayRecords(PagedRegion region, ReportStore store, int messageLength) {
        this.region = region;
        this.messageLength = messageLength;
        this.store = store;
    }

    static DelayRecords openFailoverDelays(StateMemory memory, ReportStore store) {
        return new DelayRecords(memory.getRegion("failover-delays"), store, FAILOVER_DELAY_LENGTH);
    }

    static DelayRecords openCommitDelays(StateMemory memory, ReportStore store) {
        return new DelayRecords(memory.getRegion("commit-delays"), store, COMMIT_DELAY_LENGTH);
    }

    public int getCount() {
        return (int) Math.min(CAPACITY, region.getLong(COUNT_ADDRESS));
    }

    /** Writes a record, and returns its length. The oldest has {@code index} 0. */
    public int encodeDelay(int index, MutableDirectBuffer buffer) {
        region.getBytes(toAddress(region.getLong(COUNT_ADDRESS) - getCount() + index), buffer, 0, messageLength);
        return messageLength;
    }

    void addDelay(DirectBuffer buffer, int offset) {
        long count = region.getLong(COUNT_ADDRESS);
        region.putBytes(toAddress(count), buffer, offset, messageLength);
        region.putLong(COUNT_ADDRESS, count + 1);
        store.appendMessage(buffer, offset, messageLength);
    }

    private static long toAddress(long number) {
        return (1 + number % CAPACITY) * ROW_SIZE;
    }
}
