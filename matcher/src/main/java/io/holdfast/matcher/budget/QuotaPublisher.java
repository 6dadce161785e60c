package io.holdfast.matcher.budget;

import io.holdfast.config.FairShare;
import io.holdfast.engine.Engine;
import io.holdfast.engine.MessageConsumer;
import io.holdfast.engine.budget.StorageQuota;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BudgetStateEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RefuseStatusJobsEncoder;
import io.holdfast.protocol.sbe.SetStorageQuotaEncoder;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.agrona.ExpandableArrayBuffer;

/** The leader's part: it tells the gateways which sessions are restricted, and the log whether all are. */
final class QuotaPublisher {
    /** How often a BudgetState without restrictions is sent. */
    private static final long IDLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SetStorageQuotaEncoder command = new SetStorageQuotaEncoder();
    private final BudgetStateEncoder budgetState = new BudgetStateEncoder();
    private final Engine engine;
    private final Proposer proposer;
    private final MessageConsumer gateways;

    private long commandEntryNumber;
    private long refusalEntryNumber;
    private long nextIdleBroadcastNs = Long.MIN_VALUE;

    QuotaPublisher(Engine engine, Proposer proposer, MessageConsumer gateways) {
        this.engine = engine;
        this.proposer = proposer;
        this.gateways = gateways;
    }

    /** Returns false if the entry had no room for a command that is due. */
    boolean proposeQuota(boolean isExhausted) {
        long quota = isExhausted ? 0 : StorageQuota.UNLIMITED;
        if (engine.getVenue().getStorageQuota().getMaxReportCount() == quota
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

    /** Ends the answers that the sessions requested before their restriction. Those that do not fit follow at the next call. */
    void refuseStatusJobs(BitSet restrictedSessions) {
        if (engine.getActiveVersion() < ClusterVersion.V4 || !proposer.isSettled(refusalEntryNumber)) {
            return;
        }
        restrictedSessions.stream().filter(engine.getSessions()::hasStatusJobs).forEach(sessionId -> {
            int length = new RefuseStatusJobsEncoder()
                    .wrapAndApplyHeader(buffer, 0, header)
                    .sessionId(sessionId)
                    .limit();
            if (proposer.appendCommand(buffer, 0, length)) {
                refusalEntryNumber = proposer.getGatheredEntryNumber();
            }
        });
    }

    void broadcastRestrictions(BitSet restrictedSessions, double usedFraction, long maxBacklogBytes, long nowNs) {
        if (restrictedSessions.isEmpty() && nowNs < nextIdleBroadcastNs) {
            return;
        }
        nextIdleBroadcastNs = restrictedSessions.isEmpty() ? nowNs + IDLE_INTERVAL_NS : nowNs;
        byte[] bitmap = restrictedSessions.toByteArray();
        int length = budgetState
                .wrapAndApplyHeader(buffer, 0, header)
                .exhausted(Messages.toFlag(usedFraction >= FairShare.EXHAUSTED_FRACTION))
                .critical(Messages.toFlag(usedFraction >= FairShare.CRITICAL_FRACTION))
                .maxBacklogBytes(maxBacklogBytes)
                .putRestrictedSessions(bitmap, 0, bitmap.length)
                .limit();
        gateways.onMessage(buffer, 0, length);
    }
}
