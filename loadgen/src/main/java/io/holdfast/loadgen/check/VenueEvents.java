package io.holdfast.loadgen.check;

import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.history.SessionProfile;
import io.holdfast.protocol.TradingCalendar;
import java.util.Optional;

/** What the operator of a run knows about the venue, and brokers cannot observe. Times are on the brokers' clock. */
public interface VenueEvents {
    /** Each allowed event may have occurred at any time, and for any firm. */
    record Unknown(boolean allowOperatorCancels, boolean allowDayClose) implements VenueEvents {
        @Override
        public boolean mayCancelOrders(String firm, int symbol, Interval interval) {
            return allowOperatorCancels;
        }

        @Override
        public boolean mayCloseDay(Interval interval) {
            return allowDayClose;
        }

        @Override
        public boolean mayReclaimReports(long createdNs) {
            return false;
        }

        @Override
        public boolean mayHaveForeignOrders() {
            return true;
        }

        @Override
        public boolean mayDelayResponses(SessionProfile session, Interval interval) {
            return session.readsSlowly();
        }
    }

    /** The operator has replaced the configured calendar with {@code calendar} at some time in {@code interval}. */
    record CalendarChange(TradingCalendar calendar, Interval interval) {}

    default Optional<CalendarChange> findCalendarChange() {
        return Optional.empty();
    }

    /** Returns whether an operator's command may have cancelled an order of {@code firm} in {@code symbol} with the lifetime {@code interval}. */
    boolean mayCancelOrders(String firm, int symbol, Interval interval);

    /** A close expires day orders and frees the ClOrdIDs of finished orders. */
    boolean mayCloseDay(Interval interval);

    /** Returns whether a report that was created at or after {@code createdNs} may have outlived its retention. */
    boolean mayReclaimReports(long createdNs);

    /** A quarantined cancel and its retries are refused, also after a pending notice. {@code clOrdId} is an event index. */
    default boolean isQuarantinedCancel(SessionProfile session, int clOrdId) {
        return false;
    }

    /** Returns whether the run may have auctions. Its other fills then have LastLiquidityInd(851) 1 or 2. */
    default boolean mayHaveAuctions() {
        return false;
    }

    /** Returns whether an auction of {@code symbol} may have had an end that was due by a time in {@code interval}, other than the calendar's. */
    default boolean mayEndAuction(int symbol, Interval interval) {
        return false;
    }

    /** Returns whether an operator may have had {@code symbol} halted at some time in {@code interval}. */
    default boolean mayBeHalted(int symbol, Interval interval) {
        return false;
    }

    /** Returns whether an operator surely had {@code symbol} halted throughout {@code interval}. */
    default boolean isHalted(int symbol, Interval interval) {
        return false;
    }

    /** Returns whether the books may hold orders that this run did not send. */
    boolean mayHaveForeignOrders();

    /** Returns whether the session's own backlog, or an exhausted lease, may have suspended the response timeout. */
    boolean mayDelayResponses(SessionProfile session, Interval interval);
}
