package io.holdfast.engine;

import static io.holdfast.engine.MessageValidator.MALFORMED;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.engine.matching.MatchingEngine;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.session.HeldRequestTable;
import io.holdfast.engine.session.SessionListener;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.ResponseBlocks;
import io.holdfast.protocol.sbe.CommitDelayDecoder;
import io.holdfast.protocol.sbe.FailoverDelayDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.InboundTimeDecoder;
import io.holdfast.protocol.sbe.JournalMarkDecoder;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonSeriesDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.NoOperationDecoder;
import io.holdfast.protocol.sbe.OrderRateStateDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RepeatMessagesDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import io.holdfast.protocol.sbe.ResolveLogonDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import io.holdfast.protocol.sbe.SuspendSessionDecoder;
import org.agrona.DirectBuffer;

/** Deduplicates and applies the requests of one RequestBatch in resumable steps. */
final class BatchApplier {

    /** A resumed order may visit this many resting orders without a report. */
    private static final int OPERATIONS_PER_RESUME = 256;

    private final EngineState state;
    private final MatchingEngine matching;
    private final StepBudget budget;
    private final EngineListener listener;
    private final Pipeline pipeline;
    private final RequestTracker tracker;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final RequestBatchDecoder batch = new RequestBatchDecoder();
    private final OrderRequestDecoder order = new OrderRequestDecoder();
    private final HeldRequestDecoder held = new HeldRequestDecoder();
    private final LogonDecoder logon = new LogonDecoder();
    private final ResolveLogonDecoder resolution = new ResolveLogonDecoder();
    private final SequenceRecordDecoder record = new SequenceRecordDecoder();
    private final JournalMarkDecoder mark = new JournalMarkDecoder();

    // Progress in the unfinished batch.
    private int appliedLength;
    private int appliedCount;
    private int orderSessionId;
    private boolean isOrderUnfinished;

    BatchApplier(
            EngineState state, Pipeline pipeline, RequestTracker tracker, StepBudget budget, EngineListener listener) {
        this.state = state;
        this.matching = state.matching;
        this.budget = budget;
        this.listener = listener;
        this.pipeline = pipeline;
        this.tracker = tracker;
    }

    /** Returns false if the well-formed batch at {@code offset} is unfinished and must be passed again. */
    boolean applyBatch(long timestampNs, DirectBuffer buffer, int offset, int length) {
        batch.wrapAndApplyHeader(buffer, offset, header);
        int clientId = batch.clientId();
        if ((clientId == SessionListener.NO_CLIENT && state.version.isAtLeast(ClusterVersion.V2))
                || state.clients.isCurrentEpoch(clientId, batch.clientEpoch())) {
            if (clientId != SessionListener.NO_CLIENT) {
                state.venue.setLastGatewayEntryTimeNs(timestampNs);
                state.sessions.setClientLost(clientId, false);
            }
            int start = batch.limit() + RequestBatchDecoder.requestsHeaderLength();
            if (!applyRequests(clientId, timestampNs, buffer, start, start + batch.requestsLength())) {
                return false;
            }
        }
        appliedLength = 0;
        appliedCount = 0;
        budget.chargeOperations(1);
        if (state.clients.getEpoch(clientId) > 0) {
            listener.onBatchApplied(clientId);
        }
        return true;
    }

    private boolean applyRequests(int clientId, long timestampNs, DirectBuffer buffer, int start, int end) {
        long firstRequestNumber = batch.firstRequestNumber();
        while (isOrderUnfinished || start + appliedLength < end) {
            if (budget.isExhausted()) {
                return false;
            }
            budget.chargeOperations(1);
            if (isOrderUnfinished) {
                budget.chargeOperations(OPERATIONS_PER_RESUME);
                tracker.resumeRequest();
                onOrderProgress(matching.resumeRequest());
                continue;
            }
            int position = start + appliedLength;
            int length = MessageValidator.getItemLength(buffer, position, end);
            if (length == MALFORMED) {
                state.venue.recordMalformedMessage();
                break;
            }

            int offset = position + LENGTH_PREFIX_SIZE;
            if (clientId == SessionListener.NO_CLIENT) {
                setGroupPosition(pipeline.startRequest(offset));
                applyForwardedCopy(timestampNs, buffer, offset, length);
            } else if (state.clients.admitRequest(clientId, firstRequestNumber + appliedCount)) {
                applyRequest(clientId, timestampNs, buffer, offset, length);
            }
            appliedLength += LENGTH_PREFIX_SIZE + length;
            appliedCount++;
        }
        return true;
    }

