package io.holdfast.loadgen.check;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntHashMap;

/** Checks that a resting order is cancelled without a request of its own exactly when a rule of the venue says so. */
final class CancelChecker {
    private record OvertakenMassCancel(int symbol, int requestIndex, int reportIndex) {}

    private final SessionHistory history;
    private final SessionProfile profile;
    private final GatewayRecords records;
    private final VenueEvents venueEvents;
    private final VenueRules rules;
    private final MakerCancels makerCancels;
    private final Findings findings;
    private final Disconnects disconnects;

    /** The event indexes of the mass cancels, by symbol. */
    private final Map<Integer, NavigableSet<Integer>> sentMassCancels = new HashMap<>();

    /** The event index of the last accepted mass cancel that was not overtaken, by symbol. */
    private final Int2IntHashMap acceptedMassCancels = new Int2IntHashMap(0);

    private final List<OvertakenMassCancel> overtakenMassCancels = new ArrayList<>();

    /** Adds each cancel that only another session's order can explain to {@code makerCancels}. */
    CancelChecker(
            SessionHistory history,
            Disconnects disconnects,
            GatewayRecords records,
            CheckOptions options,
            MakerCancels makerCancels,
            Findings findings) {
        this.history = history;
        this.profile = history.getProfile();
        this.records = records;
        this.venueEvents = options.events();
        this.rules = options.rules();
        this.makerCancels = makerCancels;
        this.findings = findings;
        this.disconnects = disconnects;
        Event event = new Event();
        for (int index = 0; index < history.getEventCount(); index++) {
            if (history.getEvent(index, event).getType() == EventType.MASS_CANCEL) {
                sentMassCancels
                        .computeIfAbsent(event.getSymbol(), _ -> new TreeSet<>())
                        .add(index);
            }
        }
    }

    void addAcceptedMassCancel(Event request, Event report, boolean mayBeOvertaken) {
        if (mayBeOvertaken) {
            overtakenMassCancels.add(
                    new OvertakenMassCancel(request.getSymbol(), request.getIndex(), report.getIndex()));
            return;
        }
        acceptedMassCancels.put(
                request.getSymbol(), Math.max(request.getIndex(), acceptedMassCancels.get(request.getSymbol())));
    }

    void checkUnsolicitedCancel(OrderState order, Event report) {
        findings.incrementCounter(Counter.UNSOLICITED_CANCELS);
        Interval lifetime = records.getInterval(order.lastRequestIndex, report.getIndex());

        boolean isExpiry = report.getExecType() == Codes.EXPIRED;
        boolean hasCause = isExpiry
                ? venueEvents.mayCloseDay(lifetime) && (order.mayExpire() || Codes.isAuctionOnly(order.timeInForce))
                : Codes.isAuctionOnly(order.timeInForce)
                        || venueEvents.mayCancelOrders(profile.firm(), order.symbol, lifetime)
                        || hasMassCancelBetween(order, report)
                        || (isCancelledOnDisconnect(order)
                                && disconnects.mayCancelBetween(order.lastRequestIndex, report.getIndex()));
        if (hasCause) {
            return;
        }
        boolean mayBeSelfTrade = !isExpiry && profile.selfTradePrevention();
        boolean mayBeBeyondBand = !isExpiry
                && venueEvents.mayHaveAuctions()
                && rules.instruments().get(order.symbol).band().basisPoints() != 0;
        makerCancels.selfTradeIndexes().set(report.getIndex(), mayBeSelfTrade);
        boolean mayBeLimited = !isExpiry && mayExceedDailyLimit(order, report);
        makerCancels.dailyLimitIndexes().set(report.getIndex(), mayBeLimited);
        if (mayBeBeyondBand) {
            makerCancels.bandedPriceTicksByIndex().put(report.getIndex(), order.priceTicks);
        } else if (!mayBeSelfTrade && !mayBeLimited) {
            findings.addViolation(ViolationKind.UNEXPECTED_CANCEL, report, "no request or disconnect explains it");
        }
    }

    /** Takes an order that is still open at the end of the run. */
    void checkSurvivor(OrderState order) {
        if (acceptedMassCancels.get(order.symbol) > order.requestIndex
                || overtakenMassCancels.stream().anyMatch(massCancel -> coversOrder(massCancel, order))) {
            findings.addViolation(ViolationKind.MISSING_CANCEL, () -> order + " after a mass cancel");
        } else if (isCancelledOnDisconnect(order) && disconnects.mustCancelAfter(order.acknowledgementIndex)) {
            findings.addViolation(ViolationKind.MISSING_CANCEL, () -> order + " after a disconnect");
        }
    }

    /** Like an overtaken cancel, it spares an order of which a later replace was accepted first. */
    private boolean coversOrder(OvertakenMassCancel massCancel, OrderState order) {
        Event event = new Event();
        return massCancel.symbol() == order.symbol
                && massCancel.requestIndex() > order.requestIndex
                && IntStream.range(massCancel.requestIndex(), massCancel.reportIndex())
                        .noneMatch(index -> history.getEvent(index, event).getType() == EventType.EXECUTION_REPORT
                                && event.getExecType() == Codes.REPLACED
                                && event.getLink() > massCancel.requestIndex()
                                && order.hasOrderIdOf(event));
    }

    /** The limit cancels a sell that would trade above its own price, in the log entry that has accepted its terms or in an uncross. */
    private boolean mayExceedDailyLimit(OrderState order, Event cancel) {
        Event event = new Event();
        return order.side != Codes.BUY
                && rules.controls().firms().stream()
                        .anyMatch(firm -> firm.firm().equals(profile.firm()) && firm.maxExecutedNotional() != 0)
                && (venueEvents.mayHaveAuctions()
                        || IntStream.range(order.termsRequestIndex, history.getEventCount())
                                .anyMatch(
                                        index -> history.getEvent(index, event).getType() == EventType.EXECUTION_REPORT
                                                && event.getLink() == order.termsRequestIndex
                                                && FirmChecker.isAcceptance(event)
                                                && event.getTransactEpochNs() == cancel.getTransactEpochNs()));
    }

    private boolean hasMassCancelBetween(OrderState order, Event report) {
        Integer index = sentMassCancels
                .getOrDefault(order.symbol, Collections.emptyNavigableSet())
                .higher(order.requestIndex);
        return index != null && index < report.getIndex();
    }

    private boolean isCancelledOnDisconnect(OrderState order) {
        return profile.cancelOnDisconnect() && !order.isGoodTillCancelOrDate();
    }
}
