package io.holdfast.engine;

import io.holdfast.engine.budget.StorageQuota;
import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.session.SessionSummary;
import io.holdfast.engine.store.PositionRange;
import io.holdfast.engine.store.RecordSource;
import io.holdfast.engine.store.StoreRepairer;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.FetchOpenOrdersDecoder;
import io.holdfast.protocol.sbe.FetchResendDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The replicated state machine. Every method runs on the event loop. Queries see committed state only, and an empty
 * state during a restore. Each {@code encode} method writes a whole message, header included, and returns its length.
 */
public final class Engine implements Agent {
    private final Environment environment;
    private final Clock clock;
    private final StateLifecycle lifecycle;
    private final ReportReader reader;
    private boolean isStopped;

    public Engine(Environment environment, EngineConfig config, EngineListener listener) {
        ChunkAllocator allocator = config.allocatorFactory().apply(environment);
        if (config.runsWarmUp()) {
            new EngineWarmUp(environment, config, allocator).run();
        }
        this.environment = environment;
        this.clock = environment.getClock();
        this.lifecycle = new StateLifecycle(environment, config, listener, allocator, environment::createWorker);
        this.reader = new ReportReader(environment, lifecycle.getReadWorkers(), config);
    }

    @Override
    public int doWork(long nowNs) {
        reader.sendDelayedResponses(nowNs);
        return lifecycle.doWork(nowNs) + lifecycle.scrubAndRepair(nowNs);
    }

    /**
     * Applies a committed entry. Returns false after a bounded amount of work, or while the disk is behind, and must
     * then be called again with the same entry. An entry that this release cannot apply stops the node.
     */
    public boolean applyEntry(long index, long timestampNs, DirectBuffer buffer, int offset, int length) {
        try {
            return !isStopped && lifecycle.getApplier().applyEntry(index, timestampNs, buffer, offset, length);
        } catch (UnknownCommandException e) {
            isStopped = true;
            environment.stopNode("cannot apply log entry " + index + ": " + e.getMessage() + "; upgrade this matcher");
            return false;
        }
    }

    public int getActiveVersion() {
        return getState().version.getVersion();
    }

    /** Returns whether the log has reached a cluster version under which clients may add commands. */
    public boolean isVersionServed() {
        return getActiveVersion() >= ClusterVersion.MIN_SERVED;
    }

    /** Captures the state between two entries. One snapshot runs at a time. No extents mean that it failed its read-back. */
    public void startSnapshot(long index, Consumer<List<FileExtent>> onDurable) {
        lifecycle.startSnapshot(index, onDurable);
    }

    /** Deletes the files that only older snapshots use. */
    public void retainSnapshot(List<FileExtent> snapshot) {
        lifecycle.retainSnapshot(snapshot);
    }

    /** Frees all state and closes all files. A running snapshot never completes. */
    public void discardState(Runnable onDiscarded) {
        lifecycle.discardState(onDiscarded);
    }

    /**
     * Loads {@code snapshot} and removes the obsolete files of the state, or loads the initial state if it is empty. Damaged
     * report segments count as intact, and are repaired afterwards. With any other result, no file has changed.
     */
    public void loadSnapshot(List<FileExtent> snapshot, Consumer<SnapshotCheck> onLoaded) {
        lifecycle.loadSnapshot(snapshot, onLoaded);
    }

    /** Checks the files of a peer's {@code snapshot} at {@code stagedPaths}, and repairs them from the local ones. */
    public void verifySnapshot(
            List<FileExtent> snapshot, List<String> stagedPaths, Consumer<SnapshotCheck> onVerified) {
        lifecycle.verifySnapshot(snapshot, stagedPaths, onVerified);
    }

    public StoreRepairer getStoreRepairer() {
        return lifecycle.getRepairer();
    }

    /** Reads what a peer's repair asks for. */
    public void readRecords(PositionRange range, long reclaimPass, Consumer<RecordSource.Response> onRead) {
        lifecycle.getRecordSource().readRecords(getState().store, range, reclaimPass, onRead);
    }

    /** Returns for how long a read of the report store has made no progress. The caller polls it in every iteration. */
    public long measureReadStallNs(long nowNs) {
        return reader.measureStallNs(nowNs);
    }

    /** Returns for how long a read has waited for the local disk to repair one record. */
    public long measureDamageStallNs(long nowNs) {
        return reader.measureDamageStallNs(nowNs);
    }

    public StorageCounters getStorageCounters() {
        return lifecycle.getCounters();
    }

    /** Returns 0 if the client never registered. */
    public int getClientEpoch(int clientId) {
        return getState().clients.getEpoch(clientId);
    }

