package io.holdfast.loadgen.broker;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.SessionProfile;
import io.holdfast.loadgen.workload.Trader;

/** Applies one session's inbound application messages to its requests, the metrics and the order generator. */
final class ReportHandler {
    private final SessionProfile profile;
    private final Trader trader;
    private final OutboundStream outbound;
    private final GroupContext context;

    ReportHandler(SessionProfile profile, Trader trader, OutboundStream outbound, GroupContext context) {
        this.profile = profile;
        this.trader = trader;
        this.outbound = outbound;
        this.context = context;
    }

    void applyReport(Event report, long nowNs) {
        Outcome outcome = report.getReportedOutcome();
        Event request = trader.history().getEvent(report.getLink(), context.requestEvent);
        if (report.getLink() != 0 && outcome != Outcome.UNANSWERED && request.getOutcome() == Outcome.UNANSWERED) {
            recordOutcome(request, outcome, nowNs);
        }
        if (report.getLink() != 0 && (outcome == Outcome.UNANSWERED || outcome == Outcome.BUSINESS_REJECTED)) {
            context.generator.onLateResponse(trader, request);
        }
        if (report.getType() == EventType.EXECUTION_REPORT && report.getClOrdId() > 0 && !profile.dropCopy()) {
            context.generator.onExecutionReport(trader, report);
        }
    }

    private void recordOutcome(Event request, Outcome outcome, long nowNs) {
        outbound.settleRequest(request);
        request.setOutcome(outcome);
        request.setAnsweredNs(nowNs);
        context.generator.onOutcome(request);
        if (outcome != Outcome.BUSINESS_REJECTED) {
            context.metrics.onVenueProgress();
            if (request.getType().isOrderRequest() && !profile.delaysItself()) {
                context.metrics.recordLatency(nowNs - request.getTimeNs());
            }
        }
    }
}
