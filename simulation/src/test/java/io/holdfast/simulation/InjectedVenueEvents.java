package io.holdfast.simulation;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.check.VenueEvents;
import io.holdfast.loadgen.history.SessionProfile;
import java.util.List;
import java.util.Map;

/**
 * Answers the checker's questions about the venue from the operator's commands and the schedule.
 *
 * @param dayCloses for each close, the interval in which it may have entered the log
 */
record InjectedVenueEvents(Simulation simulation, List<Interval> dayCloses, Map<String, LeaseUsage> leasesBySession)
        implements VenueEvents {
    @Override
    public boolean mayCancelOrders(String firm, Interval interval) {
        Interval killSwitch = simulation.declaredFaults.killSwitchesByFirm.get(firm);
        return (killSwitch != null && killSwitch.overlaps(interval)) || maySuspendFirms(interval);
    }

    /** A suspension cancels orders, and ends connections with requests unread. It excuses no missing answer in a resend. */
    boolean maySuspendFirms(Interval interval) {
        long endNs = interval.endNs() - simulation.getBrokerOriginNs();
        return simulation.report.findFirstCountNs(StorageSchedule.SUSPENSION_COUNT_NAME).stream()
                .anyMatch(startNs -> interval.endNs() == Long.MAX_VALUE || startNs <= endNs);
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
    public boolean mayHaveForeignOrders() {
        return false;
    }

    @Override
    public boolean mayDelayResponses(SessionProfile session, Interval interval) {
        return simulation.mayReadSlowly(session)
                || maySuspendFirms(interval)
                || leasesBySession.get(session.name()).mayBeExhausted(interval);
    }
}
