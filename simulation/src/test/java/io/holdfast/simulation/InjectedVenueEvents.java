package io.holdfast.simulation;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.check.VenueEvents;
import io.holdfast.loadgen.history.SessionProfile;
import io.holdfast.simulation.InstrumentCommands.Effect;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Answers the checker's questions about the venue from the operator's commands and the schedule.
 *
 * @param dayCloses for each close, the interval in which it may have entered the log
 */
record InjectedVenueEvents(Simulation simulation, List<Interval> dayCloses, Map<String, LeaseUsage> leasesBySession)
        implements VenueEvents {
    @Override
    public boolean mayCancelOrders(String firm, int symbol, Interval interval) {
        Interval killSwitch = simulation.declaredFaults.killSwitchesByFirm.get(firm);
        return (killSwitch != null && killSwitch.overlaps(interval))
                || getCommands().mayCancelOrders(firm, symbol, interval)
                || maySuspendFirm(firm, interval);
    }

    /** A suspension cancels orders, and ends connections with requests unread. It excuses no missing answer in a resend. */
    boolean maySuspendFirm(String firm, Interval interval) {
        return simulation
                .report
                .suspensions
                .listIntervals(
                        firm,
                        simulation.cluster.matchers,
                        simulation.getBrokerOriginNs(),
                        simulation.simulator.getNowNs())
                .stream()
                .anyMatch(interval::overlaps);
    }

    @Override
    public boolean isQuarantinedCancel(SessionProfile session, int clOrdId) {
        return simulation.declaredFaults.quarantinedCancels.stream()
                .anyMatch(cancel -> cancel.session().equals(session.name())
                        && cancel.clOrdId().matches(".*-0*" + clOrdId));
    }

    @Override
    public boolean mayCloseDay(Interval interval) {
        return dayCloses.stream().anyMatch(interval::overlaps);
    }

    @Override
    public boolean mayReclaimReports(long createdNs) {
        return simulation.plan.reclaimsReports()
                && dayCloses.stream()
                                .filter(close -> close.endNs() >= createdNs)
                                .count()
                        > 1;
    }

    @Override
    public boolean mayHaveAuctions() {
        return simulation.seed >= MarketSchedule.FIRST_SEED;
    }

    @Override
    public Optional<CalendarChange> findCalendarChange() {
        return Optional.ofNullable(simulation.declaredFaults.calendarChange);
    }

    @Override
    public boolean mayEndAuction(int symbol, Interval interval) {
        return getCommands().mayBeInForce(symbol, Effect.SETS_AUCTION_END, Effect.CLEARS_AUCTION_END, interval);
    }

    @Override
    public boolean mayBeHalted(int symbol, Interval interval) {
        return getCommands().mayBeInForce(symbol, Effect.HALTS, Effect.LIFTS_HALT, interval);
    }

    @Override
    public boolean isHalted(int symbol, Interval interval) {
        return getCommands().isInForce(symbol, Effect.HALTS, Effect.LIFTS_HALT, interval);
    }

    @Override
    public boolean mayHaveForeignOrders() {
        return false;
    }

    @Override
    public boolean mayDelayResponses(SessionProfile session, Interval interval) {
        return simulation.mayReadSlowly(session)
                || maySuspendFirm(session.firm(), interval)
                || leasesBySession.get(session.name()).mayBeExhausted(interval);
    }

    private InstrumentCommands getCommands() {
        return simulation.declaredFaults.instrumentCommands;
    }
}
