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
import org.agrona.ExpandableArrayBuffer;

/** The leader's part: it tells the gateways which sessions are restricted, and the log whether all are. */
final class QuotaPublisher {
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final SetStorageQuotaEncoder command = new SetStorageQuotaEncoder();
    private final BudgetStateEncoder budgetState = new BudgetStateEncoder();
    private final Engine engine;
    private final Proposer proposer;
    private final MessageConsumer gateways;

    private long commandEntryNumber;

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

    void broadcastRestrictions(BitSet restrictedSessions, boolean isExhausted) {
        if (restrictedSessions.isEmpty()) {
            return;
        }
        byte[] bitmap = restrictedSessions.toByteArray();
        int length = budgetState
                .wrapAndApplyHeader(buffer, 0, header)
                .exhausted(Messages.toFlag(isExhausted))
                .putRestrictedSessions(bitmap, 0, bitmap.length)
                .limit();
        gateways.onMessage(buffer, 0, length);
    }
}
