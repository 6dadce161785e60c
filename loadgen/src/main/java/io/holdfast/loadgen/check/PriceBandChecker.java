package io.holdfast.loadgen.check;

import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PriceBand;
import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiPredicate;

/** Checks that each order trades within the band around the last trade before its arrival, and that the band cancels only orders
 * beyond it. It needs all sessions, and must precede the {@link SelfTradeChecker}. */
final class PriceBandChecker {
    private static final int BASIS_POINTS_PER_UNIT = 10_000;

    /** A fill, its cancel, or the cancel of an order that may have been beyond the band. */
    private record BandReport(CheckedSession session, Event report, boolean isInAuction) {
        boolean isOfSameRequest(BandReport other) {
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
        BiPredicate<CheckedSession, Event> filter = (session, report) -> Codes.describesTrade(report.getExecType())
                || session.getMakerCancels().bandedPriceTicksByIndex().containsKey(report.getIndex());
        new ReportIndex(tradingSessions).forEachSymbol(filter, (symbol, reports) -> {
            List<BandReport> fills = reports.stream()
                    .map(fill -> new BandReport(
                            fill.session(),
                            fill.event(),
                            events.mayHaveAuctions() && fill.event().isAuctionFill()))
                    .toList();
            int basisPoints = symbol == Event.NO_SYMBOL
                    ? 0
                    : instruments.get(symbol).band().basisPoints();
            if (basisPoints != 0) {
                checkSymbol(fills, instruments.get(symbol), cutoffEpochNs, findings);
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
            List<BandReport> fills, InstrumentDefinition instrument, long cutoffEpochNs, Findings findings) {
        long referenceTicks = instrument.band().referencePrice() / instrument.tickSize();
        for (BandReport fill : fills) {
            if (fill.isInAuction) {
                referenceTicks = fill.report.getPriceTicks();
            } else if (fill.report.getExecType() == Codes.TRADE
                    && isOutsideBand(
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
    private static void checkSymbol(
            List<BandReport> fills, InstrumentDefinition instrument, long cutoffEpochNs, Findings findings) {
        int basisPoints = instrument.band().basisPoints();
        // The first fill of each trade that has not been cancelled.
        SequencedMap<Long, BandReport> trades = new LinkedHashMap<>();
        List<Integer> referenceTicks = List.of();
        for (BandReport fill : fills) {
            BandReport previous = trades.isEmpty() ? null : trades.lastEntry().getValue();
            if (fill.report.getExecType() == Codes.TRADE_CANCEL) {
                trades.remove(fill.report.getTradeId());
            } else if (fill.report.getExecType() != Codes.TRADE) {
                List<Integer> presentTicks = previous == null
                        ? List.of((int) (instrument.band().referencePrice() / instrument.tickSize()))
                        : listReferenceTicks(previous, basisPoints);
                checkCancel(fill.session, fill.report, presentTicks, basisPoints, cutoffEpochNs, findings);
            } else if (trades.putIfAbsent(fill.report.getTradeId(), fill) == null) {
                if (previous == null || !fill.isOfSameRequest(previous)) {
                    referenceTicks = previous == null ? List.of() : listReferenceTicks(previous, basisPoints);
                }
                checkFill(fill, referenceTicks, basisPoints, cutoffEpochNs, findings);
            }
        }
    }

    private static void checkFill(
            BandReport fill, List<Integer> referenceTicks, int basisPoints, long cutoffEpochNs, Findings findings) {
        if (!referenceTicks.isEmpty()
                && !fill.isInAuction
                && referenceTicks.stream()
                        .allMatch(ticks -> isOutsideBand(fill.report.getPriceTicks(), ticks, basisPoints))
                && fill.session.isOwnReportBefore(fill.report, cutoffEpochNs)) {
            findings.addViolation(
                    ViolationKind.PRICE_BAND_EXCEEDED,
                    fill.report,
                    "of %s at %d ticks, reference price %s"
                            .formatted(fill.session.getProfile().name(), fill.report.getPriceTicks(), referenceTicks));
        }
    }

    /** An incoming order cancels a buy above the band or a sell below it, which an auction or a trade cancel has left there. */
    private static void checkCancel(
            CheckedSession session,
            Event cancel,
            List<Integer> referenceTicks,
            int basisPoints,
            long cutoffEpochNs,
            Findings findings) {
        MakerCancels cancels = session.getMakerCancels();
        int priceTicks =
                Objects.requireNonNull(cancels.bandedPriceTicksByIndex().get(cancel.getIndex()));
        if (referenceTicks.stream()
                .anyMatch(ticks -> isOutsideBand(priceTicks, ticks, basisPoints)
                        && (priceTicks > ticks) == (cancel.getSide() == Codes.BUY))) {
            cancels.selfTradeIndexes().clear(cancel.getIndex());
        } else if (!cancels.selfTradeIndexes().get(cancel.getIndex())
                && session.isOwnReportBefore(cancel, cutoffEpochNs)) {
            findings.addViolation(
                    ViolationKind.UNEXPECTED_CANCEL,
                    cancel,
                    "of %s at %d ticks is not beyond the band around %s"
                            .formatted(session.getProfile().name(), priceTicks, referenceTicks));
        }
    }

    /**
     * Returns the price of an incoming order's last fill, and its limit price if a remainder may rest there outside the band. A
     * reused ClOrdID has two requests.
     */
    private static List<Integer> listReferenceTicks(BandReport fill, int basisPoints) {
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
