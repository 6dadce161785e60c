package io.holdfast.engine;

import io.holdfast.engine.budget.StorageQuota;
import io.holdfast.engine.store.StoreSizes;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.FirmInfoEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the venue's settings, instruments, background work and counters. See {@link Engine} for the rules of all queries. */
public final class VenueQueries {
    private final Supplier<EngineState> stateSource;

    VenueQueries(Supplier<EngineState> stateSource) {
        this.stateSource = stateSource;
    }

    /** Returns 0 if no gateway's batch follows a snapshot from before cluster version 4. */
    public long getLastGatewayEntryTimeNs() {
        return getState().venue.getLastGatewayEntryTimeNs();
    }

    public int getInstrumentCount() {
        return getState().matching.getInstrumentCount();
    }

    /** Returns what a commit now would find for each row of a change set, or nothing if {@code rows} is malformed. */
    public List<DefinitionConflict> checkDefinitions(DirectBuffer rows, int addedInstrumentCount) {
        return new DefinitionChecker(getState(), addedInstrumentCount).checkRows(rows);
    }

    /** Writes a DefineInstrument. */
    public int encodeInstrument(int index, MutableDirectBuffer buffer, int offset) {
        DefineInstrumentEncoder encoder =
                new DefineInstrumentEncoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderEncoder());
        getState().matching.encodeInstrument(index, encoder);
        return Messages.HEADER_LENGTH + encoder.encodedLength();
    }

    /** Counts the firms, and the calendar if there is one. */
    public int getControlCount() {
        return getState().directory.getFirmCount()
                + (getState().matching.getControls().getCalendar() == null ? 0 : 1);
    }

    /** Writes a FirmInfo, or after the last firm the DefineCalendar. */
    public int encodeControl(int index, MutableDirectBuffer buffer, int offset) {
        EngineState state = getState();
        TradingCalendar calendar = state.matching.getControls().getCalendar();
        if (calendar != null && index == state.directory.getFirmCount()) {
            return calendar.encodeCommand(buffer, offset);
        }
        FirmInfoEncoder encoder = new FirmInfoEncoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderEncoder());
        state.matching.getControls().encodeFirm(index, encoder);
        return Messages.HEADER_LENGTH
                + encoder.firm(state.directory.getFirmName(index)).encodedLength();
    }

    /** Returns the time from which an entry may open or close the venue, or start a scheduled auction. */
    public long getNextHoursChangeNs() {
        return Math.min(
                getState().matching.getControls().getNextChangeNs(),
                getState().matching.getAuctionSchedule().getNextStartNs());
    }

    /** See {@link io.holdfast.engine.matching.AuctionSchedule#findAuctionAwaitingEnd}. */
    public TradingCalendar.@Nullable AuctionWindow findAuctionAwaitingEnd() {
        return getState().matching.getAuctionSchedule().findAuctionAwaitingEnd();
    }

    /** Tells whether an instrument is in an auction that is not halted. */
    public boolean hasRunningAuctions() {
        return getState().matching.getAuctions().hasRunningAuctions();
    }

    /** Returns the log time from which an UncrossAuctions has work, or {@link AuctionTimes#NEVER}. */
    public long getNextAuctionEndNs() {
        return getState().matching.getAuctions().getNextEndTimeNs();
    }

    public int getHighestInstrumentIndex() {
        return getState().matching.getSupervision().getHighestInstrumentIndex();
    }

    public boolean isVenueDefined() {
        return getSequenceLease() > 0;
    }

    public long getSequenceLease() {
        return getState().venue.getSequenceLease();
    }

    public long getReportRetentionNs() {
        return getState().reclaimer.getRetention().getRetentionNs();
    }

    /** The result is valid until the next restore. */
    public DayCloser getDayCloser() {
        return getState().dayCloser;
    }

    /** While this holds, the leader proposes Ticks, each of which does one bounded step. */
    public boolean hasBackgroundWork() {
        return getState().hasBackgroundWork();
    }

    /** Tells whether the background work still has reports to write. */
    public boolean hasPendingSweeps() {
        return getState().matching.hasPendingSweeps();
    }

    /** The result is valid until the next restore. */
    public StorageQuota getStorageQuota() {
        return getState().matching.getStorageQuota();
    }

    /** The result is valid until the next restore. */
    public StoreSizes getStoreSizes() {
        return getState().store.getSizes();
    }

    /** Returns the expected length of a snapshot image of the present state. */
    public long estimateImageBytes() {
        EngineState state = getState();
        return state.lastImageSize == null
                ? state.memory.getRegionBytes()
                : state.lastImageSize.estimateNextFileBytes(state.memory);
    }

    /** The result is valid until the next restore. */
    public DelayRecords getFailoverDelays() {
        return getState().failoverDelays;
    }

    /** The result is valid until the next restore. */
    public DelayRecords getCommitDelays() {
        return getState().commitDelays;
    }

    public long getDefinitionRevision() {
        return getState().venue.getDefinitionRevision();
    }

    /** Returns the time of the last entry that survived a forced recovery, or 0 once trading has resumed. */
    public long getDataLossTimeNs() {
        return getState().matching.getControls().getDataLossTimeNs();
    }

    /** Tells whether the log has ever been through a forced recovery. */
    public boolean hasRecordedDataLoss() {
        return getState().matching.getControls().hasSkippedIds();
    }

    /** Like {@link #getDataLossTimeNs}, for the latest forced recovery of the present suspension. */
    public long getLatestDataLossTimeNs() {
        return getState().matching.getControls().getLatestDataLossTimeNs();
    }

    /** Excludes the fixed overhead, which no firm has caused and none can free. */
    public long getUsedStateBytes() {
        getState().flushStages();
        return Math.max(0, getState().memory.getUsedBytes() - getState().memory.getFixedBytes());
    }

    /** Returns by how much the used state can grow before one of its tables may run out of handles. */
    public long getMaxStateGrowthBytes() {
        getState().flushStages();
        return getState().memory.getMaxGrowthBytes();
    }

    /** Returns about how many bytes of routing and regulatory fields the open orders have. */
    public long estimateOpenAttributeBytes() {
        return getState().matching.estimateOpenAttributeBytes();
    }

    /** An order that a request has restored counts again when it is evicted again. */
    public long getEvictedOrderCount() {
        return getState().matching.getHistory().getRecordCount();
    }

    /** Tells whether a request can have to wait for a read of the order history. */
    public boolean hasHistoryOnDisk() {
        return !getState().store.isAllInMemory() && getEvictedOrderCount() > 0;
    }

    /** Returns how many disk reads the requests have caused since the state was loaded. */
    public long getHistoryReadCount() {
        return getState().storedHistory.getRequestReadCount();
    }

    public EngineCounters getCounters() {
        EngineState state = getState();
        state.flushStages();
        return new EngineCounters(
                state.venue.getOrderRequestCount(),
                state.venue.getReportCount(),
                state.venue.getMalformedMessageCount(),
                state.matching.getRestingOrderCount(),
                state.matching.getClOrdIdCount(),
                state.memory.getAllocatedBytes(),
                state.store.getSizes().getLiveBytes());
    }

    private EngineState getState() {
        return stateSource.get();
    }
}
