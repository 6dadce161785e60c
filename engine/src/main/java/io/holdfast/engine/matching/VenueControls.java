package io.holdfast.engine.matching;

import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefineFirmDecoder;
import io.holdfast.protocol.sbe.FirmInfoEncoder;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The commands and queries of the calendar and of the firms' controls. */
public final class VenueControls {
    private final MatchingState state;
    private final StatusPublisher statusPublisher;
    private final IntConsumer cancelFirmOrders;

    VenueControls(MatchingState state, StatusPublisher statusPublisher, IntConsumer cancelFirmOrders) {
        this.state = state;
        this.statusPublisher = statusPublisher;
        this.cancelFirmOrders = cancelFirmOrders;
    }

    /** Opens or closes the venue as the calendar says. It must precede the commands of each entry. */
    public void advanceTime(long timestampNs) {
        boolean wasOpen = state.hours.isOpen();
        if (state.hours.advanceTime(timestampNs)) {
            onVenueOpenedOrClosed(wasOpen != state.hours.isOpen());
        }
    }

    /** Must precede the commands of each entry. */
    public void setTradeEpochDay(int epochDay) {
        state.hours.setTradeEpochDay(epochDay);
    }

    public boolean isCloseDeferred() {
        return state.hours.isCloseDeferred();
    }

    /** Must precede the commands of each entry. {@code closeNs} is the scheduled close that waits for an uncross, or 0. */
    public void setDeferredCloseNs(long closeNs) {
        state.hours.setDeferredCloseNs(closeNs);
    }

    /** Closes the venue until {@link #resumeTrading}, whatever the calendar says. Every later ID exceeds {@code lastUsedId}. */
    public void suspendTrading(long lastEntryTimeNs, long lastUsedId) {
        state.counters.raiseIds(lastUsedId);
        state.heldCancelTargets.dropIndexes();
        state.history.onOrderIdsSkipped();
        state.heldCancelTargets.dropIndexes();
        if (getDataLossTimeNs() == 0) {
            setDataLossTimeNs(Math.max(1, lastEntryTimeNs));
        }
    }

    public long getLastOrderId() {
        return state.counters.getLastOrderId();
    }

    /** Takes the OrderIDs after {@code lastKeptOrderId}, up to the last one that {@link #suspendTrading} has skipped, for lost. */
    public void markLostOrderIds(long lastKeptOrderId) {
        state.lostOrderIds.addRange(lastKeptOrderId + 1, state.counters.getLastSkippedOrderId());
    }

    public boolean hasSkippedIds() {
        return state.counters.getSkippedOrderIdCount() > 0;
    }

    public CommandOutcome resumeTrading() {
        setDataLossTimeNs(0);
        return CommandOutcome.OK;
    }

    /** Returns the time of the last entry that survived a forced recovery, or 0 unless trading is suspended. */
    public long getDataLossTimeNs() {
        return state.hours.getDataLossTimeNs();
    }

    /** While trading is suspended, this exceeds {@link #getDataLossTimeNs} if a further forced recovery has followed. */
    public long getLatestDataLossTimeNs() {
        return state.hours.getLatestDataLossTimeNs();
    }

    public void setLatestDataLossTimeNs(long timeNs) {
        state.hours.setLatestDataLossTimeNs(timeNs);
    }

    /** Stores a DefineCalendar, which takes effect in the next {@link #advanceTime}. */
    public void defineCalendar(DirectBuffer buffer, int offset, int length) {
        state.hours.defineCalendar(buffer, offset, length);
    }

    public @Nullable TradingCalendar getCalendar() {
        return state.hours.getCalendar();
    }

    /** Returns the time from which an entry may open or close the venue. It is not replicated. */
    public long getNextChangeNs() {
        return state.hours.getNextChangeNs();
    }

    public boolean isFirmBlocked(int sessionId) {
        return state.policies.isFirmBlocked(sessionId);
    }

    /** Blocking also cancels the firm's open orders. */
    public void setFirmBlocked(int firmId, boolean isBlocked) {
        state.firms.setBlocked(firmId, isBlocked);
        if (isBlocked) {
            cancelFirmOrders.accept(firmId);
        }
    }

    /** Only the fixed-size fields of {@code definition} are read. */
    public void defineFirm(int firmId, DefineFirmDecoder definition) {
        state.firms.setLimits(firmId, definition.maxOpenNotional(), Math.max(0, definition.maxExecutedNotional()));
    }

    /** Encodes the fixed-size fields into an {@code encoder} that is already wrapped. */
    public void encodeFirm(int firmId, FirmInfoEncoder encoder) {
        state.firms.encodeFirm(firmId, encoder);
    }

    /** Ends the opening hours with the random end of their closing auction. */
    void closeEarly(long auctionStartNs, long auctionEndNs, long timestampNs) {
        state.hours.closeEarly(auctionStartNs, auctionEndNs);
        advanceTime(timestampNs);
    }

    private void onVenueOpenedOrClosed(boolean hasNewState) {
        statusPublisher.onVenueOpenedOrClosed(hasNewState);
        state.bookEvents.setVenueOpen(state.hours.isOpen());
    }

    private void setDataLossTimeNs(long timeNs) {
        if (state.hours.setDataLossTimeNs(timeNs)) {
            onVenueOpenedOrClosed(/* hasNewState= */ true);
        }
    }
}
