package io.holdfast.matcher.delivery;

import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MatcherStatusEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRateStateEncoder;
import io.holdfast.protocol.sbe.SessionStateEncoder;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;

/** Tells a gateway the replica's current state: MatcherStatus, SessionState and SessionDefinition. */
final class StateSender {
    /** Longer than a gateway's, whose status is answered anyway. */
    private static final long STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(70);

    private static final int MAX_SESSION_STATES_PER_STEP = 64;
    private static final int MAX_DEFINITIONS_PER_STEP = 32;
    private static final int MAX_MESSAGE_LENGTH = 2048 + Messages.MAX_APPLIED_SEQ_NUMS_LENGTH;

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[MAX_MESSAGE_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final MatcherStatusEncoder status = new MatcherStatusEncoder();
    private final SessionStateEncoder sessionState = new SessionStateEncoder();
    private final Engine engine;
    private final Replica replica;
    private final FairRateController fairRate;
    private final RefusalIndexes refusals;
    private int applyBacklogUs;
    private boolean isOverloaded;
    private int windowBytes;
    private int maxWindowBytes = Integer.MAX_VALUE;

    StateSender(Engine engine, Replica replica, FairRateController fairRate, RefusalIndexes refusals, int windowBytes) {
        this.refusals = refusals;
        this.fairRate = fairRate;
        this.engine = engine;
        this.replica = replica;
        this.windowBytes = windowBytes;
    }

    int getMaxWindowBytes() {
        return maxWindowBytes;
    }

    void setMaxWindowBytes(int maxWindowBytes) {
        this.maxWindowBytes = maxWindowBytes;
    }

    void setLoad(long backlogNs, boolean isOverloaded) {
        this.isOverloaded = isOverloaded;
        applyBacklogUs = Math.clamp(backlogNs / 1000, 0, Integer.MAX_VALUE);
    }

    void setWindowBytes(int windowBytes) {
        this.windowBytes = windowBytes;
    }

    /** A status that does not fit stays due, and is encoded afresh when it does. */
    void sendStatusIfDue(GatewayLink gateway, long nowNs) {
        if (!gateway.isStatusDue && nowNs < gateway.nextStatusNs) {
            return;
        }
        status.wrapAndApplyHeader(message, 0, header)
                .state(replica.getState())
                .term(replica.getTerm())
                .appliedTerm(replica.getLastEntryTerm())
                .appliedIndex(replica.getLastEntryIndex())
                .clientEpoch(engine.getSessions().getClientEpoch(gateway.clientId))
                .incarnation(engine.getSessions().getClientIncarnation(gateway.clientId))
                .lastRequestNumber(engine.getSessions().getLastRequestNumber(gateway.clientId))
                .windowBytes(
                        engine.getVenue().isVenueDefined() && engine.isVersionServed()
                                ? Math.min(windowBytes, maxWindowBytes)
                                : 0)
                .firmWorkRate(fairRate.getFirmWorkRate())
                .directoryVersion(engine.getSessions().getDirectoryVersion())
                .sequenceLease(engine.getVenue().getSequenceLease())
                .dayStartNs(engine.getVenue().getDayCloser().getDayStartNs())
                .closeExecId(engine.getVenue().getDayCloser().getCloseExecId())
                .dayEndNs(engine.getVenue().getDayCloser().getNextCloseTimeNs())
                .applyBacklogUs(applyBacklogUs)
                .isOverloaded(Messages.toFlag(isOverloaded))
                .hasHistoryOnDisk(Messages.toFlag(engine.getVenue().hasHistoryOnDisk()))
                .appliedBytes(replica.getAppliedBytes())
                .echoedTimeNs(gateway.echoedTimeNs)
                .activeVersion(engine.getActiveVersion());
        gateway.isStatusDue = !gateway.link.offer(message, 0, Messages.HEADER_LENGTH + status.encodedLength());
        gateway.nextStatusNs = nowNs + STATUS_INTERVAL_NS;
    }

    /** Returns the count sent. They wait while the replica is recovering. */
    int sendSessionStates(GatewayLink gateway) {
        int sentCount = 0;
        while (gateway.hasPendingSessionState()
                && replica.isServing()
                && gateway.hasCapacityForSessionState()
                && sentCount < MAX_SESSION_STATES_PER_STEP) {
            int sessionId = gateway.takePendingSessionId();
            sendOrderRateState(gateway, sessionId);
            int length = engine.getSessions().encodeSessionState(sessionId, gateway.clientId, message, 0);
            int ownerClientId =
                    message.getInt(Messages.HEADER_LENGTH + SessionStateEncoder.ownerClientIdEncodingOffset());
            sessionState
                    .wrap(message, Messages.HEADER_LENGTH)
                    .refusalIndex(refusals.getIndex(sessionId))
                    .ownerReachable(Messages.toFlag(gateway.isGatewayReachable.test(ownerClientId)));
            gateway.sendOrClose(message, 0, length);
            sentCount++;
        }
        return sentCount;
    }

    /** Sends the leader's next session definitions in version order, and returns their byte count. */
    int sendDefinitions(GatewayLink gateway) {
        int sentBytes = 0;
        for (int count = 0; count < MAX_DEFINITIONS_PER_STEP && needsDefinition(gateway); count++) {
            int sessionId = engine.getSessions().findSessionChangedAfter(gateway.getDirectoryVersion());
            int length = engine.getSessions().encodeSessionDefinition(sessionId, message, 0);
            gateway.sendOrClose(message, 0, length);
            gateway.raiseDirectoryVersion(engine.getSessions().getSessionVersion(sessionId));
            sentBytes += length;
        }
        return sentBytes;
    }

    private void sendOrderRateState(GatewayLink gateway, int sessionId) {
        long emptyTimeNs = engine.getSessions().getOrderRateEmptyTimeNs(sessionId);
        if (emptyTimeNs != 0) {
            OrderRateStateEncoder state = new OrderRateStateEncoder()
                    .wrapAndApplyHeader(message, 0, header)
                    .sessionId(sessionId)
                    .emptyTimeNs(emptyTimeNs);
            gateway.sendOrClose(message, 0, state.limit());
        }
    }

    private boolean needsDefinition(GatewayLink gateway) {
        return replica.isLeader()
                && gateway.getDirectoryVersion() < engine.getSessions().getDirectoryVersion()
                && gateway.hasCapacityForBulk();
    }
}
