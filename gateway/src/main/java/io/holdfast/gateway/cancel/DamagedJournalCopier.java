package io.holdfast.gateway.cancel;

import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.cancel.CopyStore;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Moves the held requests after the journal's damage to the gateway's own {@link CopyStore} or, if its disk fails, to those of the other
 * nodes. The leader can defer a copy until its destroyed predecessor arrives from another node, whereas an entry of the record stream
 * would block every session.
 */
final class DamagedJournalCopier {
    private static final long STORE_TIMEOUT_NS = 2_000_000_000L;

    /** Below the unwritten bytes from which a store drops batches. */
    private static final int MAX_WRITE_LENGTH = 512 * 1024;

    private final RecordStream records;
    private final CopyStore store;
    private final CopySender sender;
    private final int gatewayIndex;

    /** The length of the entries whose batch is being stored, or 0. */
    private int entriesLength;

    /** Falls with each batch, and stays above the IDs of {@link CopyBacklog}. */
    private long batchId = Long.MAX_VALUE;

    private byte[] lastBatch = {};
    private long batchStartNs;
    private long resendNs;
    private boolean isStored;
    private boolean isOwnDiskFailing;

    DamagedJournalCopier(RecordStream records, CopyStore store, CopySender sender, int gatewayIndex) {
        this.records = records;
        this.store = store;
        this.sender = sender;
        this.gatewayIndex = gatewayIndex;
    }

    /** Returns false while no node has stored a batch within the timeout. Requires {@link RecordStream#isWaitingAtDamage}. */
    boolean continueCopying(long nowNs) {
        if (entriesLength > 0 && isStored) {
            records.skipEntries(entriesLength);
            entriesLength = 0;
            return true;
        }
        if (!isOwnDiskFailing && (records.isJournalBypassed() || isStoreLate(nowNs))) {
            isOwnDiskFailing = true;
            store.cancelWrites(gatewayIndex);
            entriesLength = 0;
        }
        if (entriesLength == 0) {
            storeBatch(records.readUntransmittedEntries(), nowNs);
        }
        // A holder may drop a batch, and confirms only the last of those that it writes together.
        if (isOwnDiskFailing && !isStored && nowNs - resendNs >= 0) {
            resendNs = nowNs + Deadlines.COPY_STORE_TIMEOUT_NS;
            sender.sendEarlierCopies(lastBatch, batchId);
        }
        return !isStoreLate(nowNs);
    }

    void onStored(long storedBatchId) {
        isStored |= storedBatchId == batchId;
    }

    private boolean isStoreLate(long nowNs) {
        return entriesLength > 0 && nowNs - batchStartNs >= STORE_TIMEOUT_NS;
    }

    private void storeBatch(DirectBuffer entries, long nowNs) {
        UnsafeBuffer batch = new UnsafeBuffer(new byte[CopyStore.MAX_BATCH_LENGTH]);
        int batchLength = 0;
        while (entriesLength < Math.min(entries.capacity(), MAX_WRITE_LENGTH)) {
            int entryLength = LENGTH_PREFIX_SIZE + entries.getInt(entriesLength);
            if (Messages.getTemplateId(entries, entriesLength + LENGTH_PREFIX_SIZE) == HeldRequestDecoder.TEMPLATE_ID) {
                if (batchLength + entryLength > batch.capacity()) {
                    if (isOwnDiskFailing) {
                        break;
                    }
                    store.addBatch(gatewayIndex, Arrays.copyOf(batch.byteArray(), batchLength), () -> {});
                    batchLength = 0;
                }
                batch.putBytes(batchLength, entries, entriesLength, entryLength);
                batchLength += entryLength;
            }
            entriesLength += entryLength;
        }
        long newBatchId = --batchId;
        lastBatch = Arrays.copyOf(batch.byteArray(), batchLength);
        batchStartNs = nowNs;
        resendNs = nowNs;
        isStored = batchLength == 0;
        if (!isStored && !isOwnDiskFailing) {
            store.addBatch(gatewayIndex, lastBatch, () -> onStored(newBatchId));
        }
    }
}
