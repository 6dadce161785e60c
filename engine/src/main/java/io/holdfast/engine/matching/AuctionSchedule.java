package io.holdfast.engine.matching;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.AuctionTimes;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.TradingCalendar.AuctionWindow;
import io.holdfast.protocol.sbe.AuctionKind;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Starts and ends the calendar's auctions in all instruments. The log time starts one, so that no order can trade ahead of it.
 * Its random end is a command of the leader. See journal/decisions/auction-calendar.md.
 */
public final class AuctionSchedule {
    // Of the latest auction that has started.
    private static final int START_NS = 0;
    private static final int EARLIEST_END_NS = 1;
    private static final int SCHEDULED_END_NS = 2;
    private static final int KIND = 3;

    /** The scheduled end, or the time of its EndScheduledAuction. */
    private static final int END_NS = 4;

    private static final int COLUMN_COUNT = 5;

    /** The end of an auction that waits for an open which the calendar lacks. Unlike NEVER, a later calendar replaces it. */
    private static final long UNSCHEDULED_OPEN_NS = AuctionTimes.NEVER - 1;

    private final LongTable table;
    private final MatchingState state;
    private final Auctions auctions;
    private final VenueControls controls;

    // No auction of checkedCalendar starts between these times.
    private @Nullable TradingCalendar checkedCalendar;
    private long checkedNs;
    private long nextCheckNs;

    private long entryTimeNs;

    /** The next instrument of a pass that starts or ends the auction, or 0 between passes. */
    private int passIndex;

    AuctionSchedule(StateMemory memory, MatchingState state, Auctions auctions, VenueControls controls) {
        this.table = new LongTable(memory, "matching.auctionSchedule", COLUMN_COUNT);
        this.state = state;
        this.auctions = auctions;
        this.controls = controls;
    }

    /** Returns the log time from which an entry may start an auction. It is not replicated. */
    public long getNextStartNs() {
        TradingCalendar calendar = findCalendar();
        if (calendar == null) {
            return TradingCalendar.NEVER;
        }
        return isChecked(calendar) ? nextCheckNs : Long.MIN_VALUE;
    }

    /** Returns the latest auction if it has a random end and that has not come. Its scheduled end may have passed. */
    public @Nullable AuctionWindow findAuctionAwaitingEnd() {
        return awaitsRandomEnd()
                ? new AuctionWindow(getValue(START_NS), getValue(EARLIEST_END_NS), getValue(SCHEDULED_END_NS))
                : null;
    }

    /** Must precede the commands of each entry that has any. If it starts a pass, {@link #runPassStep} must finish that first. */
    public void advanceTime(long timestampNs) {
        entryTimeNs = timestampNs;
        TradingCalendar calendar = findCalendar();
        if (calendar == null || (isChecked(calendar) && timestampNs >= checkedNs && timestampNs < nextCheckNs)) {
            return;
        }
        AuctionWindow window = calendar.findAuction(timestampNs).orElse(null);
        boolean hasStarted = window != null && window.startNs() <= timestampNs;
        checkedCalendar = calendar;
        checkedNs = timestampNs;
        nextCheckNs = window == null ? TradingCalendar.NEVER : hasStarted ? window.endNs() : window.startNs();
        if (window != null && hasStarted && window.endNs() != getValue(SCHEDULED_END_NS)) {
            setLatestAuction(window, findKind(calendar, window, timestampNs));
            passIndex = 1;
        }
    }

    /** Applies an EndScheduledAuction, and may start a pass. One that is early, late or repeated changes nothing. */
    public void endAuction(long scheduledEndNs, long timestampNs) {
        if (awaitsRandomEnd()
                && scheduledEndNs == getValue(SCHEDULED_END_NS)
                && timestampNs >= getValue(EARLIEST_END_NS)
                && timestampNs < scheduledEndNs) {
            table.setValue(0, END_NS, timestampNs);
            passIndex = 1;
            if (getKind() == AuctionKind.CLOSING) {
                controls.closeEarly(getValue(START_NS), scheduledEndNs, timestampNs);
            }
        }
    }

    /** Applies a DefineCalendar, also to the auctions whose end has not come. The next entry starts its current auction, if any. */
    public void changeCalendar(DirectBuffer buffer, int offset, int length, long timestampNs) {
        long previousOpenNs = state.hours.getNextOpenNs();
        long previousCloseNs = state.hours.confineToHours(AuctionTimes.NEVER);
        controls.defineCalendar(buffer, offset, length);
        controls.advanceTime(timestampNs);
        if (!state.rules.alignsAuctionsWithCalendar()) {
            return;
        }
        long scheduledEndNs = timestampNs < getValue(END_NS) && !hasEndedEarly() ? getValue(END_NS) : 0;
        TradingCalendar calendar = Objects.requireNonNull(state.hours.getCalendar());
        AuctionWindow window = calendar.findAuction(timestampNs)
                .filter(candidate -> candidate.startNs() <= timestampNs)
                .orElse(null);
        if (scheduledEndNs != 0
                && (window == null || !isLatestAuction(window, findKind(calendar, window, timestampNs)))) {
            setLatestAuction(new AuctionWindow(0, 0, 0), AuctionKind.NONE);
        }
        boolean isOpen = state.hours.getNextOpenNs() == 0;
        for (int index = 1; index <= state.instruments.getCount(); index++) {
            long endNs = state.auctionTable.getEndTimeNs(index);
            if (endNs <= timestampNs || endNs == AuctionTimes.NEVER) {
                continue;
            }
            boolean isClosing = state.auctionTable.getKind(index) == AuctionKind.CLOSING;
            boolean isScheduled = endNs == scheduledEndNs;
            if (endNs == Math.min(previousOpenNs, UNSCHEDULED_OPEN_NS)
                    || (isScheduled && !isClosing && window == null)) {
                endNs = AuctionTimes.IMMEDIATELY;
            } else if (isClosing && !isScheduled && isOpen && endNs == previousCloseNs) {
                endNs = AuctionTimes.NEVER;
            }
            boolean isCloseMoved = isClosing && (isScheduled ? window == null : previousOpenNs == 0 && !isOpen);
            rescheduleAuction(index, isCloseMoved, endNs, timestampNs);
        }
    }

