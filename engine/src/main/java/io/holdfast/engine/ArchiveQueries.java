package io.holdfast.engine;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchivedSessions;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.BlockEncoder;
import io.holdfast.engine.archive.ClosedDays;
import io.holdfast.engine.archive.DayId;
import io.holdfast.engine.archive.SealedDay;
import io.holdfast.engine.archive.TradeLister;
import io.holdfast.protocol.sbe.ListTradesDecoder;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Reads the closed days, and computes their archives. See {@link Engine} for the rules of all queries. */
public final class ArchiveQueries {
    private final Supplier<EngineState> stateSource;
    private final BlockEncoder encoder;
    private final TradeLister tradeLister;

    ArchiveQueries(Supplier<EngineState> stateSource, BlockEncoder encoder, TradeLister tradeLister) {
        this.tradeLister = tradeLister;
        this.stateSource = stateSource;
        this.encoder = encoder;
    }

    /** The result is valid until the next restore. */
    public ClosedDays getDays() {
        return stateSource.get().closedDays;
    }

    /** Tells whether reports of the closed day have been reclaimed, so that only its files hold it. */
    public boolean isReclaimed(int dayNumber) {
        return getDays().getSealedDay(dayNumber).range().start()
                < stateSource.get().store.getSegments().getReclaimPosition();
    }

    /** Returns the expected size of the file of a closed day, or of the open day so far. */
    public long estimateFileBytes(int dayNumber) {
        return stateSource.get().store.getSizes().estimateArchiveBytes(getDays().getStoreRange(dayNumber));
    }

    /** See {@link DayCloser#getNextCloseTimeNs}. */
    public long getNextCloseTimeNs() {
        return stateSource.get().dayCloser.getNextCloseTimeNs();
    }

    /** Returns at most {@code maxLength} bytes of the {@link ArchivedSessions}, and none at their end. */
    public byte[] readSessions(long position, int maxLength) {
        ArchivedSessions sessions = stateSource.get().archivedSessions;
        long start = Math.min(position, sessions.getLength());
        return sessions.copyBytes(start, (int) Math.min(maxLength, sessions.getLength() - start));
    }

    /** Tells whether expiries of the last close may still follow. */
    public boolean hasUnreportedExpiries() {
        EngineState state = stateSource.get();
        return state.closedDays.getSealedCount() < state.closedDays.getClosedCount()
                && state.matching.hasPendingSweeps()
                && IntStream.range(0, state.directory.getSessionCount())
                        .anyMatch(state.matching::hasUnreportedExpiries);
    }

    /** Like {@link #encodeBlock}, for an unchecked {@code address}, and only for the blocks that outlast the day's reports. */
    public void encodeSessionBlock(BlockAddress address, Consumer<Optional<ArchiveBlock>> onEncoded) {
        int dayNumber = address.day().dayNumber();
        if (dayNumber >= getDays().getRemovedCount()
                && dayNumber < getDays().getSealedCount()
                && getDays().getDayId(dayNumber).equals(address.day())
                && encoder.isSessionBlock(getDays().getSealedDay(dayNumber), address.index())) {
            encodeBlock(address, onEncoded);
        } else {
            onEncoded.accept(Optional.empty());
        }
    }

    /** Returns 0 for a day that is not sealed. */
    public int countBlocks(DayId day) {
        return day.dayNumber() < getDays().getSealedCount()
                ? encoder.countBlocks(getDays().getSealedDay(day.dayNumber()))
                : 0;
    }

    /** {@code onEncoded} gets nothing if this replica cannot compute the block now. */
    public void encodeBlock(BlockAddress address, Consumer<Optional<ArchiveBlock>> onEncoded) {
        EngineState state = stateSource.get();
        int dayNumber = address.day().dayNumber();
        if (dayNumber < state.closedDays.getSealedCount()) {
            SealedDay day = state.closedDays.getSealedDay(dayNumber);
            encoder.encodeBlock(state.store, state.archivedSessions, day, address.index(), onEncoded);
        } else {
            onEncoded.accept(Optional.empty());
        }
    }

    /** See {@link TradeLister#readPage}. */
    public void listTrades(ListTradesDecoder request, Consumer<Optional<TradeLister.Page>> onRead) {
        EngineState state = stateSource.get();
        tradeLister.readPage(state.store, state.closedDays, state.tradeIndex, request, onRead);
    }
}
