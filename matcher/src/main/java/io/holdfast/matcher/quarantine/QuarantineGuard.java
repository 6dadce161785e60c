package io.holdfast.matcher.quarantine;

import io.holdfast.consensus.Role;
import io.holdfast.engine.Engine;
import io.holdfast.engine.RequestTracker;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Membership;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.QuarantineReport;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.QuarantinePhase;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between a replica and its engine. When a request fails, it records which, and ends the process. The next process replays
 * the log up to that entry, and is blocked there until an operator's marker refuses the request or a peer has applied the entry.
 */
public final class QuarantineGuard implements Replica.EntryGate {
    private static final Logger LOG = LoggerFactory.getLogger(QuarantineGuard.class);
    private static final long QUERY_INTERVAL_NS = 200_000_000;
    private static final int[] NO_OFFSETS = {};

    private final Environment environment;
    private final Engine engine;
    private final Replica replica;
    private final Membership membership;
    private final MarkerExchange exchange;

    /** All of them are durable. */
    private List<FailedRequest> markers;

    /** Unless its phase is RETRYING, its entry is not applied. */
    private @Nullable FailedRequest failure;

    /** A request of which no earlier process has sent a result, and so none of a later one either. */
    private final @Nullable FailedRequest firstUnservedRequest;

    private int mergedMarkerCount;
    private long entryTerm;
    private long firstStartedIndex = Long.MAX_VALUE;
    private long lastStartedIndex;

    /** The entry that this process has retried by itself, because a peer had applied it. */
    private long retriedIndex;

    private long nextQueryNs = Long.MIN_VALUE;
    private volatile boolean isStopped;
    private volatile boolean isRestartDue;

    /** Reads the file, which blocks. {@code logLoop} is the loop of the links between replicas. */
    public QuarantineGuard(
            Environment environment, Environment logLoop, Membership membership, Engine engine, Replica replica) {
        this.environment = environment;
        this.engine = engine;
        this.replica = replica;
        this.membership = membership;
        QuarantineReport stored = QuarantineFile.readFile(environment.getDisk());
        markers = stored.listMarkers();
        mergedMarkerCount = markers.size();
        failure = stored.findFailure().orElse(null);
        firstUnservedRequest = failure == null || failure.mayHaveSentReports() ? null : failure;
        exchange = new MarkerExchange(logLoop, membership.memberCount(), markers);
        if (failure != null && failure.phase() == QuarantinePhase.FAILED) {
            // Any later start is an operator's, and may be that of a corrected build.
            storeRequests(failure.withPhase(QuarantinePhase.RETRYING));
        }
        replica.setEntryGate(this);
    }

    public MarkerExchange getExchange() {
        return exchange;
    }

    /** Tells whether the engine may be half changed, so that nothing may read it any more. */
    public boolean isStopped() {
        return isStopped;
    }

    /** Tells whether the node has stopped only in order to start again from a clean state. */
    public boolean isRestartDue() {
        return isRestartDue;
    }

    @Override
    public boolean applyEntry(long index, long term, long timestampNs, DirectBuffer buffer, int offset, int length) {
        mergeMarkers();
        if (isStopped || blocksEntry(term, index)) {
            replica.setBlocked(true);
            return false;
        }
        entryTerm = term;
        firstStartedIndex = Math.min(firstStartedIndex, index);
        lastStartedIndex = index;
        engine.getRequestTracker().setQuarantinedOffsets(markers.isEmpty() ? NO_OFFSETS : listOffsets(term, index));
        try {
            boolean isFinished = engine.applyEntry(index, timestampNs, buffer, offset, length);
            if (failure != null) {
                forgetFailureIfPassed();
            }
            return isFinished;
        } catch (RuntimeException | StackOverflowError | AssertionError e) {
            if (!stopForFailure(e)) {
                throw e;
            }
            replica.setBlocked(true);
            return false;
        }
    }

