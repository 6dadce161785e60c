package io.holdfast.loadgen.check;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.stream.Stream;

/** Checks the TransactTime(60) of one session's ExecutionReports against the brokers' clock and the close of the day. */
final class TransactTimeChecker {
    /** The resolution of a timestamp. */
    private static final long MILLISECOND_NS = 1_000_000;

    private final SessionHistory history;
    private final GatewayRecords records;
    private final ClOrdIdChains chains;
    private final CheckOptions options;
    private final Findings findings;
    private final long epochOffsetNs;
    private final boolean hasFillTimes;
    private final Event event = new Event();

    TransactTimeChecker(
            SessionHistory history,
            Recording recording,
            GatewayRecords records,
            ClOrdIdChains chains,
            CheckOptions options,
            Findings findings) {
        this.history = history;
        this.records = records;
        this.chains = chains;
        this.options = options;
        this.findings = findings;
        this.epochOffsetNs = recording.times().epochOffsetNs();
        this.hasFillTimes = recording.formatVersion() >= 3;
    }

    void checkReport(Event report) {
        if (!Codes.describesTrade(report.getExecType())) {
            checkClockError(report, report.getTransactEpochNs());
        } else if (hasFillTimes) {
            long fillEpochNs = report.getFillEpochNs(report.getTimeNs() + epochOffsetNs);
            checkClockError(report, fillEpochNs);
            if (report.getExecType() == Codes.TRADE) {
                checkTradingDay(report, fillEpochNs);
            }
        }
    }

    private void checkClockError(Event report, long transactEpochNs) {
        long timeNs = transactEpochNs - epochOffsetNs;
        long sentNs = history.getEvent(Math.max(report.getLink(), report.getClOrdId()), event)
                .getTimeNs();
        long errorNs = timeNs < sentNs ? timeNs - sentNs : Math.max(0, timeNs - report.getTimeNs());
        // Only a pending notice has the time of a gateway.
        long gatewayErrorNs =
                report.isPendingNotice() ? records.getMaxClockErrorNs(report.getLink(), report.getIndex()) : 0;
        if (Math.abs(errorNs) > options.maxClockError().toNanos() + gatewayErrorNs) {
            findings.addViolation(
                    ViolationKind.WRONG_TRANSACT_TIME, report, "off by " + errorNs / MILLISECOND_NS + " ms");
        }
    }

    private void checkTradingDay(Event fill, long fillEpochNs) {
        long closeEpochNs = options.closeEpochNs();
        if (fillEpochNs < closeEpochNs) {
            return;
        }
        OrderState order = chains.findOrder(fill.getClOrdId(), ClOrdIdChains.UNSOLICITED, fill);
        if (order != null
                && order.timeInForce == Codes.DAY
                && history.getEvent(order.acknowledgementIndex, event).getTransactEpochNs() + MILLISECOND_NS
                        <= closeEpochNs
                && !(fill.isAuctionFill() && mayBeDeferredUncross(order, fillEpochNs))) {
            findings.addViolation(
                    ViolationKind.TIME_IN_FORCE_IGNORED,
                    fill,
                    "day order filled " + (fillEpochNs - closeEpochNs) / MILLISECOND_NS + " ms after its close");
        }
    }

    /** The close waits for an uncross that was due by its time, and an outage delays both. */
    private boolean mayBeDeferredUncross(OrderState order, long fillEpochNs) {
        VenueEvents events = options.events();
        long errorNs = options.maxClockError().toNanos();
        long fillNs = fillEpochNs - epochOffsetNs;
        if (!events.mayHaveAuctions() || !events.mayCloseDay(new Interval(fillNs - errorNs, fillNs + errorNs))) {
            return false;
        }
        long acceptedEpochNs =
                history.getEvent(order.acknowledgementIndex, event).getTransactEpochNs();
        return events.mayEndAuction(
                        order.symbol,
                        new Interval(
                                acceptedEpochNs - epochOffsetNs - errorNs,
                                options.closeEpochNs() - epochOffsetNs + errorNs))
                || Stream.concat(
                                Stream.ofNullable(options.rules().controls().calendar()),
                                events.findCalendarChange().map(VenueEvents.CalendarChange::calendar).stream())
                        .flatMap(calendar -> calendar.findAuction(acceptedEpochNs).stream())
                        .anyMatch(auction -> auction.earliestEndNs() <= options.closeEpochNs());
    }
}
