package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that a trade cancel repeats each side's fill once, after it. */
final class TradeCancelChecker {
    /** The fields that a fill and its cancel share. */
    private record Fill(String session, long tradeId, int orderIdHash, int priceTicks, int quantity) {
        Fill(CheckedSession session, Event report) {
            this(
                    session.getProfile().name(),
                    report.getTradeId(),
                    report.getOrderIdHash(),
                    report.getPriceTicks(),
                    report.getLastQuantity());
        }
    }

    private TradeCancelChecker() {}

    /** The other side of a cancel that arrived before {@code cutoffEpochNs} must be cancelled too. */
    static Findings checkCancels(List<CheckedSession> tradingSessions, long cutoffEpochNs) {
        Findings findings = new Findings("all sessions");
        List<CheckedSession> sessions = tradingSessions.stream()
                .filter(session -> session.getFindings().getCount(Counter.CANCELLED_FILLS) > 0)
                .toList();
        Map<Long, Boolean> isCompleteByTradeId = new HashMap<>();
        sessions.forEach(session -> session.forEachExecutionReport(report -> {
            if (report.getExecType() == Codes.TRADE_CANCEL && report.getClOrdId() > 0) {
                isCompleteByTradeId.merge(
                        report.getTradeId(), session.isOwnReportBefore(report, cutoffEpochNs), Boolean::logicalOr);
            }
        }));
        if (isCompleteByTradeId.isEmpty()) {
            return findings;
        }
        Set<Fill> remainingFills = new LinkedHashSet<>();
        tradingSessions.forEach(session -> session.forEachExecutionReport(report -> {
            if (!Codes.describesTrade(report.getExecType()) || !isCompleteByTradeId.containsKey(report.getTradeId())) {
                return;
            }
            if (report.getExecType() == Codes.TRADE) {
                remainingFills.add(new Fill(session, report));
            } else if (!remainingFills.remove(new Fill(session, report)) && report.getClOrdId() > 0) {
                findings.addViolation(ViolationKind.TRADE_MISMATCH, report, "cancels no fill, or one twice");
            }
        }));
        remainingFills.stream()
                .filter(fill -> isCompleteByTradeId.getOrDefault(fill.tradeId(), false))
                .forEach(fill -> findings.addViolation(
                        ViolationKind.TRADE_MISMATCH, () -> fill + " is not cancelled, and its other side is"));
        return findings;
    }
}
