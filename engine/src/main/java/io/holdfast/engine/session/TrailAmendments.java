package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.Locator;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LateRunEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.UnclosedEpochEncoder;
import io.holdfast.protocol.sbe.UnsentRangeEncoder;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Each session's LateRun, UnsentRange and UnclosedEpoch records in the report store. Only the audit trail reads them. */
public final class TrailAmendments {
    /** Exceeds every cursor of {@link SequenceRuns#resolveTrail}, so that one request lists either. */
    public static final long FIRST_CURSOR = 1L << 62;

    private final LongListPool locators;
    private final ReportStore store;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    public TrailAmendments(StateMemory memory, ReportStore store) {
        this.locators = new LongListPool(memory, "trail.amendments");
        this.store = store;
    }

    /**
     * Passes on the locators of at most {@code maxItemCount} retained amendments.
     *
     * @param cursor {@link #FIRST_CURSOR}, and then the previous result, which is 0 at the end
     */
    public long listLocators(int sessionId, long cursor, int maxItemCount, LongConsumer consumer) {
        long firstIndex = Math.max(cursor - FIRST_CURSOR, findFirstRetainedIndex(sessionId));
        long endIndex = Math.min(firstIndex + maxItemCount, locators.getEndIndex(sessionId));
        for (long index = firstIndex; index < endIndex; index++) {
            consumer.accept(locators.getElement(sessionId, index));
        }
        return endIndex == locators.getEndIndex(sessionId) ? 0 : FIRST_CURSOR + endIndex;
    }

    /**
     * Returns an UnclosedEpoch for the current epoch if its gateway is lost, or has restarted and not yet committed its journal.
     * It is not stored, because the gateway's return ends the doubt. The buffer is valid until the next amendment.
     */
    public Optional<DirectBuffer> findCurrentUnclosedEpoch(SessionTable table, int sessionId) {
        // A restart without a trusted journal has stored its own UnclosedEpoch.
        boolean awaitsRecords = table.version.isAtLeast(ClusterVersion.V4)
                && table.mayHaveUncommittedRecords(sessionId)
                && (table.isLoggedOn(sessionId) ? !table.isServed(sessionId) : !table.rows.isUntrusted(sessionId));
        if (!awaitsRecords) {
            return Optional.empty();
        }
        int length = encodeUnclosedEpoch(
                sessionId,
                table.getEpoch(sessionId),
                table.getOwnerClientId(sessionId),
                table.getNextSeqNum(sessionId),
                SessionNumbering.MAX_SEQ_NUM,
                /* awaitsRecords= */ true);
        return Optional.of(new UnsafeBuffer(buffer, 0, length));
    }

    /** The caller sets the other fields, and then calls {@link #storeAmendment}. */
    LateRunEncoder beginLateRun(int sessionId) {
        return new LateRunEncoder().wrapAndApplyHeader(buffer, 0, header).sessionId(sessionId);
    }

    /** The caller names the runs or the epoch, and then calls {@link #storeAmendment}. */
    UnsentRangeEncoder beginUnsentRange(int sessionId, long firstSeqNum, long endSeqNum) {
        return new UnsentRangeEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .sessionId(sessionId)
                .firstSeqNum(firstSeqNum)
                .endSeqNum(endSeqNum)
                .firstRunIndex(0)
                .endRunIndex(0)
                .lateEpoch(0);
    }

    /** Returns the length for {@link #storeAmendment}. */
    int encodeUnclosedEpoch(
            int sessionId, int epoch, int clientId, long firstSeqNum, long endSeqNum, boolean awaitsRecords) {
        return new UnclosedEpochEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .sessionId(sessionId)
                .sessionEpoch(epoch)
                .gatewayIndex(clientId)
                .firstSeqNum(firstSeqNum)
                .endSeqNum(endSeqNum)
                .awaitsRecords(Messages.toFlag(awaitsRecords))
                .storedAtSeal(Flag.FALSE)
                .limit();
    }

    /** Stores the result of {@link #encodeUnclosedEpoch} for the day that is being sealed. */
    void storeUnclosedEpochAtSeal(int length) {
        new UnclosedEpochEncoder().wrap(buffer, Messages.HEADER_LENGTH).storedAtSeal(Flag.TRUE);
        storeForArchive(length);
    }

    /** Stores an amendment that {@link #listLocators} omits, and returns its locator. */
    long storeForArchive(int length) {
        // A replay by a later release must store the same bytes.
        header.version(ClusterVersion.V4);
        return store.appendMessage(buffer, 0, length);
    }

    void storeAmendment(int sessionId, int length) {
        locators.trimList(sessionId, findFirstRetainedIndex(sessionId));
        locators.appendElement(sessionId, storeForArchive(length));
    }

    private long findFirstRetainedIndex(int sessionId) {
        long reclaimPosition = store.getSegments().getReclaimPosition();
        long low = locators.getStartIndex(sessionId);
        long high = locators.getEndIndex(sessionId);
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (Locator.getPosition(locators.getElement(sessionId, middle)) < reclaimPosition) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
