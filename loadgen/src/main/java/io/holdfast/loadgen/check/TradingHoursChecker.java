package io.holdfast.loadgen.check;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.protocol.TradingCalendar;
import java.time.Instant;
import java.util.Optional;

/** Compares one session's reports and TradingSessionStatus messages with the calendar. */
final class TradingHoursChecker {
    private final CheckedSession session;
    private final TradingCalendar calendar;
    private final VenueRules rules;
    private final VenueEvents events;
    private final long maxClockErrorNs;
    private final long epochOffsetNs;
    private final Event request = new Event();

    /** The log times at which {@link #calendar} surely applies. */
    private Interval checkedEpochs = Interval.ALWAYS;

    /** An auction that was in its call phase when the calendar closed the venue must wait for the open. */
    private boolean mayUncrossBeforeFirstOpen = true;

    // The latest result of findPhase, which holds from phaseStartNs on.
    private TradingCalendar.Phase phase = new TradingCalendar.Phase(false, 0);
    private long phaseStartNs;

    // The range of the reports' times, and the latest end of a phase that a status message has named.
    private long firstReportNs = Long.MAX_VALUE;
    private long lastReportNs;
    private long announcedEndNs;

    private TradingHoursChecker(
            CheckedSession session, TradingCalendar calendar, CheckOptions options, long epochOffsetNs) {
        this.events = options.events();
        this.maxClockErrorNs = options.maxClockError().toNanos();
        this.epochOffsetNs = epochOffsetNs;
        this.session = session;
        this.calendar = calendar;
        this.rules = options.rules();
    }

    static void checkSession(
            CheckedSession session, TradingCalendar calendar, CheckOptions options, long epochOffsetNs) {
        TradingHoursChecker checker = new TradingHoursChecker(session, calendar, options, epochOffsetNs);
        options.events()
                .findCalendarChange()
                .ifPresentOrElse(
                        change -> checker.checkAcrossChange(
                                new TradingHoursChecker(session, change.calendar(), options, epochOffsetNs),
                                change.interval()),
                        checker::checkWithoutChange);
    }

    /** It omits the reports of the time in which either calendar may apply. {@code interval} must have an end. */
    private void checkAcrossChange(TradingHoursChecker next, Interval interval) {
        long startNs = interval.startNs() + epochOffsetNs - maxClockErrorNs;
        long endNs = interval.endNs() + epochOffsetNs + maxClockErrorNs;
        Optional<TradingCalendar.AuctionWindow> auction = findAuction(endNs);
        checkedEpochs = new Interval(Long.MIN_VALUE, startNs);
        // A random end that has come stands.
        next.checkedEpochs = new Interval(
                auction.filter(window -> window.earliestEndNs() <= endNs)
                        .map(TradingCalendar.AuctionWindow::endNs)
                        .orElse(endNs),
                Long.MAX_VALUE);
        next.mayUncrossBeforeFirstOpen = !precedesEarliestEnd(endNs)
                || !auction.equals(findAuction(startNs))
                || !next.calendar.findPhase(startNs).equals(next.calendar.findPhase(endNs));
        session.forEachExecutionReport(this::checkReport);
        session.forEachExecutionReport(next::checkReport);
        session.forEachMessage(
                EventType.TRADING_SESSION_STATUS, status -> (hasPhaseOf(status) ? this : next).checkStatus(status));
    }

    private void checkWithoutChange() {
        session.forEachExecutionReport(this::checkReport);
        session.forEachMessage(EventType.TRADING_SESSION_STATUS, this::checkStatus);
        if (isConfigured()
                && lastReportNs != 0
                && findPhase(firstReportNs).endNs() <= lastReportNs
                && announcedEndNs <= lastReportNs) {
            session.getFindings()
                    .addViolation(
                            ViolationKind.WRONG_SESSION_STATUS,
                            () -> "no message announces the phase at " + Instant.EPOCH.plusNanos(lastReportNs));
        }
    }

