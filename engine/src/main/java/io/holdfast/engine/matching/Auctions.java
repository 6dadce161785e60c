package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.AuctionOnlyOrders;
import io.holdfast.engine.matching.book.AuctionTable;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.protocol.AuctionTimes;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.InstrumentPhase;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Every change of an instrument's phase, and the commands that uncross and indicate auctions. Neither a timer nor an operator trades:
 * they only make an auction's end due, and the leader proposes its uncross once no cancel is overdue. See journal/decisions/auctions.md.
 */
public final class Auctions {
    /** An UncrossAuctions starts no further instrument after this many visits, most of which are trades. */
    private static final int VISITS_PER_COMMAND = 4096;

    private record AuctionEnd(long timeNs, int instrumentIndex) implements Comparable<AuctionEnd> {
        @Override
        public int compareTo(AuctionEnd other) {
            return timeNs != other.timeNs
                    ? Long.compare(timeNs, other.timeNs)
                    : Integer.compare(instrumentIndex, other.instrumentIndex);
        }
    }

    private final MatchingState state;
    private final AuctionTable table;
    private final StatusPublisher statusPublisher;
    private final OrderMatcher matcher;
    private final ReportWriter reports;
    private final Uncrosser uncrosser;
    private final AuctionPricer indicationPricer;
    private final int maxVisitsPerInstrument;

    /** Of the auctions that are not halted. */
    private final NavigableSet<AuctionEnd> ends = new TreeSet<>();

    // Progress in the unfinished command.
    private int currentIndex;
    private int commandVisitCount;
    private int instrumentVisitCount;
    private int indicatedCount;
    private boolean isPricingIndication;

    /** An uncross of more than {@code maxVisitsPerInstrument} continues in a later entry, so that other orders get a turn. */
    Auctions(
            MatchingState state,
            OrderCloser closer,
            OrderMatcher matcher,
            StatusPublisher statusPublisher,
            ReportWriter reports,
            int maxVisitsPerInstrument) {
        this.state = state;
        this.table = state.auctionTable;
        this.statusPublisher = statusPublisher;
        this.matcher = matcher;
        this.reports = reports;
        this.maxVisitsPerInstrument = maxVisitsPerInstrument;
        uncrosser = new Uncrosser(state, closer, matcher);
        indicationPricer = new AuctionPricer(state);
        for (int index = 1; index <= state.instruments.getCount(); index++) {
            trackAuction(state.instruments.getInstrument(index));
        }
    }

    /** Tells whether there may be resting orders that the feed omits: market orders and parked ones. */
    boolean mayHaveInvisibleOrders() {
        return IntStream.rangeClosed(1, state.instruments.getCount())
                .anyMatch(index -> table.getKind(index) != AuctionKind.NONE
                        || AuctionOnlyOrders.KINDS.stream()
                                .anyMatch(kind -> state.auctionOnlyOrders.mayHaveOrders(index, kind)));
    }

    /** Every order at the opening or at the close has expired. */
    void closeDay() {
        for (int index = 1; index <= state.instruments.getCount(); index++) {
            for (AuctionKind kind : AuctionOnlyOrders.KINDS) {
                state.auctionOnlyOrders.clearList(index, kind);
            }
        }
    }

    public boolean hasRunningAuctions() {
        return !ends.isEmpty();
    }

    /** Returns the log time from which an UncrossAuctions has work. Nothing trades while trading is suspended after a loss of data. */
    public long getNextEndTimeNs() {
        return ends.isEmpty() || state.hours.getDataLossTimeNs() != 0
                ? AuctionTimes.NEVER
                : ends.first().timeNs();
    }

    public InstrumentPhase getPhase(int instrumentIndex) {
        if (state.instruments.getInstrument(instrumentIndex).halted()) {
            return InstrumentPhase.HALTED;
        }
        return switch (table.getKind(instrumentIndex)) {
            case NONE -> InstrumentPhase.CONTINUOUS;
            case CLOSING -> InstrumentPhase.CLOSING_AUCTION;
            default -> InstrumentPhase.AUCTION;
        };
    }

    /** Starts an auction, or gives the present one another kind and end. A halt stays. It may be called during a request. */
    public void startAuction(int instrumentIndex, AuctionKind kind, long endTimeNs) {
        changePhase(
                instrumentIndex,
                state.instruments.getInstrument(instrumentIndex).halted(),
                kind,
                endTimeNs);
    }

    /** Applies an operator's command. {@code durationNs} is that of an auction, or 0. No new end lies outside the opening hours. */
    public void setPhase(int instrumentIndex, InstrumentPhase phase, long timestampNs, long durationNs) {
        long endTimeNs = durationNs > 0 ? state.hours.confineToHours(timestampNs + durationNs) : AuctionTimes.NEVER;
        AuctionKind kind = table.getKind(instrumentIndex);
        switch (phase) {
            case HALTED ->
                changePhase(instrumentIndex, /* isHalted= */ true, kind, table.getEndTimeNs(instrumentIndex));
            case AUCTION -> changePhase(instrumentIndex, /* isHalted= */ false, AuctionKind.OPENING, endTimeNs);
            case CLOSING_AUCTION ->
                changePhase(
                        instrumentIndex,
                        /* isHalted= */ false,
                        AuctionKind.CLOSING,
                        Math.min(endTimeNs, state.hours.confineToHours(AuctionTimes.NEVER)));
            default ->
                changePhase(
                        instrumentIndex,
                        /* isHalted= */ false,
                        kind,
                        kind == AuctionKind.NONE ? 0 : findEarliestEndNs(instrumentIndex, timestampNs));
        }
    }

