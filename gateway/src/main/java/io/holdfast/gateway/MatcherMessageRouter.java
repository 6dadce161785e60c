package io.holdfast.gateway;

import io.holdfast.config.SessionDefinition;
import io.holdfast.gateway.cluster.FetchScheduler;
import io.holdfast.gateway.cluster.ReplicaFetches;
import io.holdfast.gateway.logon.LogonService;
import io.holdfast.gateway.session.ActiveSession;
import io.holdfast.gateway.session.LoopClock;
import io.holdfast.gateway.session.Preloader;
import io.holdfast.gateway.session.SessionDirectory;
import io.holdfast.gateway.session.SessionEntry;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.MifidChanges;
import io.holdfast.protocol.sbe.BudgetStateDecoder;
import io.holdfast.protocol.sbe.FirmSpreadDecoder;
import io.holdfast.protocol.sbe.HistoryReadDecoder;
import io.holdfast.protocol.sbe.LateRefusalAppliedDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OpenOrdersDecoder;
import io.holdfast.protocol.sbe.OrderRateStateDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportDeliveryDecoder;
import io.holdfast.protocol.sbe.ResendBatchDecoder;
import io.holdfast.protocol.sbe.SessionDefinitionDecoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import org.agrona.DirectBuffer;

/** Decodes the matchers' messages and passes each to the session or service that it concerns. */
final class MatcherMessageRouter {
    private final LoopClock clock;
    private final SessionDirectory directory;
    private final ReplicaFetches fetches;
    private final LogonService logons;
    private final Preloader preloader;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ReportDeliveryDecoder delivery = new ReportDeliveryDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private final SessionStateDecoder state = new SessionStateDecoder();
    private final SessionDefinitionDecoder definition = new SessionDefinitionDecoder();
    private final BudgetStateDecoder budgetState = new BudgetStateDecoder();
    private final FirmSpreadDecoder spread = new FirmSpreadDecoder();
    private final ResendBatchDecoder resendBatch = new ResendBatchDecoder();
    private final OpenOrdersDecoder openOrders = new OpenOrdersDecoder();
    private long highestExecId;

    MatcherMessageRouter(
            LoopClock clock,
            SessionDirectory directory,
            ReplicaFetches fetches,
            LogonService logons,
            Preloader preloader) {
        this.preloader = preloader;
        this.clock = clock;
        this.directory = directory;
        this.fetches = fetches;
        this.logons = logons;
    }

    /** ExecIDs rise along the log, so this process has got no result of a later request. */
    long getHighestExecId() {
        return highestExecId;
    }

    /** Returns false for a message that a gateway does not expect. */
    boolean routeMessage(DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case ReportDeliveryDecoder.TEMPLATE_ID -> onReport(buffer, offset);
            case SessionStateDecoder.TEMPLATE_ID -> onSessionState(buffer, offset);
            case OrderRateStateDecoder.TEMPLATE_ID -> onOrderRateState(buffer, offset);
            case LateRefusalAppliedDecoder.TEMPLATE_ID -> onLateRefusal(buffer, offset);
            case SessionDefinitionDecoder.TEMPLATE_ID -> onSessionDefinition(buffer, offset);
            case BudgetStateDecoder.TEMPLATE_ID ->
                directory
                        .getLimits()
                        .onBudgetState(budgetState.wrapAndApplyHeader(buffer, offset, header), clock.getNowNs());
            case HistoryReadDecoder.TEMPLATE_ID ->
                directory.onHistoryRead(
                        new HistoryReadDecoder().wrapAndApplyHeader(buffer, offset, header), clock.getNowNs());
            case FirmSpreadDecoder.TEMPLATE_ID ->
                directory.onFirmSpread(spread.wrapAndApplyHeader(buffer, offset, header), clock.getNowNs());
            case ResendBatchDecoder.TEMPLATE_ID -> {
                resendBatch.wrapAndApplyHeader(buffer, offset, header);
                onPage(fetches.resends(), resendBatch.fetchId(), resendBatch.sessionId(), buffer, offset);
            }
            case OpenOrdersDecoder.TEMPLATE_ID -> {
                openOrders.wrapAndApplyHeader(buffer, offset, header);
                onPage(fetches.openOrders(), openOrders.fetchId(), openOrders.sessionId(), buffer, offset);
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private void onPage(FetchScheduler scheduler, long fetchId, int sessionId, DirectBuffer buffer, int offset) {
        long startNs = clock.readNanoTime();
        scheduler.onReply(fetchId, buffer, offset, clock.getNowNs());
        SessionEntry entry = directory.findEntry(sessionId);
        if (entry != null) {
            entry.getAdmission().onPage(clock.readNanoTime() - startNs, clock.getNowNs());
        }
    }

    private void onReport(DirectBuffer buffer, int offset) {
        delivery.wrapAndApplyHeader(buffer, offset, header);
        ActiveSession session = directory.findActive(delivery.sessionId());
        report.wrapAndApplyHeader(buffer, delivery.limit() + ReportDeliveryDecoder.reportHeaderLength(), header);
        highestExecId = Math.max(highestExecId, report.execId());
        if (session != null) {
            session.onReport(delivery.reportIndex(), report);
        } else {
            preloader.onReport(delivery.sessionId(), delivery.reportIndex(), report);
        }
    }

    private void onSessionState(DirectBuffer buffer, int offset) {
        state.wrapAndApplyHeader(buffer, offset, header);
        SessionEntry entry = directory.findEntry(state.sessionId());
        if (entry == null) {
            return;
        }
        ActiveSession session = entry.getActive();
        if (session != null && state.sessionEpoch() > session.getEpoch()) {
            session.onLaterEpoch(state);
        }
        logons.onSessionState(entry, state);
        preloader.onSessionState(state);
        session = entry.getActive();
        if (session != null && state.sessionEpoch() == session.getEpoch()) {
            session.onSessionState(state);
        }
    }

    private void onLateRefusal(DirectBuffer buffer, int offset) {
        ActiveSession session = directory.findActive(new LateRefusalAppliedDecoder()
                .wrapAndApplyHeader(buffer, offset, header)
                .sessionId());
        if (session != null) {
            session.requestOrderReload();
        }
    }

    private void onOrderRateState(DirectBuffer buffer, int offset) {
        OrderRateStateDecoder rateState = new OrderRateStateDecoder().wrapAndApplyHeader(buffer, offset, header);
        SessionEntry entry = directory.findEntry(rateState.sessionId());
        if (entry != null && entry.getActive() == null) {
            entry.getAdmission().limitOrderRefill(clock.getEpochNs() - rateState.emptyTimeNs(), clock.getNowNs());
        }
    }

    private void onSessionDefinition(DirectBuffer buffer, int offset) {
        definition.wrapAndApplyHeader(buffer, offset, header);
        int definitionOffset = definition.limit() + SessionDefinitionDecoder.definitionHeaderLength();
        definition.skipDefinition();
        byte[] mifidChanges = new byte[definition.mifidChangesLength()];
        definition.getMifidChanges(mifidChanges, 0, mifidChanges.length);
        directory.defineSession(
                definition.sessionId(),
                definition.version(),
                definition.disabledVersion(),
                SessionDefinition.decodeMessage(buffer, definitionOffset),
                MifidChanges.decodeBytes(mifidChanges));
    }
}
