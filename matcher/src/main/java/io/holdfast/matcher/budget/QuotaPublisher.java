package io.holdfast.matcher.budget;

import io.holdfast.engine.Engine;
import io.holdfast.engine.MessageConsumer;
import io.holdfast.engine.budget.StorageQuota;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BudgetStateEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SetStorageQuotaEncoder;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.agrona.ExpandableArrayBuffer;

/** The leader's part: it keeps the quota in the log current, and tells the gateways which sessions that restricts. */
final class QuotaPublisher {
    private static final long BROADCAST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SetStorageQuotaEncoder command = new SetStorageQuotaEncoder();
    private final BudgetStateEncoder budgetState = new BudgetStateEncoder();
    private final Engine engine;
    private final Proposer proposer;
    private final MessageConsumer gateways;

    private long commandEntryNumber;
    private long nextBroadcastNs = Long.MIN_VALUE;

    QuotaPublisher(Engine engine, Proposer proposer, MessageConsumer gateways) {
        this.engine = engine;
        this.proposer = proposer;
        this.gateways = gateways;
    }

    /** Returns false if the entry had no room for a command that is due. */
    boolean proposeQuota(double usedFraction) {
        long quota = QuotaPolicy.computeQuota(usedFraction, this::countRetainedReports);
        if (!QuotaPolicy.isChangeDue(engine.getVenue().getStorageQuota().getMaxReportCount(), quota)
                || !proposer.isSettled(commandEntryNumber)) {
            return true;
        }
        int length = command.wrapAndApplyHeader(buffer, 0, header)
                .maxReportCount(quota)
                .limit();
        if (!proposer.appendCommand(buffer, 0, length)) {
            return false;
        }
        commandEntryNumber = proposer.getGatheredEntryNumber();
        return true;
    }

    void broadcastRestrictions(BitSet restrictedSessions, double usedFraction, long nowNs) {
        if (restrictedSessions.isEmpty() || nowNs < nextBroadcastNs) {
            return;
        }
        nextBroadcastNs = nowNs + BROADCAST_INTERVAL_NS;
        byte[] bitmap = restrictedSessions.toByteArray();
        int length = budgetState
                .wrapAndApplyHeader(buffer, 0, header)
                .exhausted(Messages.toFlag(usedFraction >= QuotaPolicy.EXHAUSTED_FRACTION))
                .putRestrictedSessions(bitmap, 0, bitmap.length)
                .limit();
        gateways.onMessage(buffer, 0, length);
    }

    /** A drop copy refers to the reports of other sessions, and stores none. */
    private long countRetainedReports() {
        StorageQuota quota = engine.getVenue().getStorageQuota();
        long reportCount = 0;
        for (int sessionId = engine.getSessions().getSessionCount() - 1; sessionId >= 0; sessionId--) {
            reportCount += engine.getSessions().isDropCopy(sessionId) ? 0 : quota.countRetainedReports(sessionId);
        }
        return reportCount;
    }
}
