package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one instrument's book from the reports of all sessions, in the order of their ExecIDs, and checks each fill's priority and
 * each uncross. An order whose bulk cancel may already be in force is <em>doubtful</em>, and no check relies on it.
 */
final class BookChecker {
    private record OrderKey(CheckedSession session, int orderIdHash) {}

    private record Report(CheckedSession session, Event event, BookOrder order) {}

    private final NavigableSet<BookOrder> liveBids = new TreeSet<>(BookOrder.PRIORITY);
    private final NavigableSet<BookOrder> liveOffers = new TreeSet<>(BookOrder.PRIORITY);
    private final Set<BookOrder> doubtfulOrders = new HashSet<>();
    private final Findings findings;
    private final Event request = new Event();

    /** The order of the last acknowledgement, which alone can remove liquidity. */
    private @Nullable BookOrder taker;

    /** The price of the last fill if that was an auction's, and else 0. */
    private int uncrossTicks;

    private long uncrossEpochNs;

    /** The order of each side's last fill in that uncross, which keeps its position even if it is due for a refill. */
    private final Map<Boolean, BookOrder> uncrossingOrdersBySide = new HashMap<>();

    private BookChecker(Findings findings) {
        this.findings = findings;
    }

    /** Every report before one that arrived before {@code cutoffEpochNs} is in the record. */
    static Findings checkBooks(List<CheckedSession> tradingSessions, long cutoffEpochNs) {
        Findings findings = new Findings("all sessions");
        new ReportIndex(tradingSessions)
                .forEachSymbol(
                        (_, report) -> VenueChecker.changesOrder(report) && report.getExecType() != Codes.TRADE_CANCEL,
                        (_, reports) -> new BookChecker(findings).checkReports(assignOrders(reports), cutoffEpochNs));
        return findings;
    }

    private static List<Report> assignOrders(List<ReportIndex.Report> reports) {
        Map<OrderKey, BookOrder> orders = new HashMap<>();
        return reports.stream()
                .map(report -> new Report(
                        report.session(),
                        report.event(),
                        orders.computeIfAbsent(
                                new OrderKey(report.session(), report.event().getOrderIdHash()),
                                _ -> new BookOrder(report.event().getSide() == Codes.BUY))))
                .toList();
    }

    private void checkReports(List<Report> reports, long cutoffEpochNs) {
        Set<BookOrder> cancelledOrders = new HashSet<>();
        int checkedCount = 0;
        for (int index = 0; index < reports.size(); index++) {
            Report report = reports.get(index);
            if (report.event.getLink() == 0 && report.event.getExecType() != Codes.TRADE) {
                cancelledOrders.add(report.order);
            } else {
                report.order.lastLiveExecId = report.event.getExecId();
            }
            checkedCount = report.session.isOwnReportBefore(report.event, cutoffEpochNs) ? index + 1 : checkedCount;
        }
        reports.stream()
                .map(Report::order)
                .filter(order -> !cancelledOrders.contains(order))
                .forEach(order -> order.lastLiveExecId = Long.MAX_VALUE);
        for (int index = 0; index < checkedCount; index++) {
            Report report = reports.get(index);
            if (report.event.isAuctionFill()) {
                checkAuctionFill(report, reports.subList(index, reports.size()), checkedCount - index);
            } else if (report.event.getExecType() == Codes.TRADE) {
                checkContinuousFill(report);
            }
            applyReport(report);
        }
    }

    private void applyReport(Report report) {
        BookOrder order = report.order;
        Event event = report.event;
        getLiveOrders(order.isBuy).remove(order);
        doubtfulOrders.remove(order);
        if (FirmChecker.isAcceptance(event)) {
            order.applyRequest(report.session.getEvent(event.getLink(), request), event);
            taker = order;
            uncrossTicks = 0;
            uncrossingOrdersBySide.clear();
        } else if (event.getExecType() == Codes.TRADE) {
            order.applyFill(event);
        }
        order.leavesQuantity = event.getLeavesQuantity();
        if (order.leavesQuantity > 0) {
            (event.getExecId() < order.lastLiveExecId && !order.isAuctionOnly
                            ? getLiveOrders(order.isBuy)
                            : doubtfulOrders)
                    .add(order);
        }
    }

