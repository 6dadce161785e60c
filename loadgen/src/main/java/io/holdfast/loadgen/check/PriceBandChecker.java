package io.holdfast.loadgen.check;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PriceBand;
import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks that each order trades within the band around the last trade before its arrival. It needs all sessions. */
final class PriceBandChecker {
    private static final int BASIS_POINTS_PER_UNIT = 10_000;

    private record Fill(CheckedSession session, Event report, boolean isInAuction) {
        boolean isOfSameRequest(Fill other) {
            return !other.isInAuction
                    && session.equals(other.session)
                    && report.getClOrdId() == other.report.getClOrdId()
                    && report.getOrderIdHash() == other.report.getOrderIdHash();
        }
    }

    private PriceBandChecker() {}

    /** Every trade before one whose fill arrived before {@code cutoffEpochNs} is in the record. */
    static Findings checkTrades(
            List<CheckedSession> tradingSessions,
            List<InstrumentDefinition> instruments,
            VenueEvents events,
            long cutoffEpochNs) {
        Findings findings = new Findings("all sessions");
        if (instruments.stream().allMatch(instrument -> instrument.band().equals(PriceBand.NONE))) {
            return findings;
        }
        Map<Short, List<Fill>> fillsBySymbol = new TreeMap<>();
        for (CheckedSession session : tradingSessions) {
            session.forEachExecutionReport(report -> {
                if (report.getExecType() == Codes.TRADE) {
                    fillsBySymbol
                            .computeIfAbsent(report.getSymbol(), _ -> new ArrayList<>())
                            .add(new Fill(
                                    session,
                                    session.getEvent(report.getIndex(), new Event()),
                                    events.mayHaveAuctions() && report.isAuctionFill()));
                }
            });
        }
        fillsBySymbol.forEach((symbol, fills) -> {
            int basisPoints = symbol == Event.NO_SYMBOL
                    ? 0
                    : instruments.get(symbol).band().basisPoints();
            if (basisPoints != 0) {
                checkSymbol(fills, basisPoints, cutoffEpochNs, findings);
            }
            // The reports do not show which trade was a day's last.
            if (symbol != Event.NO_SYMBOL
                    && instruments.get(symbol).band().staticBasisPoints() != 0
                    && events.mayHaveAuctions()
                    && !events.mayCloseDay(Interval.ALWAYS)) {
                checkStaticBand(fills, instruments.get(symbol), cutoffEpochNs, findings);
            }
        });
        return findings;
    }

    private static void checkStaticBand(
            List<Fill> fills, InstrumentDefinition instrument, long cutoffEpochNs, Findings findings) {
        fills.sort(Comparator.comparingLong(fill -> fill.report.getExecId()));
        long referenceTicks = instrument.band().referencePrice() / instrument.tickSize();
        for (Fill fill : fills) {
            if (fill.isInAuction) {
                referenceTicks = fill.report.getPriceTicks();
            } else if (isOutsideBand(
                            fill.report.getPriceTicks(),
                            referenceTicks,
                            instrument.band().staticBasisPoints())
                    && fill.session.isOwnReportBefore(fill.report, cutoffEpochNs)) {
                findings.addViolation(
                        ViolationKind.PRICE_BAND_EXCEEDED,
                        fill.report,
                        "at " + fill.report.getPriceTicks() + " ticks, static reference price " + referenceTicks);
            }
        }
    }

    /** Of the two fills of a trade, the incoming order's has the lower ExecID. */
    private static void checkSymbol(List<Fill> fills, int basisPoints, long cutoffEpochNs, Findings findings) {
        fills.sort(Comparator.comparingLong(fill -> fill.report.getExecId()));
        Fill previous = fills.getFirst();
        List<Integer> referenceTicks = List.of();
        for (Fill fill : fills) {
            if (fill.report.getTradeId() == previous.report.getTradeId()) {
                continue;
            }
            referenceTicks =
                    fill.isOfSameRequest(previous) ? referenceTicks : listReferenceTicks(previous, basisPoints);
            if (!referenceTicks.isEmpty()
                    && !fill.isInAuction
                    && referenceTicks.stream()
                            .allMatch(ticks -> isOutsideBand(fill.report.getPriceTicks(), ticks, basisPoints))
                    && fill.session.isOwnReportBefore(fill.report, cutoffEpochNs)) {
                findings.addViolation(
                        ViolationKind.PRICE_BAND_EXCEEDED,
                        fill.report,
                        "of %s at %d ticks, reference price %s"
                                .formatted(
                                        fill.session.getProfile().name(), fill.report.getPriceTicks(), referenceTicks));
            }
            previous = fill;
        }
    }

    /**
     * Returns the price of an incoming order's last fill, and its limit price if a remainder may rest there outside the band. A
     * reused ClOrdID has two requests.
     */
    private static List<Integer> listReferenceTicks(Fill fill, int basisPoints) {
        List<Integer> referenceTicks = new ArrayList<>(List.of(fill.report.getPriceTicks()));
        Event request = new Event();
        for (int index = fill.report.getClOrdId();
                index > 0 && !fill.isInAuction && fill.report.getLeavesQuantity() > 0;
                index = request.getLink()) {
            if (!new OrderState(fill.session.getEvent(index, request), fill.report).isImmediate()
                    && isOutsideBand(request.getPriceTicks(), fill.report.getPriceTicks(), basisPoints)) {
                referenceTicks.add(request.getPriceTicks());
            }
        }
        return referenceTicks;
    }

    private static boolean isOutsideBand(int priceTicks, long referenceTicks, int basisPoints) {
        return Math.abs(priceTicks - referenceTicks)
                > Math.max(1, referenceTicks * basisPoints / BASIS_POINTS_PER_UNIT);
    }
}
