package io.holdfast.engine;

import io.holdfast.engine.archive.ArchivedSessions;
import io.holdfast.engine.archive.ClosedDays;
import io.holdfast.engine.archive.LossMarker;
import io.holdfast.engine.archive.TradeIndex;
import io.holdfast.engine.matching.MatchingEngine;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.session.DayReclaimer;
import io.holdfast.engine.session.DropCopyScopes;
import io.holdfast.engine.session.FencedEpochs;
import io.holdfast.engine.session.HeldRequestTable;
import io.holdfast.engine.session.IndexEvictor;
import io.holdfast.engine.session.LastTradeCancels;
import io.holdfast.engine.session.LogonApplier;
import io.holdfast.engine.session.MovingSessions;
import io.holdfast.engine.session.OrderRateStates;
import io.holdfast.engine.session.ReportPurger;
import io.holdfast.engine.session.ReportStreams;
import io.holdfast.engine.session.RunRecorder;
import io.holdfast.engine.session.SequenceRuns;
import io.holdfast.engine.session.SessionDirectory;
import io.holdfast.engine.session.SessionNumbering;
import io.holdfast.engine.session.SessionTable;
import io.holdfast.engine.session.TrailAmendments;
import io.holdfast.engine.session.UnsentNumbers;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import org.jspecify.annotations.Nullable;

/** The components that own one {@link StateMemory}. A restore replaces all of them together. */
final class EngineState {
    final StateMemory memory;
    final ReportStore store;
    final StoredHistory storedHistory;
    final ActiveVersion version;
    final VenueState venue;
    final ReportChecksums checksums;
    final ClientTable clients;
    final GatewayTable gateways;
    final MovingSessions movingSessions;
    final SessionDirectory directory;
    final StagedDefinitions stagedDefinitions;
    final ReportStreams streams;
    final SequenceRuns runs;
    final TrailAmendments trailAmendments;
    final SessionTable sessions;
    final MatchingEngine matching;
    final HeldRequestTable heldRequests;
    final SessionNumbering numbering;
    final LogonApplier logons;
    final DayReclaimer reclaimer;
    final ReportPurger purger;
    final DropCopyScopes dropCopyScopes;
    final OrderRateStates orderRates;
    final ArchivedSessions archivedSessions;
    final ClosedDays closedDays;
    final LossMarker lossMarker;
    final TradeIndex tradeIndex;
    final LastTradeCancels lastTradeCancels;
    final DelayRecords failoverDelays;
    final DelayRecords commitDelays;
    final CommandResults commandResults;

    /** Local to this replica. */
    @Nullable
    ImageSize lastImageSize;

    final DayCloser dayCloser;

