package io.holdfast.engine;

import io.holdfast.engine.session.SequenceRuns;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.store.SliceState;
import io.holdfast.platform.Clock;
import io.holdfast.platform.FileExtent;
import io.holdfast.protocol.sbe.FetchOpenOrdersDecoder;
import io.holdfast.protocol.sbe.FetchResendDecoder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.MutableDirectBuffer;

/** Reads the sessions' reports and open orders. See {@link Engine} for the rules of all queries. */
public final class ReportQueries {
    private static final int MAX_SKIPPED_REPORT_COUNT = 16_384;

    private final Supplier<EngineState> stateSource;
    private final ReportReader reader;
    private final Clock clock;

    ReportQueries(Supplier<EngineState> stateSource, ReportReader reader, Clock clock) {
        this.stateSource = stateSource;
        this.reader = reader;
        this.clock = clock;
    }

    /** Returns for how long a read of the report store has made no progress. The caller polls it in every iteration. */
    public long measureReadStallNs(long nowNs) {
        return reader.measureStallNs(nowNs);
    }

    /** Writes an OpenOrders of at most 64 KiB. Returns 0 if it must be called again after a read of the order history. */
    public int encodeOpenOrders(FetchOpenOrdersDecoder request, MutableDirectBuffer buffer, int offset) {
        return reader.encodeOpenOrders(getState(), request, clock.getEpochNanos(), buffer, offset);
    }

    /** Returns the lowest report index that is not reclaimed. */
    public long getFirstReportIndex(int sessionId) {
        return getState().directory.hasSession(sessionId) ? getState().streams.getFirstReportIndex(sessionId) : 1;
    }

    /** Passes a bounded number of purged reports from a retained index on. Reads leave purged reports out. */
    public long skipPurgedReports(int sessionId, long fromIndex) {
        long endIndex = Math.min(getLastReportIndex(sessionId) + 1, fromIndex + MAX_SKIPPED_REPORT_COUNT);
        long reportIndex = fromIndex;
        while (reportIndex < endIndex && getState().streams.isPurged(sessionId, reportIndex)) {
            reportIndex++;
        }
        return reportIndex;
    }

    public long getLastReportIndex(int sessionId) {
        return getState().directory.hasSession(sessionId) ? getState().streams.getLastReportIndex(sessionId) : 0;
    }

    /** Returns whether {@link #readRecentReports} can serve this report, and so every later one. */
    public boolean isReportInMemory(int sessionId, long reportIndex) {
        return ReportReader.isInMemory(getState(), sessionId, reportIndex);
    }

    /** Reads from the memory tail, and returns the index after the last consumed report. */
    public long readRecentReports(int sessionId, long fromIndex, int maxCount, ReportConsumer consumer) {
        return reader.readRecentReports(getState(), sessionId, fromIndex, maxCount, consumer);
    }

    /**
     * Reads a bounded number of reports in the background; {@code consumer} and then {@code onDone} run after this call.
     * Returns false, and does nothing, while all readers are busy.
     */
    public boolean readStoredReports(int sessionId, long fromIndex, ReportConsumer consumer, Runnable onDone) {
        ReadSlot slot = reader.findIdleSlot();
        if (slot != null) {
            slot.startReportRead(getState(), sessionId, fromIndex, consumer, onDone);
        }
        return slot != null;
    }

    /**
     * Passes one ResendBatch to {@code consumer}, inside this call if no disk read is needed. Returns false, and does
     * nothing, while all readers are busy.
     */
    public boolean fetchResend(FetchResendDecoder request, MessageConsumer consumer) {
        ReadSlot slot = reader.findIdleSlot();
        if (slot != null) {
            slot.startResend(getState(), request, consumer);
        }
        return slot != null;
    }

    /** Like {@link #fetchResend}, for the audit trail. The batch's nextSeqNum is the next {@code cursor}, or 0 at the end. */
    public boolean fetchTrail(int sessionId, long cursor, MessageConsumer consumer) {
        ReadSlot slot = reader.findIdleSlot();
        if (slot != null) {
            slot.startTrailRead(getState(), sessionId, Math.max(cursor, SequenceRuns.FIRST_TRAIL_CURSOR), consumer);
        }
        return slot != null;
    }

    /** See {@link ReportStore#confirmDamage}, and for an {@code offset} in apparent padding {@link ReportStore#checkPadding}. */
    public SliceState confirmDamage(String path, long offset, boolean startsRepair) {
        FileExtent file = new FileExtent(path, 0);
        BooleanSupplier step =
                getState().store.checkPadding(file, offset, StateLifecycle.createScanFactory(getState()));
        for (boolean isDone = false; !isDone; ) {
            isDone = step.getAsBoolean();
        }
        return getState().store.confirmDamage(file, offset, startsRepair);
    }

    private EngineState getState() {
        return stateSource.get();
    }
}