    /** Runs one step of an UncrossAuctions. Until that returns true, nothing else may change the state, and no snapshot may start. */
    public boolean runUncrossStep(long timestampNs) {
        if (currentIndex == 0) {
            // An auction that ends after a deferred close must not trade the orders that this expires.
            long dueTimeNs = state.hours.isCloseDeferred() ? state.hours.getDeferredCloseNs() : timestampNs;
            if (commandVisitCount >= VISITS_PER_COMMAND || getNextEndTimeNs() > dueTimeNs) {
                return finishCommand();
            }
            startNextUncross(timestampNs);
        }
        int visitCount = uncrosser.runStep();
        commandVisitCount += visitCount;
        instrumentVisitCount += visitCount;
        if (uncrosser.isFinished()) {
            endCurrentAuction();
        } else if (instrumentVisitCount >= maxVisitsPerInstrument && !uncrosser.canPause()) {
            uncrosser.preparePause();
        } else if (instrumentVisitCount >= maxVisitsPerInstrument) {
            // The rest is due even if the clock steps back.
            changePhase(currentIndex, /* isHalted= */ false, table.getKind(currentIndex), AuctionTimes.IMMEDIATELY);
            return finishCommand();
        }
        return false;
    }

    /** Tells whether an uncross has fixed its trades and paused, or {@link #runCompletionStep} is unfinished. */
    public boolean hasIncompleteUncross() {
        return state.allocation.isActive() || isCompleting();
    }

    boolean isCompleting() {
        return currentIndex != 0;
    }

    /**
     * Runs one step of a paused uncross, for a command or request that needs its result. Until that returns true, nothing else may
     * change the state, and no snapshot may start.
     */
    public boolean runCompletionStep(long timestampNs) {
        if (!hasIncompleteUncross()) {
            return true;
        }
        if (currentIndex == 0) {
            startNextUncross(timestampNs);
        }
        uncrosser.runStep();
        if (uncrosser.isFinished()) {
            endCurrentAuction();
        }
        return !isCompleting();
    }

    /** After a loss of data nothing trades and every cancel works, so a paused uncross searches its price again later. */
    public void abandonPausedUncross(long timestampNs) {
        if (state.allocation.isActive()) {
            startNextUncross(timestampNs);
            uncrosser.endTrading();
            state.firms.clearReservedNotionals();
            table.setPrice(currentIndex, 0);
            currentIndex = 0;
        }
    }

    /** Tells whether an uncross that was due by {@code timeNs} must precede a close of the day. */
    public boolean delaysCloseAt(long timeNs) {
        return getNextEndTimeNs() <= timeNs && state.rules.alignsAuctionsWithCalendar();
    }

    /** Runs one step of an IndicateAuctions, like {@link #runUncrossStep}. Only a replica that publishes a feed searches the prices. */
    public boolean runIndicationStep(int firstIndex, int indexCount) {
        for (;
                indicatedCount < indexCount
                        && firstIndex > 0
                        && indicatedCount <= state.instruments.getCount() - firstIndex;
                indicatedCount++) {
            Instrument instrument = state.instruments.getInstrument(firstIndex + indicatedCount);
            if (!instrument.isInAuction() || instrument.halted() || table.getPrice(instrument.index()) != 0) {
                continue;
            }
            if (state.bookEvents.hasListener() && !tryPriceIndication(instrument)) {
                return false;
            }
            state.bookEvents.onAuctionIndicated(
                    instrument.index(), indicationPricer.getPrice(), indicationPricer.getVolume());
        }
        indicatedCount = 0;
        return true;
    }

    /** Follows a definition, which may have halted or resumed the instrument. {@code previous} is null for a new one. */
    void onInstrumentDefined(@Nullable Instrument previous, Instrument current) {
        if (previous != null) {
            untrackAuction(previous);
        }
        publishInstrument(previous, current);
    }

    /** While the venue is closed, only an uncross that is already due goes ahead, such as that of the closing auction. */
    private long findEarliestEndNs(int instrumentIndex, long timestampNs) {
        return table.getEndTimeNs(instrumentIndex) <= timestampNs
                ? AuctionTimes.IMMEDIATELY
                : state.hours.confineToHours(AuctionTimes.IMMEDIATELY);
    }

    /** It yields before each search, which bounds a step however small the books are. */
    private boolean tryPriceIndication(Instrument instrument) {
        if (!isPricingIndication) {
            indicationPricer.startSearch(instrument);
            isPricingIndication = true;
            return false;
        }
        isPricingIndication = !indicationPricer.runStep(Uncrosser.VISITS_PER_STEP);
        return !isPricingIndication;
    }