    private void checkContinuousFill(Report fill) {
        BookOrder order = fill.order;
        if (fill.event.hasFlag(Event.REMOVED_LIQUIDITY) != order.equals(taker)) {
            addViolation(ViolationKind.PRIORITY_IGNORED, fill, "has the wrong LastLiquidityInd");
        } else if (!order.equals(taker)) {
            checkPriority(fill);
            BookOrder opposite = getLiveOrders(!order.isBuy).stream()
                    .filter(other -> !other.equals(taker))
                    .findFirst()
                    .orElse(null);
            if (order.isMarket || fill.event.getPriceTicks() != order.priceTicks) {
                addViolation(ViolationKind.PRIORITY_IGNORED, fill, "is not at the resting order's price");
            } else if (opposite != null && order.getSignedLimit() + opposite.getSignedLimit() >= 0) {
                addViolation(ViolationKind.PRIORITY_IGNORED, fill, "is a continuous trade in a crossed book");
            }
        }
    }

    /** {@code laterReports} start with {@code fill}, and the first {@code completeCount} of them have no gap. */
    private void checkAuctionFill(Report fill, List<Report> laterReports, int completeCount) {
        boolean isContinued = fill.order.equals(uncrossingOrdersBySide.put(fill.order.isBuy, fill.order));
        if (!fill.order.isAuctionOnly && !isContinued) {
            checkPriority(fill);
        }
        // Orders that a new auction brings into the book need no request between two uncrosses.
        boolean mayBeNextUncross = fill.event.getTransactEpochNs() != uncrossEpochNs
                && doubtfulOrders.stream().anyMatch(order -> order.isAuctionOnly);
        if (uncrossTicks == 0 || mayBeNextUncross) {
            uncrossEpochNs = fill.event.getTransactEpochNs();
            uncrossTicks = fill.event.getPriceTicks();
            List<Report> uncross = laterReports.stream()
                    .takeWhile(report -> !FirmChecker.isAcceptance(report.event))
                    .toList();
            if (uncross.size() <= completeCount) {
                checkUncross(
                        fill,
                        uncross.stream()
                                .filter(report -> report.event.isAuctionFill() && report.order.isBuy)
                                .mapToLong(report -> report.event.getLastQuantity())
                                .sum());
            }
        } else if (fill.event.getPriceTicks() != uncrossTicks) {
            addViolation(ViolationKind.WRONG_UNCROSS, fill, "follows an auction's fill at " + uncrossTicks + " ticks");
        }
    }

    private void checkUncross(Report firstFill, long volume) {
        findings.incrementCounter(Counter.UNCROSSES);
        List<BookOrder> liveOrders =
                Stream.concat(liveBids.stream(), liveOffers.stream()).toList();
        UncrossPrices prices = new UncrossPrices(liveOrders);
        boolean isExact = doubtfulOrders.stream()
                .noneMatch(order -> Stream.concat(liveOrders.stream(), doubtfulOrders.stream())
                        .anyMatch(other ->
                                other.isBuy != order.isBuy && order.getSignedLimit() + other.getSignedLimit() >= 0));
        if (isExact) {
            findings.incrementCounter(Counter.EXACT_UNCROSSES);
        }
        if (volume < prices.getVolume()
                || (isExact
                        && (volume != prices.getVolume()
                                || !prices.listPriceTicks().contains(uncrossTicks)))) {
            addViolation(
                    ViolationKind.WRONG_UNCROSS,
                    firstFill,
                    "starts an uncross of %d at %d ticks, expected %d at one of %s"
                            .formatted(volume, uncrossTicks, prices.getVolume(), prices.listPriceTicks()));
        }
    }

    private void checkPriority(Report fill) {
        NavigableSet<BookOrder> liveOrders = getLiveOrders(fill.order.isBuy);
        if (liveOrders.isEmpty() || !liveOrders.getFirst().equals(fill.order)) {
            addViolation(ViolationKind.PRIORITY_IGNORED, fill, "is not of the first order of its side");
        }
    }

    private NavigableSet<BookOrder> getLiveOrders(boolean isBuy) {
        return isBuy ? liveBids : liveOffers;
    }

    private void addViolation(ViolationKind kind, Report report, String problem) {
        findings.addViolation(
                kind, report.event, "of " + report.session.getProfile().name() + " " + problem);
    }
}