    private void applyRequest(int clientId, long timestampNs, DirectBuffer buffer, int offset, int length) {
        int groupIndex = pipeline.startRequest(offset);
        int templateId = groupIndex == Pipeline.NOT_FOUND
                ? MessageValidator.getValidTemplateId(buffer, offset, length)
                : pipeline.getGroup().getTemplateId(groupIndex);
        if (templateId == OrderRequestDecoder.TEMPLATE_ID) {
            applyOrder(clientId, timestampNs, matching.loadRequest(pipeline.getGroup(), groupIndex), offset);
        } else {
            setGroupPosition(groupIndex);
            applyOtherRequest(templateId, clientId, timestampNs, buffer, offset);
        }
    }

    private void setGroupPosition(int groupIndex) {
        matching.setGroupPosition(groupIndex == Pipeline.NOT_FOUND ? null : pipeline.getGroup(), groupIndex);
    }

    private void applyOtherRequest(int templateId, int clientId, long timestampNs, DirectBuffer buffer, int offset) {
        switch (templateId) {
            case LogonDecoder.TEMPLATE_ID ->
                state.logons.applyLogon(
                        clientId,
                        logon.wrapAndApplyHeader(buffer, offset, header),
                        state.venue.getSequenceLease(),
                        timestampNs);
            case ResolveLogonDecoder.TEMPLATE_ID ->
                state.logons.resolveLogon(clientId, resolution.wrapAndApplyHeader(buffer, offset, header));
            case SequenceRecordDecoder.TEMPLATE_ID -> {
                record.wrapAndApplyHeader(buffer, offset, header);
                if (record.seqNum() != 0 && record.bodyLength() > 0 && isDefined(record.sessionId())) {
                    int bodyOffset = record.limit() + SequenceRecordDecoder.bodyHeaderLength();
                    listener.onGatewayResponse(
                            record.sessionId(),
                            ResponseBlocks.countMessages(buffer, bodyOffset, record.bodyLength()),
                            record.bodyLength());
                }
                state.numbering.applyRecord(clientId, record);
            }
            case SuspendSessionDecoder.TEMPLATE_ID ->
                suspendSession(new SuspendSessionDecoder().wrapAndApplyHeader(buffer, offset, header));
            case RepeatMessagesDecoder.TEMPLATE_ID ->
                state.numbering.scheduleRepeat(
                        clientId, new RepeatMessagesDecoder().wrapAndApplyHeader(buffer, offset, header));
            case JournalMarkDecoder.TEMPLATE_ID ->
                applyMark(
                        clientId,
                        mark.wrapAndApplyHeader(buffer, offset, header).mark());
            case HeldRequestDecoder.TEMPLATE_ID -> applyHeldRequest(timestampNs, buffer, offset);
            case FailoverDelayDecoder.TEMPLATE_ID -> {
                if (state.version.isAtLeast(ClusterVersion.V3)) {
                    state.failoverDelays.addDelay(buffer, offset);
                }
            }
            case CommitDelayDecoder.TEMPLATE_ID -> {
                if (state.version.isAtLeast(ClusterVersion.V5)) {
                    state.commitDelays.addDelay(buffer, offset);
                }
            }
            case LogonSeriesDecoder.TEMPLATE_ID ->
                state.sessions
                        .getLegacyRefusals()
                        .applySeries(new LogonSeriesDecoder().wrapAndApplyHeader(buffer, offset, header));
            case InboundTimeDecoder.TEMPLATE_ID ->
                state.sessions
                        .getLegacyRefusals()
                        .applyInboundTime(
                                clientId, new InboundTimeDecoder().wrapAndApplyHeader(buffer, offset, header));
            case OrderRateStateDecoder.TEMPLATE_ID ->
                state.orderRates.storeState(new OrderRateStateDecoder().wrapAndApplyHeader(buffer, offset, header));
            case NoOperationDecoder.TEMPLATE_ID -> {}
            default -> state.venue.recordMalformedMessage();
        }
    }

    private void applyOrder(int clientId, long timestampNs, Request request, int offset) {
        orderSessionId = request.getSessionId();
        if (state.numbering.admitRequest(
                        clientId, orderSessionId, request.getSessionEpoch(), request.getInboundSeqNum())
                && admitOriginal(request, offset)) {
            state.venue.recordOrderRequest();
            tracker.startRequest(offset);
            onOrderProgress(matching.applyLoadedRequest(timestampNs));
        }
    }

