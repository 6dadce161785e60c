package io.holdfast.matcher.budget;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Decides which firms are suspended, because their refusals would fill a budget. Every matcher counts for itself, so a new leader
 * continues. One that has restarted counts from zero, which gives a firm two thirds of the remaining room once more.
 */
final class FirmSuspensions {
    /** Every gateway learns of a suspension, even if cancelling the firm's orders ends its restriction at once. */
    private static final long MIN_DURATION_NS = TimeUnit.SECONDS.toNanos(2);

    // The memory of a response's index entry, and that of a cancel's or replace's ClOrdID too.
    private static final int REPORT_MEMORY_BYTES = 8;
    private static final int GATEWAY_RESPONSE_MEMORY_BYTES = 24;
    private static final int CANCEL_MEMORY_BYTES = 80;

    /** Refusals that take this part of a budget do not wait for the next periodic update. */
    private static final double URGENT_FRACTION = 0.005;

    private static final byte EXEC_TYPE_REJECTED = '8';

    private final IntUnaryOperator firmIdsBySession;
    private final Int2ObjectHashMap<RefusalAccount> accountsByFirm = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Long> startTimesNsByFirm = new Int2ObjectHashMap<>();
    private final ReportDecoder report = new ReportDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private BitSet restrictedFirms = new BitSet();
    private StorageSize budget = StorageSize.UNLIMITED;
    private long venueBytes;

    // What refusals have stored since the last update.
    private final BitSet recentFirms = new BitSet();
    private long recentMemoryBytes;
    private long recentStoreBytes;

    FirmSuspensions(IntUnaryOperator firmIdsBySession) {
        this.firmIdsBySession = firmIdsBySession;
    }

    void onReport(int sessionId, DirectBuffer buffer, int offset, int length) {
        if (restrictedFirms.isEmpty()) {
            return;
        }
        if (report.wrapAndApplyHeader(buffer, offset, header).sessionId() != sessionId
                && Messages.isOrderEvent(report)) {
            // The copy for a drop copy takes only an index entry.
            return;
        }
        if (report.inboundSeqNum() != 0 && !Messages.isOrderEvent(report)) {
            countRefusal(sessionId, REPORT_MEMORY_BYTES, length);
        } else if (report.kind() != ReportKind.EXECUTION && report.inboundSeqNum() != 0) {
            countRefusal(sessionId, CANCEL_MEMORY_BYTES, length);
        } else if (report.execType() == EXEC_TYPE_REJECTED) {
            // A refused order keeps all of its fields in memory.
            countRefusal(sessionId, length, length);
        }
        venueBytes += length;
    }

    /** Counts a BusinessReject or a PendingNotice. */
    void onGatewayResponse(int sessionId, int length) {
        if (!restrictedFirms.isEmpty()) {
            countRefusal(sessionId, GATEWAY_RESPONSE_MEMORY_BYTES, length);
            venueBytes += length;
        }
    }

    /** Counts the ClOrdID of a request that its gateway has refused. */
    void onHeldRefusal(int sessionId) {
        countRefusal(sessionId, CANCEL_MEMORY_BYTES, /* storeBytes= */ 0);
    }

    /** The flood stops at the leader's threshold, which this matcher's own count may not quite reach. */
    void adoptSuspension(int firmId, long nowNs) {
        if (restrictedFirms.get(firmId)) {
            startTimesNsByFirm.putIfAbsent(firmId, Long.valueOf(nowNs));
        }
    }

    boolean isSuspended(int firmId) {
        return startTimesNsByFirm.containsKey(firmId);
    }

    boolean isEmpty() {
        return startTimesNsByFirm.isEmpty();
    }

    boolean isUpdateUrgent() {
        return recentMemoryBytes > URGENT_FRACTION * budget.memoryBytes()
                || recentStoreBytes > URGENT_FRACTION * budget.diskBytes();
    }

    /** A suspension, and the count of the firm's refusals, end with the firm's restriction. */
    void updateSuspensions(
            BitSet restrictedFirms, int firmCount, StorageDemand demand, StorageSize budget, long nowNs) {
        this.restrictedFirms = restrictedFirms;
        this.budget = budget;
        recentMemoryBytes = 0;
        recentStoreBytes = 0;
        accountsByFirm.keySet().removeIfInt(firmId -> !restrictedFirms.get(firmId));
        startTimesNsByFirm
                .entrySet()
                .removeIfInt((firmId, startNs) -> !restrictedFirms.get(firmId) && nowNs - startNs >= MIN_DURATION_NS);
        boolean hasUnrestrictedFirm = restrictedFirms.cardinality() < firmCount;
        // A firm that has stopped fills nothing, even if a snapshot or another firm takes the remaining room.
        accountsByFirm.forEachInt((firmId, account) -> {
            if (recentFirms.get(firmId)
                    && (account.wouldFillBudget(demand, budget, firmCount)
                            || (hasUnrestrictedFirm && account.wouldRestrictAllFirms(demand, budget, venueBytes)))) {
                startTimesNsByFirm.putIfAbsent(firmId, Long.valueOf(nowNs));
            }
        });
        recentFirms.clear();
    }

    private void countRefusal(int sessionId, int memoryBytes, int storeBytes) {
        int firmId = firmIdsBySession.applyAsInt(sessionId);
        if (!restrictedFirms.get(firmId)) {
            return;
        }
        RefusalAccount account = accountsByFirm.get(firmId);
        if (account == null) {
            account = new RefusalAccount(venueBytes);
            accountsByFirm.put(firmId, account);
        }
        account.addRefusal(memoryBytes, storeBytes);
        recentFirms.set(firmId);
        recentMemoryBytes += memoryBytes;
        recentStoreBytes += storeBytes;
    }
}