    private void startNextUncross(long timestampNs) {
        reports.setTimestamp(timestampNs);
        currentIndex = state.allocation.isActive()
                ? state.allocation.getInstrumentIndex()
                : ends.first().instrumentIndex();
        instrumentVisitCount = 0;
        uncrosser.startUncross(currentIndex);
    }

    private void endCurrentAuction() {
        recordResult(currentIndex);
        changePhase(currentIndex, /* isHalted= */ false, AuctionKind.NONE, 0);
        currentIndex = 0;
    }

    /** The closing price of an auction without a trade is that of the last trade. */
    private void recordResult(int instrumentIndex) {
        if (table.getPrice(instrumentIndex) != 0) {
            state.staticBands.setReferencePrice(instrumentIndex, state.bands.getReferencePrice(instrumentIndex));
        }
        if (table.getKind(instrumentIndex) == AuctionKind.CLOSING) {
            state.bands.markClosingPrice(instrumentIndex);
        }
    }

    private boolean finishCommand() {
        currentIndex = 0;
        commandVisitCount = 0;
        return true;
    }

    private void changePhase(int instrumentIndex, boolean isHalted, AuctionKind kind, long endTimeNs) {
        Instrument previous = state.instruments.getInstrument(instrumentIndex);
        untrackAuction(previous);
        boolean isNewKind = kind != table.getKind(instrumentIndex);
        if (isNewKind && kind != AuctionKind.NONE) {
            parkOrders(instrumentIndex);
        }
        if (previous.isInAuction() || kind != AuctionKind.NONE) {
            table.setAuction(instrumentIndex, kind, endTimeNs);
            state.depthIndex.dropDepths(instrumentIndex);
        }
        Instrument current = state.instruments.updatePhase(instrumentIndex, isHalted);
        publishInstrument(previous, current);
        if (isNewKind
                && AuctionOnlyOrders.KINDS.contains(kind)
                && state.auctionOnlyOrders.mayHaveOrders(instrumentIndex, kind)) {
            state.auctionOnlyOrders.listOrders(instrumentIndex, kind).forEachInt(order -> unparkOrder(order, current));
        }
    }

    /** Takes the auction-only orders of the present auction out of the book, to wait for the next one of its kind. */
    private void parkOrders(int instrumentIndex) {
        AuctionKind kind = table.getKind(instrumentIndex);
        if (AuctionOnlyOrders.KINDS.contains(kind)
                && state.auctionOnlyOrders.mayHaveOrders(instrumentIndex, kind)
                && state.rules.parksOrdersOfReplacedAuction()) {
            state.auctionOnlyOrders.listOrders(instrumentIndex, kind).forEachInt(order -> {
                if (!state.isCancelled(order)) {
                    state.books.removeOrder(order);
                    state.bookEvents.onOrderRemoved(order);
                }
            });
        }
    }

    /** One whose price a new tick size has made invalid stays parked until the uncross cancels it. */
    private void unparkOrder(int order, Instrument instrument) {
        if (!state.orders.isInLevel(order)
                && !state.isCancelled(order)
                && state.orders.getPrice(order) % instrument.tickSize() == 0) {
            matcher.restInAuction(state.orders.getSessionId(order), order);
        }
    }

    private void publishInstrument(@Nullable Instrument previous, Instrument current) {
        // An auction that is resumed outside the trading hours waits for the open.
        if (previous != null
                && previous.halted()
                && !current.halted()
                && current.isInAuction()
                && table.getEndTimeNs(current.index()) < state.hours.getNextOpenNs()) {
            AuctionKind kind = table.getKind(current.index());
            boolean wasHaltedAcrossClose = kind == AuctionKind.CLOSING && state.rules.parksOrdersOfReplacedAuction();
            if (wasHaltedAcrossClose) {
                parkOrders(current.index());
            }
            table.setAuction(
                    current.index(), wasHaltedAcrossClose ? AuctionKind.VOLATILITY : kind, state.hours.getNextOpenNs());
        }
        // An uncross that does not continue at once must search its price again.
        if (table.getPrice(current.index()) != 0
                && (current.halted() || table.getEndTimeNs(current.index()) != AuctionTimes.IMMEDIATELY)) {
            table.setPrice(current.index(), 0);
        }
        trackAuction(current);
        statusPublisher.onInstrumentDefined(previous, current);
        state.bookEvents.onInstrumentDefined(previous, current);
    }

    private void trackAuction(Instrument instrument) {
        if (instrument.isInAuction() && !instrument.halted()) {
            ends.add(new AuctionEnd(table.getEndTimeNs(instrument.index()), instrument.index()));
        }
    }

    private void untrackAuction(Instrument instrument) {
        if (instrument.isInAuction()) {
            ends.remove(new AuctionEnd(table.getEndTimeNs(instrument.index()), instrument.index()));
        }
    }
}
