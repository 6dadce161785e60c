package io.holdfast.matcher.budget;

import io.holdfast.config.FairShare;
import io.holdfast.engine.Engine;
import io.holdfast.engine.SessionQueries;
import io.holdfast.engine.budget.StorageQuota;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BudgetStateEncoder;
import io.holdfast.protocol.sbe.CancelFirmOrdersEncoder;
import io.holdfast.protocol.sbe.ConfirmSuspensionEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RefuseStatusJobsEncoder;
import io.holdfast.protocol.sbe.SetStorageQuotaEncoder;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The leader's part: it tells the gateways which sessions are restricted or suspended, and the log whether all are restricted. */
final class QuotaPublisher {
    /** How often a BudgetState without restrictions is sent. */
    private static final long IDLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** From here on a gateway of release 0.3.0, which suspends no firm, leaves refusals unstored. */
    private static final double CRITICAL_FRACTION = 0.85;

    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SetStorageQuotaEncoder command = new SetStorageQuotaEncoder();
    private final BudgetStateEncoder budgetState = new BudgetStateEncoder();
    private final BitSet confirmedSessions = new BitSet();
    private final Engine engine;
    private final Proposer proposer;
    private final Consumer<IntFunction<DirectBuffer>> gateways;

    private long commandEntryNumber;
    private long refusalEntryNumber;
    private long cancelEntryNumber;
    private long nextIdleBroadcastNs = Long.MIN_VALUE;

    QuotaPublisher(Engine engine, Proposer proposer, Consumer<IntFunction<DirectBuffer>> gateways) {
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
        if (!proposer.isSettled(refusalEntryNumber)) {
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

    /**
     * Logs each suspension for the next leader. A session's gateway cancels its orders after its last response, and the leader
     * does so for the sessions without one.
     */
    void cancelSuspendedOrders(BitSet suspendedSessions) {
        confirmedSessions.and(suspendedSessions);
        if (!proposer.isSettled(cancelEntryNumber)) {
            return;
        }
        suspendedSessions.stream()
                .filter(id -> (canGatewaysCancel() && !confirmedSessions.get(id)) || needsCancel(id))
                .forEach(sessionId -> {
                    if (proposer.appendCommand(buffer, 0, encodeCancel(sessionId))) {
                        cancelEntryNumber = proposer.getGatheredEntryNumber();
                        confirmedSessions.set(sessionId);
                    }
                });
    }

    private boolean needsCancel(int sessionId) {
        SessionQueries sessions = engine.getSessions();
        return sessions.getRestingOrderCount(sessionId) > 0
                && !sessions.hasPendingSweep(sessionId)
                && !(canGatewaysCancel() && sessions.isServed(sessionId));
    }

    private boolean canGatewaysCancel() {
        return engine.getActiveVersion() >= ClusterVersion.V5;
    }

    /** Cluster version 4 has only the operator's command. */
    private int encodeCancel(int sessionId) {
        return canGatewaysCancel()
                ? new ConfirmSuspensionEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .sessionId(sessionId)
                        .limit()
                : new CancelFirmOrdersEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .firm(engine.getSessions().getFirmName(sessionId))
                        .limit();
    }

    void broadcastRestrictions(
            BitSet restrictedSessions,
            BitSet suspendedSessions,
            double usedFraction,
            Supplier<BacklogShares> sharesSource,
            long nowNs) {
        boolean isIdle = restrictedSessions.isEmpty() && suspendedSessions.isEmpty();
        if (isIdle && nowNs < nextIdleBroadcastNs) {
            return;
        }
        nextIdleBroadcastNs = isIdle ? nowNs + IDLE_INTERVAL_NS : nowNs;
        byte[] restrictedBitmap = restrictedSessions.toByteArray();
        byte[] suspendedBitmap = suspendedSessions.toByteArray();
        BacklogShares shares = sharesSource.get();
        gateways.accept(gatewayIndex -> {
            int length = budgetState
                    .wrapAndApplyHeader(buffer, 0, header)
                    .exhausted(Messages.toFlag(usedFraction >= FairShare.EXHAUSTED_FRACTION))
                    .critical(Messages.toFlag(usedFraction >= CRITICAL_FRACTION))
                    .maxBacklogBytes(shares.computeMaxBacklogBytes(gatewayIndex))
                    .putRestrictedSessions(restrictedBitmap, 0, restrictedBitmap.length)
                    .putSuspendedSessions(suspendedBitmap, 0, suspendedBitmap.length)
                    .limit();
            return new UnsafeBuffer(buffer, 0, length);
        });
    }
}