    private void checkReport(Event report) {
        if (report.isPendingNotice() || report.getClOrdId() <= 0) {
            return;
        }
        long timeNs = session.getTransactEpochNs(report);
        if (!checkedEpochs.overlaps(new Interval(timeNs, timeNs))) {
            return;
        }
        firstReportNs = Math.min(firstReportNs, timeNs);
        lastReportNs = Math.max(lastReportNs, timeNs);
        boolean isOpen = findPhase(timeNs).isOpen();
        boolean isWrong = switch (report.getExecType()) {
            case Codes.NEW -> !isOpen;
            case Codes.TRADE ->
                (events.mayHaveAuctions() && report.isAuctionFill())
                        ? (isOpen ? precedesEarliestEnd(timeNs) : !mayBeDueUncross(report.getSymbol(), timeNs))
                        : !isOpen || isCallPhase(timeNs);
            case Codes.REPLACED -> !isOpen && report.getLeavesQuantity() > 0;
            case Codes.REJECTED ->
                isOpen
                        && !mayHaveClosedEarly(timeNs)
                        && report.getCode() == Codes.EXCHANGE_CLOSED
                        && !rules.instruments().get(report.getSymbol()).halted()
                        && !events.mayBeHalted(report.getSymbol(), getResponseInterval(report));
            default -> false;
        };
        if (FirmChecker.isAcceptance(report)
                && report.getLeavesQuantity() > 0
                && events.isHalted(report.getSymbol(), getResponseInterval(report))) {
            session.getFindings().addViolation(ViolationKind.TRADING_HOURS_IGNORED, report, "the instrument is halted");
        }
        if (isWrong) {
            session.getFindings()
                    .addViolation(
                            ViolationKind.TRADING_HOURS_IGNORED,
                            report,
                            "the venue is " + (isCallPhase(timeNs) ? "in an auction" : isOpen ? "open" : "closed")
                                    + " at " + Instant.EPOCH.plusNanos(timeNs));
        }
    }

    private void checkStatus(Event status) {
        long endNs = status.getTransactEpochNs() == 0 ? TradingCalendar.NEVER : status.getTransactEpochNs();
        announcedEndNs = Math.max(announcedEndNs, endNs);
        boolean isTrue = hasPhaseOf(status);
        if (!isTrue || !isConfigured()) {
            session.getFindings()
                    .addViolation(
                            ViolationKind.WRONG_SESSION_STATUS,
                            status,
                            isTrue ? "the session is not configured for it" : "the calendar has no such phase");
        }
    }

    private boolean hasPhaseOf(Event status) {
        long endNs = status.getTransactEpochNs();
        return endNs == 0
                || findPhase(endNs - 1)
                        .equals(new TradingCalendar.Phase(status.getCode() == Codes.SESSION_OPEN, endNs));
    }

    private Interval getResponseInterval(Event response) {
        if (session.getProfile().dropCopy()) {
            // A drop copy's ClOrdIDs are those of other sessions, so its links mean nothing.
            long timeNs = session.getTransactEpochNs(response) - epochOffsetNs;
            return new Interval(timeNs - maxClockErrorNs, Math.min(timeNs + maxClockErrorNs, response.getTimeNs()));
        }
        return new Interval(session.getEvent(response.getLink(), request).getTimeNs(), response.getTimeNs());
    }

    private boolean precedesEarliestEnd(long epochNs) {
        return findAuction(epochNs)
                .filter(auction -> epochNs < auction.earliestEndNs())
                .isPresent();
    }

    /** Outside the hours, only an auction uncrosses whose end was due when they ended. An outage may delay that. */
    private boolean mayBeDueUncross(int symbol, long closedEpochNs) {
        boolean followsChange = checkedEpochs.startNs() != Long.MIN_VALUE;
        long closeNs = followsChange ? checkedEpochs.startNs() : firstReportNs;
        if (followsChange && calendar.findPhase(closeNs).endNs() > closedEpochNs) {
            return mayUncrossBeforeFirstOpen;
        }
        while (calendar.findPhase(closeNs).endNs() <= closedEpochNs) {
            closeNs = calendar.findPhase(closeNs).endNs();
        }
        return findAuction(closeNs - 1).isPresent()
                || events.mayEndAuction(
                        symbol,
                        new Interval(
                                closeNs - epochOffsetNs - maxClockErrorNs, closeNs - epochOffsetNs + maxClockErrorNs));
    }

    /** A closing auction's end closes the venue, so none of its time is continuous. */
    private boolean isCallPhase(long epochNs) {
        return findAuction(epochNs)
                .filter(auction -> epochNs < auction.earliestEndNs() || mayHaveClosedEarly(epochNs))
                .isPresent();
    }

    private boolean mayHaveClosedEarly(long epochNs) {
        return findAuction(epochNs)
                .filter(auction -> epochNs >= auction.earliestEndNs()
                        && auction.endNs() == findPhase(epochNs).endNs())
                .isPresent();
    }

    private Optional<TradingCalendar.AuctionWindow> findAuction(long epochNs) {
        return calendar.auctions().isEmpty()
                ? Optional.empty()
                : calendar.findAuction(epochNs).filter(auction -> auction.startNs() <= epochNs);
    }

    private boolean isConfigured() {
        return rules.statusSessions().contains(session.getProfile().name());
    }

    private TradingCalendar.Phase findPhase(long epochNs) {
        if (epochNs < phaseStartNs || epochNs >= phase.endNs()) {
            phase = calendar.findPhase(epochNs);
            phaseStartNs = epochNs;
        }
        return phase;
    }
}