    EngineState(
            StateMemory memory,
            ReportStore store,
            StoredHistory storedHistory,
            EngineListener listener,
            EngineConfig config) {
        this.memory = memory;
        this.store = store;
        this.storedHistory = storedHistory;
        this.version = new ActiveVersion(memory);
        this.venue = new VenueState(memory);
        this.checksums = new ReportChecksums(venue, store);
        store.setChecksumListener(checksums);
        this.clients = new ClientTable(memory);
        this.directory = new SessionDirectory(memory);
        this.stagedDefinitions = new StagedDefinitions(memory);
        this.streams = new ReportStreams(memory);
        RunRecorder runRecorder = new RunRecorder(memory, streams, store);
        this.runs = new SequenceRuns(memory, streams, store.getSegments(), runRecorder);

        this.tradeIndex = new TradeIndex(memory, config.store(), this::getLastTradeId);
        this.lastTradeCancels = new LastTradeCancels(memory);
        this.matching = new MatchingEngine(
                memory,
                new ReportRouter(store, streams, runRecorder, directory, venue, tradeIndex, lastTradeCancels, listener),
                config.pipeline(),
                config.history(),
                storedHistory);
        matching.getFeedSessions().setListener(listener.getBookListener());
        this.sessions = new SessionTable(memory, directory, streams, runs, matching::hasUnreportedExpiries);
        this.heldRequests = new HeldRequestTable(
                memory,
                sessions,
                sessionId -> version.isAtLeast(ClusterVersion.V3)
                        ? matching.addHeldRequestBarrier(sessionId)
                        : matching.getLastOrderId(),
                matching::onSequenceReset);
        this.gateways = new GatewayTable(memory);
        this.movingSessions = new MovingSessions(memory, directory, sessions::isServed, matching::cancelOnDisconnect);
        this.trailAmendments = new TrailAmendments(memory, store);
        this.numbering = new SessionNumbering(
                directory,
                sessions,
                streams,
                runs,
                new UnsentNumbers(memory, trailAmendments),
                new FencedEpochs(memory, streams, trailAmendments),
                trailAmendments,
                store,
                heldRequests,
                movingSessions,
                matching::removeSubscriptions,
                listener);
        this.logons = new LogonApplier(directory, sessions, numbering, movingSessions, listener);
        this.purger = new ReportPurger(memory, directory, sessions, streams, runs, store.getSegments());
        store.setPurgedRecords(purger);
        store.setHistoryForked(matching.getControls()::hasSkippedIds);
        this.dropCopyScopes = new DropCopyScopes(memory, directory, sessions, streams);
        this.orderRates = new OrderRateStates(memory, directory);
        this.reclaimer = new DayReclaimer(memory, directory, sessions, streams, runs, store.getSegments());
        streams.setEvictor(new IndexEvictor(streams, sessions, reclaimer.getRetention(), store));
        this.archivedSessions = new ArchivedSessions(memory, directory);
        this.closedDays = new ClosedDays(memory, store.getSegments(), archivedSessions, dayStartPosition -> {
            runs.storeLastRuns(directory.getSessionCount(), dayStartPosition);
            numbering.onDaySealed();
        });
        this.failoverDelays = DelayRecords.openFailoverDelays(memory, store);
        this.commitDelays = DelayRecords.openCommitDelays(memory, store);
        this.commandResults = new CommandResults(memory);
        this.dayCloser = new DayCloser(venue, version, this::closeDay);
        this.lossMarker = new LossMarker(memory, closedDays, archivedSessions, dayCloser::getTradeEpochDay);
    }

    /** Completes the stages behind matching, and keeps the helpers out of the state memory until the next step. */
    void flushStages() {
        store.flushChecksums();
        matching.getStages().lockIndex();
    }

    boolean hasBackgroundWork() {
        return matching.hasBackgroundWork() || reclaimer.isRunning() || purger.isRunning();
    }

    /** Adds the session's current definition to those that the archive and the audit trail read. */
    void archiveDefinition(int sessionId, long timestampNs) {
        archivedSessions.addSession(
                sessionId,
                matching.getLastExecId(),
                timestampNs,
                // A reset moves the session's index back, but not that of its last run.
                Math.max(sessions.getNumberedReportIndex(sessionId), runs.getLastRunReportIndex(sessionId)),
                runs.getEndRun(sessionId));
    }

    /** Repeats one definition with a time, from which the audit trail knows that versions before 4 had ended by then. */
    void recordActivationTime(long timestampNs) {
        if (directory.hasSession(0)) {
            archiveDefinition(0, timestampNs);
        }
    }

    /** Runs once, at the activation of cluster version 3. */
    void startArchive() {
        archivedSessions.importSessions();
        closedDays.importRetainedDays(reclaimer.getRetention());
    }

    private long getLastTradeId() {
        return matching.getLastTradeId();
    }

    private void closeDay(long closeTimeNs, long timestampNs, int lastEndedEpochDay) {
        tradeIndex.closeDay();
        closedDays.closeDay(closeTimeNs, timestampNs);
        lossMarker.onDayClosed(closeTimeNs);
        purger.stopPurge();
        reclaimer.startPass(timestampNs, closedDays.getArchivedPosition());
        venue.setCloseExecId(matching.getLastExecId());
        matching.closeDay(lastEndedEpochDay);
        heldRequests.onDayClosed();
        numbering.scheduleResets();
    }
}
