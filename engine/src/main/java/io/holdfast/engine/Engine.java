package io.holdfast.engine;

import io.holdfast.engine.archive.BlockEncoder;
import io.holdfast.engine.archive.TradeLister;
import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.store.PositionRange;
import io.holdfast.engine.store.RecordSource;
import io.holdfast.engine.store.StoreRepairer;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.protocol.ClusterVersion;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * The replicated state machine. Every method runs on the event loop. Queries see committed state only, and an empty
 * state during a restore. Each {@code encode} method writes a whole message, header included, and returns its length.
 */
public final class Engine implements Agent {
    private final Environment environment;
    private final StateLifecycle lifecycle;
    private final ReportReader reader;
    private final SessionQueries sessions;
    private final VenueQueries venue;
    private final ReportQueries reports;
    private final ArchiveQueries archive;
    private final HistoryQueries history;
    private final SupervisionQueries supervision;
    private boolean isStopped;
    private long applyTimeNs;

    public Engine(Environment environment, EngineConfig config, EngineListener listener) {
        ChunkAllocator allocator = config.allocatorFactory().apply(environment);
        if (config.runsWarmUp()) {
            new EngineWarmUp(environment, config, allocator).run();
        }
        this.environment = environment;
        this.lifecycle = new StateLifecycle(environment, config, listener, allocator, environment::createWorker);
        this.reader = new ReportReader(environment, lifecycle.getReadWorkers(), lifecycle::getState, config);
        this.sessions = new SessionQueries(lifecycle::getState);
        this.venue = new VenueQueries(lifecycle::getState);
        this.supervision = new SupervisionQueries(lifecycle::getState);
        this.reports = new ReportQueries(lifecycle::getState, reader, environment.getClock());
        this.history = new HistoryQueries(lifecycle::getState);
        this.archive = new ArchiveQueries(
                lifecycle::getState,
                new BlockEncoder(environment.getDisk(), config.store(), lifecycle.getArchiveWorkers()),
                new TradeLister(
                        environment.getDisk(),
                        config.store(),
                        lifecycle.getArchiveWorkers().getFirst()));
    }

    public SessionQueries getSessions() {
        return sessions;
    }

    public VenueQueries getVenue() {
        return venue;
    }

    public SupervisionQueries getSupervision() {
        return supervision;
    }

    public ArchiveQueries getArchive() {
        return archive;
    }

    public ReportQueries getReports() {
        return reports;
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
        long startNs = environment.getClock().getNanoTime();
        try {
            return !isStopped && lifecycle.getApplier().applyEntry(index, timestampNs, buffer, offset, length);
        } catch (UnknownCommandException e) {
            isStopped = true;
            environment.stopNode("cannot apply log entry " + index + ": " + e.getMessage() + "; upgrade this node");
            return false;
        } finally {
            applyTimeNs += environment.getClock().getNanoTime() - startNs;
        }
    }

    /**
     * Lets the stages before matching start on a committed entry. Returns false if they have enough, or if it does not follow
     * the last applied or previewed one. It changes no replicated state.
     */
    public boolean previewEntry(long index, DirectBuffer buffer, int offset, int length) {
        return lifecycle.getPipeline().previewEntry(index, buffer, offset, length);
    }

    /** Bounds the segments that wait for their compression. Without a budget, {@link #applyEntry} never waits for that. */
    public void setDiskBudget(long budgetBytes) {
        lifecycle.setDiskBudget(budgetBytes);
    }

    /** Raises that bound by a part of {@code spareBytes}, which the present state leaves unused. A load of a snapshot resets it. */
    public void setSpareDiskSpace(long spareBytes) {
        lifecycle.setSpareDiskSpace(spareBytes);
    }

    /** A load of a snapshot replaces it. Any thread may call this. */
    public RequestTracker getRequestTracker() {
        return lifecycle.getApplier().getTracker();
    }

    /** Returns the time that all calls of {@link #applyEntry} have taken. */
    public long getApplyTimeNs() {
        return applyTimeNs;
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

    /** Finds the extents of a peer's {@code snapshot} that need no download, and makes space for the others. */
    public void prepareDownload(List<FileExtent> snapshot, Consumer<List<FileExtent>> onPrepared) {
        lifecycle.prepareDownload(snapshot, onPrepared);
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
    public void readRecords(
            PositionRange range, long reclaimPass, boolean isHistoryForked, Consumer<RecordSource.Response> onRead) {
        lifecycle.getRecordSource().readRecords(getState().store, range, reclaimPass, isHistoryForked, onRead);
    }

    /** Returns for how long a read has waited for the local disk to repair one record. */
    public long measureDamageStallNs(long nowNs) {
        return reader.measureDamageStallNs(nowNs);
    }

    public HistoryQueries getHistory() {
        return history;
    }

    public StorageCounters getStorageCounters() {
        return lifecycle.getCounters();
    }

    /** Returns the index of the last finished entry. */
    public long getAppliedIndex() {
        return getState().venue.getAppliedIndex();
    }

    /** Returns the running checksum of the reports through {@link #getAppliedIndex}. */
    public long getChecksum() {
        return getState().checksums.findChecksum(getAppliedIndex()).orElseThrow();
    }

    private EngineState getState() {
        return lifecycle.getState();
    }
}