    /** Until that is false, nothing else may change the state, and no snapshot may start. */
    public boolean isInPass() {
        return passIndex != 0;
    }

    /** Visits one instrument. Requires {@link #isInPass}. */
    public void runPassStep() {
        int index = passIndex;
        passIndex = index < state.instruments.getCount() ? index + 1 : 0;
        if (index > state.instruments.getCount() || state.instruments.isSuperseded(index)) {
            return;
        }
        long instrumentEndNs = state.auctionTable.getEndTimeNs(index);
        // An auction that the operator has started without an end stays the operator's.
        if (hasEndedEarly() ? instrumentEndNs == getValue(SCHEDULED_END_NS) : instrumentEndNs != AuctionTimes.NEVER) {
            auctions.startAuction(index, getKind(), getValue(END_NS));
        } else if (isAfterRandomClose(instrumentEndNs)) {
            auctions.startAuction(index, state.auctionTable.getKind(index), getValue(END_NS));
        }
    }

    /** A new instrument joins a running auction. */
    void onInstrumentAdded(int instrumentIndex) {
        if (entryTimeNs >= getValue(START_NS) && entryTimeNs < getValue(END_NS) && !hasEndedEarly()) {
            auctions.startAuction(instrumentIndex, getKind(), getValue(END_NS));
        }
    }

    /** If {@code isCloseMoved}, a closing auction goes on without the orders at the close, and gives no closing price. */
    private void rescheduleAuction(int index, boolean isCloseMoved, long endNs, long timestampNs) {
        // It is not due in this entry, so a scheduled auction that the next entry starts comes first.
        long newEndNs = Math.max(timestampNs + 1, state.hours.confineToHours(endNs));
        if (state.hours.getNextOpenNs() == TradingCalendar.NEVER) {
            newEndNs = UNSCHEDULED_OPEN_NS;
        }
        if (isCloseMoved || newEndNs != state.auctionTable.getEndTimeNs(index)) {
            auctions.startAuction(
                    index, isCloseMoved ? AuctionKind.VOLATILITY : state.auctionTable.getKind(index), newEndNs);
        }
    }

    /** Tells whether {@code endNs} lies in the part of the opening hours that a closing auction's random end has removed. */
    private boolean isAfterRandomClose(long endNs) {
        return getKind() == AuctionKind.CLOSING
                && endNs > getValue(END_NS)
                && endNs < getValue(SCHEDULED_END_NS)
                && state.rules.alignsAuctionsWithCalendar();
    }

    private static AuctionKind findKind(TradingCalendar calendar, AuctionWindow window, long timestampNs) {
        return calendar.findPhase(timestampNs).endNs() == window.endNs() ? AuctionKind.CLOSING : AuctionKind.OPENING;
    }

    private boolean isLatestAuction(AuctionWindow window, AuctionKind kind) {
        return window.earliestEndNs() == getValue(EARLIEST_END_NS)
                && window.endNs() == getValue(SCHEDULED_END_NS)
                && kind == getKind();
    }

    private void setLatestAuction(AuctionWindow window, AuctionKind kind) {
        table.setValue(0, START_NS, window.startNs());
        table.setValue(0, EARLIEST_END_NS, window.earliestEndNs());
        table.setValue(0, SCHEDULED_END_NS, window.endNs());
        table.setValue(0, KIND, kind.value());
        table.setValue(0, END_NS, window.endNs());
    }

    private @Nullable TradingCalendar findCalendar() {
        TradingCalendar calendar = state.hours.getCalendar();
        return calendar != null && !calendar.auctions().isEmpty() && state.rules.hasScheduledAuctions()
                ? calendar
                : null;
    }

    /** Each definition is a new object, and a comparison of the content would slow every entry. */
    @SuppressWarnings("ReferenceEquality")
    private boolean isChecked(TradingCalendar calendar) {
        return calendar == checkedCalendar;
    }

    private boolean awaitsRandomEnd() {
        return getValue(EARLIEST_END_NS) < getValue(SCHEDULED_END_NS) && !hasEndedEarly();
    }

    private boolean hasEndedEarly() {
        return getValue(END_NS) != getValue(SCHEDULED_END_NS);
    }

    private AuctionKind getKind() {
        return AuctionKind.get((short) getValue(KIND));
    }

    private long getValue(int column) {
        return table.getValue(0, column);
    }
}
