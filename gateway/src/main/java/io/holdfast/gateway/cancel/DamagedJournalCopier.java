package io.holdfast.gateway.cancel;

import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.cancel.CopyStore;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Moves the held requests after the journal's damage to the gateway's own {@link CopyStore}. The leader can defer a copy until
 * its destroyed predecessor arrives from another node, whereas an entry of the record stream would block every session.
 */
final class DamagedJournalCopier {
    /** After this long without a stored batch, as on a full disk, the remaining requests stay in the record stream. */
    private static final long STORE_TIMEOUT_NS = 2_000_000_000L;

    /** Below the unwritten bytes from which a store drops batches. */
    private static final int MAX_WRITE_LENGTH = 512 * 1024;

    private final RecordStream records;
    private final CopyStore store;
    private final int gatewayIndex;

    /** The length of the entries whose batch is being stored, or 0. */
    private int entriesLength;

    private long batchStartNs;
    private boolean isStored;

    DamagedJournalCopier(RecordStream records, CopyStore store, int gatewayIndex) {
        this.records = records;
        this.store = store;
        this.gatewayIndex = gatewayIndex;
    }

    /** Returns false once no more requests can be moved. Requires {@link RecordStream#isWaitingAtDamage}. */
    boolean continueCopying(long nowNs) {
        if (entriesLength == 0) {
            storeBatch(records.readUntransmittedEntries(), nowNs);
        } else if (isStored) {
            records.skipEntries(entriesLength);
            entriesLength = 0;
        }
        return entriesLength == 0 || nowNs - batchStartNs < STORE_TIMEOUT_NS;
    }

    private void storeBatch(DirectBuffer entries, long nowNs) {
        UnsafeBuffer batch = new UnsafeBuffer(new byte[CopyStore.MAX_BATCH_LENGTH]);
        int batchLength = 0;
        while (entriesLength < Math.min(entries.capacity(), MAX_WRITE_LENGTH)) {
            int entryLength = LENGTH_PREFIX_SIZE + entries.getInt(entriesLength);
            if (Messages.getTemplateId(entries, entriesLength + LENGTH_PREFIX_SIZE) == HeldRequestDecoder.TEMPLATE_ID) {
                if (batchLength + entryLength > batch.capacity()) {
                    store.addBatch(gatewayIndex, Arrays.copyOf(batch.byteArray(), batchLength), () -> {});
                    batchLength = 0;
                }
                batch.putBytes(batchLength, entries, entriesLength, entryLength);
                batchLength += entryLength;
            }
            entriesLength += entryLength;
        }
        batchStartNs = nowNs;
        isStored = batchLength == 0;
        if (!isStored) {
            store.addBatch(gatewayIndex, Arrays.copyOf(batch.byteArray(), batchLength), () -> isStored = true);
        }
    }
}