    private boolean admitOriginal(Request request, int offset) {
        boolean isNew = !request.isPossDup() || admitResend(offset);
        state.heldRequests.onOriginalAdmitted(request.getSessionId(), request.getInboundSeqNum());
        return isNew;
    }

    private boolean admitResend(int offset) {
        // Only the fixed fields of the first version are read from this decoder.
        return state.heldRequests.admitResend(
                order.wrap(pipeline.getBuffer(), offset + Messages.HEADER_LENGTH, 0, ClusterVersion.V1));
    }

    private void applyForwardedCopy(long timestampNs, DirectBuffer buffer, int offset, int length) {
        if (MessageValidator.getValidTemplateId(buffer, offset, length) == HeldRequestDecoder.TEMPLATE_ID) {
            listener.onCopyApplied(/* ageNs= */ batch.firstRequestNumber());
            applyHeldRequest(timestampNs, buffer, offset);
        } else {
            state.venue.recordMalformedMessage();
        }
    }

    private void applyHeldRequest(long timestampNs, DirectBuffer buffer, int offset) {
        int requestOffset =
                held.wrapAndApplyHeader(buffer, offset, header).limit() + HeldRequestDecoder.requestHeaderLength();
        if (!state.version.isAtLeast(ClusterVersion.V2)
                || MessageValidator.getValidTemplateId(buffer, requestOffset, held.requestLength())
                        != OrderRequestDecoder.TEMPLATE_ID) {
            state.venue.recordMalformedMessage();
            return;
        }
        OrderRequestDecoder request = state.heldRequests.loadRequest(buffer, offset);
        state.logons.confirmLogon(request.sessionId(), held.logonId());
        long sentSeqNum = request.inboundSeqNum();
        boolean isOvertaken = state.heldRequests.isLoadedRequestOvertaken();
        boolean mayBeAnswered = state.heldRequests.mayLoadedRequestBeResent();
        boolean precedesClose = state.heldRequests.doesLoadedRequestPrecedeClose();
        long maxOrderId = state.heldRequests.admitLoadedRequest();
        long receiveTimeNs = Receipt.getTimeNs(Math.max(Receipt.NONE, request.receipt()));
        boolean isReceivedToday =
                state.version.isAtLeast(ClusterVersion.V4) && receiveTimeNs >= state.dayCloser.getDayStartNs();
        boolean wasDuplicate = held.isClOrdIdInUseRaw() == Flag.TRUE.value() && !isReceivedToday;
        if (maxOrderId != HeldRequestTable.SETTLED && !wasDuplicate) {
            // The field is negative in a copy of schema version 2.
            long noticeOrderId = Math.max(0, held.orderId());
            if (Messages.isRefusedByGateway(request.refusal())) {
                listener.onHeldRefusal(request.sessionId(), /* isLate= */ maxOrderId != Long.MAX_VALUE);
            }
            orderSessionId = request.sessionId();
            state.venue.recordOrderRequest();
            tracker.startRequest(requestOffset);
            onOrderProgress(
                    (state.version.isAtLeast(ClusterVersion.V3) && !mayBeAnswered)
                            ? matching.applyHeldRequest(
                                    request,
                                    sentSeqNum,
                                    maxOrderId,
                                    noticeOrderId,
                                    precedesClose,
                                    isReceivedToday,
                                    timestampNs)
                            : matching.applyVersion2HeldRequest(
                                    request, maxOrderId, isOvertaken, mayBeAnswered, timestampNs));
        }
    }

    private boolean isDefined(int sessionId) {
        return sessionId >= 0 && sessionId < state.directory.getSessionCount();
    }

    /** A gateway that was cut off can deliver the record after the session has moved and traded on. */
    private void suspendSession(SuspendSessionDecoder suspension) {
        int sessionId = suspension.sessionId();
        if (isDefined(sessionId) && state.sessions.getEpoch(sessionId) == suspension.sessionEpoch()) {
            state.matching.cancelSessionOrders(sessionId, Reason.FIRM_SUSPENDED);
        }
    }

    private void applyMark(int clientId, long journalMark) {
        state.clients.commitJournalMark(clientId, journalMark);
        if (state.version.isAtLeast(ClusterVersion.V2) && state.clients.completeReplay(clientId, journalMark)) {
            state.numbering.onJournalReplayed(clientId, state.venue.getSequenceLease());
        }
    }

    private void onOrderProgress(boolean isFinished) {
        tracker.finishStep();
        isOrderUnfinished = !isFinished;
        if (isFinished) {
            state.numbering.cancelOrdersIfDisconnected(orderSessionId);
        }
    }
}