    @Override
    public void onStateLoaded() {
        firstStartedIndex = Long.MAX_VALUE;
        lastStartedIndex = 0;
        replica.setBlocked(isStopped);
        markers.forEach(this::checkState);
        forgetFailureIfPassed();
    }

    /** Call it in each iteration of the engine's loop, after the role changes are read and before anything is delivered. */
    public void pollTimer(long nowNs) {
        mergeMarkers();
        if (nowNs < nextQueryNs) {
            return;
        }
        nextQueryNs = nowNs + QUERY_INTERVAL_NS;
        exchange.setAppliedIndex(engine.getAppliedIndex());
        FailedRequest blocking = failure;
        if (blocking == null || !replica.isBlocked() || isStopped) {
            return;
        }
        int passedSet = exchange.getPassedSet(blocking.entryIndex());
        // A proposal may have been decided, unless a majority has applied the entry without its marker.
        boolean mayRetry =
                blocking.phase() == QuarantinePhase.PROPOSED ? membership.isQuorum(passedSet) : passedSet != 0;
        if (mayRetry && exchange.getMarkers().size() == mergedMarkerCount) {
            LOG.info("retrying entry {}, which {} applied", blocking.entryIndex(), Membership.formatSet(passedSet));
            retriedIndex = blocking.entryIndex();
            setFailure(blocking.withPhase(QuarantinePhase.RETRYING));
        } else {
            exchange.queryPeers(blocking.entryIndex());
        }
    }

    /** Any thread may call it. */
    public Optional<RequestTracker.Progress> sampleProgress() {
        return engine.getRequestTracker().sampleProgress();
    }

    /** Records the running request as failed, and stops the node. Returns false if there is none. Any thread may call it. */
    public synchronized boolean stopForFailure(Throwable cause) {
        FailedRequest failed = engine.getRequestTracker()
                .describeFailure(entryTerm, cause.toString())
                .map(request -> mayBeReplay(request) ? request.withPossibleReports() : request)
                .orElse(null);
        if (failed == null || isStopped || engine.getActiveVersion() < ClusterVersion.V5) {
            return false;
        }
        isStopped = true;

        String remedy = "install a corrected build";
        if (markers.stream().anyMatch(failed::isSameRequest)) {
            remedy = "even its refusal fails, so " + remedy;
        } else if (retriedIndex == failed.entryIndex()) {
            remedy = "another matcher has applied it, so install that one's build or start on an empty data directory";
        } else if (tryStoreFailure(failed)) {
            remedy = "restarting from the last snapshot";
            isRestartDue = true;
        }
        LOG.warn("{} has stopped the engine; {}", failed.describeRequest(), remedy, cause);
        environment.stopNode("entry " + failed.entryIndex() + " cannot be applied; " + remedy);
        return true;
    }

    public @Nullable String findNote() {
        FailedRequest failed = failure;
        if (failed == null) {
            return null;
        }
        return failed.describeRequest() + " has stopped the engine (" + failed.cause() + "); "
                + (failed.phase() == QuarantinePhase.RETRYING
                        ? "this process will try it again"
                        : "run `holdfast quarantine --entry " + failed.entryIndex() + "`");
    }

    QuarantineReport createReport() {
        FailedRequest failed = failure;
        return QuarantineReport.ofReplica(
                engine.getAppliedIndex(),
                failed != null && replica.isBlocked() ? failed.entryIndex() : 0,
                listRequests(failed));
    }

    /** Stores a step of {@code holdfast quarantine} durably. The phase RETRYING withdraws a proposal. */
    CommandOutcome applyCommand(FailedRequest request) {
        switch (request.phase()) {
            case PROPOSED -> {
                if (Math.max(lastStartedIndex, engine.getAppliedIndex()) >= request.entryIndex()
                        && markers.stream().noneMatch(request::isSameRequest)) {
                    return CommandOutcome.CONFLICT;
                }
                setFailure(request);
            }
            case DECIDED -> {
                addMarkers(List.of(request));
                exchange.publishMarker(request);
            }
            case RETRYING -> {
                if (failure != null && failure.phase() == QuarantinePhase.PROPOSED && failure.isSameRequest(request)) {
                    setFailure(request.withPossibleReports());
                }
            }
            default -> {
                return CommandOutcome.INVALID;
            }
        }
        return CommandOutcome.OK;
    }

