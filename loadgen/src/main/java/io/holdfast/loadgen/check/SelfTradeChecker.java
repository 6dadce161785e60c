package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that self-trade prevention cancels only an order whose price has crossed an open order of the same firm. */
final class SelfTradeChecker {
    private record Report(long execId, CheckedSession session, int index) {}

    private record OrderKey(CheckedSession session, int orderIdHash) {}

    private record BookSide(int symbol, boolean isBuy) {}

    /** The limits of the open orders. Those of sells are negated, so two orders cross if their sum is not negative. */
    private final Map<BookSide, Map<OrderKey, Long>> signedLimits = new HashMap<>();

    private final Set<OrderKey> crossedOrders = new HashSet<>();
    private final Findings findings;
    private final long cutoffEpochNs;
    private final Event request = new Event();

    private SelfTradeChecker(String firm, long cutoffEpochNs) {
        this.findings = new Findings("firm " + firm);
        this.cutoffEpochNs = cutoffEpochNs;
    }

    /** Replays the reports of all trading {@code sessions} of one firm in the order of their ExecIDs. */
    static Findings checkFirm(List<CheckedSession> sessions, long cutoffEpochNs) {
        SelfTradeChecker checker =
                new SelfTradeChecker(sessions.getFirst().getProfile().firm(), cutoffEpochNs);
        if (sessions.stream()
                .allMatch(
                        session -> session.getMakerCancels().selfTradeIndexes().isEmpty())) {
            return checker.findings;
        }
        List<Report> reports = new ArrayList<>();
        sessions.forEach(session -> session.forEachExecutionReport(report -> {
            if (VenueChecker.changesOrder(report)) {
                reports.add(new Report(report.getExecId(), session, report.getIndex()));
            }
        }));
        reports.sort(Comparator.comparingLong(Report::execId));
        Event event = new Event();
        reports.forEach(report -> checker.checkReport(report.session, report.session.getEvent(report.index, event)));
        return checker.findings;
    }

    private void checkReport(CheckedSession session, Event report) {
        OrderKey order = new OrderKey(session, report.getOrderIdHash());
        boolean isBuy = report.getSide() == Codes.BUY;
        Map<OrderKey, Long> ownSide = getLimits(report.getSymbol(), isBuy);
        if (FirmChecker.isAcceptance(report)) {
            long priceTicks = session.getEvent(report.getLink(), request).getPriceTicks();
            long limit = request.getOrdType() == Codes.MARKET ? Integer.MAX_VALUE : (isBuy ? priceTicks : -priceTicks);
            ownSide.put(order, limit);
            getLimits(report.getSymbol(), !isBuy).forEach((other, otherLimit) -> {
                if (limit + otherLimit >= 0) {
                    crossedOrders.add(order);
                    crossedOrders.add(other);
                }
            });
        }
        if (session.getMakerCancels().selfTradeIndexes().get(report.getIndex())
                && !crossedOrders.contains(order)
                && session.isOwnReportBefore(report, cutoffEpochNs)) {
            findings.addViolation(
                    ViolationKind.UNEXPECTED_CANCEL,
                    report,
                    "of " + session.getProfile().name() + " crossed no order of its firm");
        }
        if (report.getLeavesQuantity() == 0) {
            ownSide.remove(order);
            crossedOrders.remove(order);
        }
    }

    private Map<OrderKey, Long> getLimits(int symbol, boolean isBuy) {
        return signedLimits.computeIfAbsent(new BookSide(symbol, isBuy), _ -> new HashMap<>());
    }
}
