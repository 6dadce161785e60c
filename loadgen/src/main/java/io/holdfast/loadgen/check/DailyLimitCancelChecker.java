package io.holdfast.loadgen.check;

import io.holdfast.config.FirmDefinition;
import io.holdfast.loadgen.check.ReportIndex.Report;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.protocol.Messages;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks the cancels that a firm's daily limit may explain, against the reports of all sessions in the order of their ExecIDs. An open
 * buy must cross the sell above its price, and the limit must be too low if the firm's open sells trade at their books' highest bids.
 */
final class DailyLimitCancelChecker {
    private record OrderKey(CheckedSession session, int orderIdHash) {}

    /** A market buy has the highest price. */
    private record OpenOrder(String firm, int symbol, boolean isBuy, int priceTicks, long leavesQuantity) {}

    private final VenueRules rules;
    private final long cutoffEpochNs;
    private final Findings findings = new Findings("all sessions");
    private final Map<OrderKey, OpenOrder> openOrders = new HashMap<>();

    /** With the cancelled trades and those of earlier days, so it is an upper bound. */
    private final Map<String, Long> executedNotionalsByFirm = new HashMap<>();

    private DailyLimitCancelChecker(VenueRules rules, long cutoffEpochNs) {
        this.rules = rules;
        this.cutoffEpochNs = cutoffEpochNs;
    }

    /** Must precede the other checks of {@link MakerCancels}, from which it removes the cancels that it explains. */
    static Findings checkCancels(List<CheckedSession> tradingSessions, VenueRules rules, long cutoffEpochNs) {
        DailyLimitCancelChecker checker = new DailyLimitCancelChecker(rules, cutoffEpochNs);
        if (tradingSessions.stream()
                .anyMatch(session ->
                        !session.getMakerCancels().dailyLimitIndexes().isEmpty())) {
            List<Report> reports = new ArrayList<>();
            new ReportIndex(tradingSessions)
                    .forEachSymbol(
                            (_, report) -> VenueChecker.changesOrder(report),
                            (_, symbolReports) -> reports.addAll(symbolReports));
            reports.sort(Comparator.comparingLong(report -> report.event().getExecId()));
            reports.forEach(report -> checker.applyReport(report.session(), report.event()));
        }
        return checker.findings;
    }

    private void applyReport(CheckedSession session, Event report) {
        String firm = session.getProfile().firm();
        OrderKey key = new OrderKey(session, report.getOrderIdHash());
        OpenOrder order = openOrders.get(key);
        if (order != null && session.getMakerCancels().dailyLimitIndexes().get(report.getIndex())) {
            checkCancel(session, report, order);
        }
        if (report.getExecType() == Codes.TRADE) {
            executedNotionalsByFirm.merge(
                    firm,
                    computeNotional(report.getSymbol(), report.getPriceTicks(), report.getLastQuantity()),
                    Long::sum);
        }
        if (report.getLeavesQuantity() == 0) {
            openOrders.remove(key);
        } else if (order != null || FirmChecker.isAcceptance(report)) {
            boolean isBuy = report.getSide() == Codes.BUY;
            int priceTicks = order == null ? 0 : order.priceTicks;
            if (FirmChecker.isAcceptance(report)) {
                Event request = session.getEvent(report.getLink(), new Event());
                priceTicks =
                        isBuy && request.getOrdType() == Codes.MARKET ? Integer.MAX_VALUE : request.getPriceTicks();
            }
            openOrders.put(key, new OpenOrder(firm, report.getSymbol(), isBuy, priceTicks, report.getLeavesQuantity()));
        }
    }

    private void checkCancel(CheckedSession session, Event cancel, OpenOrder sell) {
        MakerCancels cancels = session.getMakerCancels();
        Map<Integer, Integer> highestBidsBySymbol = new HashMap<>();
        openOrders.values().stream()
                .filter(OpenOrder::isBuy)
                .forEach(order -> highestBidsBySymbol.merge(order.symbol, order.priceTicks, Math::max));
        boolean isCrossed = highestBidsBySymbol.getOrDefault(sell.symbol, 0) > sell.priceTicks;
        if (isCrossed && mayReachLimit(sell.firm, highestBidsBySymbol)) {
            findings.incrementCounter(Counter.DAILY_LIMIT_CANCELS);
            cancels.selfTradeIndexes().clear(cancel.getIndex());
            cancels.bandedPriceTicksByIndex().remove(cancel.getIndex());
        } else if (!cancels.selfTradeIndexes().get(cancel.getIndex())
                && !cancels.bandedPriceTicksByIndex().containsKey(cancel.getIndex())
                && session.isOwnReportBefore(cancel, cutoffEpochNs)) {
            findings.addViolation(
                    ViolationKind.UNEXPECTED_CANCEL,
                    cancel,
                    "of " + session.getProfile().name()
                            + (isCrossed ? " fits its firm's daily limit" : " cannot trade above its own price"));
        }
    }

    private boolean mayReachLimit(String firm, Map<Integer, Integer> highestBidsBySymbol) {
        // A double, because a market buy's price would overflow a long.
        double notional = executedNotionalsByFirm.getOrDefault(firm, 0L)
                + openOrders.values().stream()
                        .filter(order -> order.firm.equals(firm))
                        .mapToDouble(order -> (double) computeNotional(order.symbol, 1, order.leavesQuantity)
                                * Math.max(
                                        order.priceTicks,
                                        order.isBuy ? 0 : highestBidsBySymbol.getOrDefault(order.symbol, 0)))
                        .sum();
        return rules.controls().firms().stream()
                .filter(definition -> definition.firm().equals(firm))
                .mapToLong(FirmDefinition::maxExecutedNotional)
                .anyMatch(limit -> notional >= (double) limit * Messages.PRICE_SCALE);
    }

    private long computeNotional(int symbol, int priceTicks, long quantity) {
        return priceTicks * rules.instruments().get(symbol).tickSize() * quantity;
    }
}