    /** A replica that has left its recovery applies only entries that were committed after its start. */
    private boolean mayBeReplay(FailedRequest request) {
        return replica.getRole() == Role.RECOVERING
                && (firstUnservedRequest == null || request.precedes(firstUnservedRequest));
    }

    /** The record must be gone before a report of its request leaves, or it would vouch for a later failure. */
    private void forgetFailureIfPassed() {
        if (failure != null
                && (engine.getAppliedIndex() >= failure.entryIndex()
                        || engine.getRequestTracker().hasStarted(failure))) {
            setFailure(null);
        }
    }

    private boolean blocksEntry(long term, long index) {
        return failure != null && failure.phase() != QuarantinePhase.RETRYING && failure.isInEntry(term, index);
    }

    private int[] listOffsets(long term, long index) {
        return markers.stream()
                .filter(marker -> marker.isInEntry(term, index))
                .mapToInt(FailedRequest::requestOffset)
                .toArray();
    }

    private void mergeMarkers() {
        List<FailedRequest> knownMarkers = exchange.getMarkers();
        if (knownMarkers.size() > mergedMarkerCount) {
            mergedMarkerCount = knownMarkers.size();
            addMarkers(knownMarkers);
        }
    }

    private synchronized void addMarkers(List<FailedRequest> additions) {
        int knownCount = markers.size();
        markers = MarkerExchange.mergeMarkers(markers, additions);
        if (markers.size() == knownCount) {
            return;
        }
        setFailure(failure);
        for (FailedRequest marker : markers.subList(knownCount, markers.size())) {
            LOG.warn("{} is quarantined", marker.describeRequest());
            if (marker.entryIndex() >= firstStartedIndex && marker.entryIndex() <= lastStartedIndex) {
                isRestartDue = true;
                stopNode("entry " + marker.entryIndex() + " was applied before its quarantine was known; "
                        + "restarting from the last snapshot");
            } else {
                checkState(marker);
            }
        }
    }

    /** After a forced recovery, the index may belong to another entry. The checksums then show any difference. */
    private void checkState(FailedRequest marker) {
        if (engine.getAppliedIndex() >= marker.entryIndex()
                && !engine.getRequestTracker().hasQuarantined(marker)
                && !engine.getVenue().hasRecordedDataLoss()) {
            stopNode("the snapshot has applied entry " + marker.entryIndex() + " without its quarantine. "
                    + "Keep a copy of the data directory and start on an empty one");
        }
    }

    private void stopNode(String reason) {
        isStopped = true;
        environment.stopNode(reason);
    }

    /** The next call of {@link #applyEntry} decides again whether its entry is blocked. */
    private synchronized void setFailure(@Nullable FailedRequest request) {
        failure = request == null || markers.stream().anyMatch(request::isSameRequest) ? null : request;
        storeRequests(failure);
        if (failure == null || failure.phase() == QuarantinePhase.RETRYING) {
            replica.setBlocked(isStopped);
        }
    }

    /** Without the record, a restart would only fail again. */
    private boolean tryStoreFailure(FailedRequest failed) {
        try {
            storeRequests(failed);
            return true;
        } catch (UncheckedIOException e) {
            LOG.warn("the failed request was not recorded: {}", e.getMessage());
            return false;
        }
    }

    private void storeRequests(@Nullable FailedRequest undecided) {
        QuarantineFile.writeFile(environment.getDisk(), listRequests(undecided));
    }

    private List<FailedRequest> listRequests(@Nullable FailedRequest undecided) {
        return Stream.concat(markers.stream(), Stream.ofNullable(undecided)).toList();
    }
}