    public long getClientIncarnation(int clientId) {
        return getState().clients.getIncarnation(clientId);
    }

    public long getLastRequestNumber(int clientId) {
        return getState().clients.getLastRequestNumber(clientId);
    }

    public boolean isDropCopy(int sessionId) {
        return getState().directory.isDropCopy(sessionId);
    }

    public int getSessionCount() {
        return getState().directory.getSessionCount();
    }

    public int countLoggedOnSessions() {
        return (int) IntStream.range(0, getSessionCount())
                .filter(getState().sessions::isLoggedOn)
                .count();
    }

    /** Returns -1 for an unknown {@code senderCompId}. */
    public int findSessionId(String senderCompId) {
        return getState().directory.findSessionId(senderCompId);
    }

    /** Returns 0 for a session that is unknown or has never logged on. */
    public int getSessionEpoch(int sessionId) {
        return getState().sessions.getEpoch(sessionId);
    }

    /** Returns the number after the last one that the session's committed records cover. */
    public long getNextSeqNum(int sessionId) {
        return getState().sessions.getNextSeqNum(sessionId);
    }

    /** Returns the gateway at which a defined session is logged on, or -1. */
    public int findConnectedClientId(int sessionId) {
        return getState().sessions.findConnectedClientId(sessionId);
    }

    public boolean isLogoutRequired(int sessionId) {
        return getSessionEpoch(sessionId) > 0 && getState().sessions.isLogoutRequired(sessionId);
    }

    /** Tells whether a Logon waits for the end of the session's last connection. */
    public boolean isHandoverRequired(int sessionId) {
        return getSessionEpoch(sessionId) > 0 && getState().sessions.isHandoverRequired(sessionId);
    }

    /** Tells whether the well-formed HeldRequest {@code message} would change nothing. */
    public boolean isHeldRequestSettled(DirectBuffer message) {
        return getState().heldRequests.isSettled(message);
    }

    /** Returns the gateway that may yet submit an earlier held request of the same session, or -1. */
    public int findHeldPredecessorOwner(DirectBuffer message) {
        return getState().heldRequests.findPredecessorOwner(message);
    }

    public long getDirectoryVersion() {
        return getState().directory.getDirectoryVersion();
    }

    /** Returns the session with the lowest version above {@code version}, or -1. */
    public int findSessionChangedAfter(long version) {
        return getState().directory.findSessionChangedAfter(version);
    }

    public long getSessionVersion(int sessionId) {
        return getState().directory.getVersion(sessionId);
    }

    public SessionSummary getSessionSummary(int sessionId) {
        return getState().sessions.getSummary(sessionId);
    }

    /** Writes the SessionState for {@code clientId}. An unknown session has epoch 0. */
    public int encodeSessionState(int sessionId, int clientId, MutableDirectBuffer buffer, int offset) {
        return getState().sessions.encodeState(sessionId, clientId, buffer, offset);
    }

    /** Writes a SessionDefinition of less than 2 KiB. */
    public int encodeSessionDefinition(int sessionId, MutableDirectBuffer buffer, int offset) {
        return getState().directory.encodeDefinition(sessionId, buffer, offset);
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

    /** Writes an OpenOrders of at most 64 KiB. */
    public int encodeOpenOrders(FetchOpenOrdersDecoder request, MutableDirectBuffer buffer, int offset) {
        return reader.encodeOpenOrders(getState(), request, clock.getEpochNanos(), buffer, offset);
    }

    /** Returns the lowest report index that is not reclaimed. */
    public long getFirstReportIndex(int sessionId) {
        return getState().directory.hasSession(sessionId) ? getState().streams.getFirstReportIndex(sessionId) : 1;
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

    /** Returns the index of the last finished entry. */
    public long getAppliedIndex() {
        return getState().venue.getAppliedIndex();
    }

    /** Returns the running checksum of the reports through {@link #getAppliedIndex}. */
    public long getChecksum() {
        return getState().venue.findChecksum(getAppliedIndex()).orElseThrow();
    }

    public long getUsedStateBytes() {
        return getState().memory.getUsedBytes();
    }

    public EngineCounters getCounters() {
        EngineState state = getState();
        return new EngineCounters(
                state.venue.getOrderRequestCount(),
                state.venue.getReportCount(),
                state.venue.getMalformedMessageCount(),
                state.matching.getRestingOrderCount(),
                state.matching.getClOrdIdCount(),
                state.memory.getAllocatedBytes(),
                state.store.getLiveBytes());
    }

    private EngineState getState() {
        return lifecycle.getState();
    }
}
