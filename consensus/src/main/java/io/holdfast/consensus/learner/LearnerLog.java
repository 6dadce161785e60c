package io.holdfast.consensus.learner;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.repair.StorageRepair;
import io.holdfast.consensus.sbe.ChunkDecoder;
import io.holdfast.consensus.sbe.LearnerUpdateDecoder;
import io.holdfast.consensus.sbe.MessageHeaderDecoder;
import io.holdfast.consensus.sbe.RepairResponseDecoder;
import io.holdfast.consensus.sbe.SnapshotOfferDecoder;
import io.holdfast.consensus.sbe.SnapshotRefusalDecoder;
import io.holdfast.consensus.snapshot.Applier;
import io.holdfast.consensus.snapshot.SnapshotInstaller;
import io.holdfast.consensus.snapshot.SnapshotManager;
import io.holdfast.consensus.snapshot.SnapshotServer;
import io.holdfast.consensus.storage.Entries;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.consensus.wire.Inbox;
import io.holdfast.consensus.wire.Outbox;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Membership;
import io.holdfast.platform.ScrubCounters;
import io.holdfast.platform.Worker;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.MalformedMessageException;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A learner's copy of the log. It stores and applies only confirmable entries, so it never truncates one. */
public final class LearnerLog implements Agent, LinkHandler {
    public static final long NEVER = Long.MIN_VALUE;

    private static final Logger LOG = LoggerFactory.getLogger(LearnerLog.class);
    private static final long PROBE_INTERVAL_NS = 40_000_000;

    /** Nothing waits for a learner's log, whose fsyncs would delay those of a matcher on the same disk. */
    private static final long WRITE_INTERVAL_NS = 20_000_000;

    /** A learner that is further behind is catching up, which a snapshot would slow. */
    private static final long MAX_LAG_NS = 1_000_000_000;

    /** A snapshot slows the engine, so it waits for the end of a peak. The limit bounds the log, and the replay after a restart. */
    private static final long MAX_SNAPSHOT_DELAY_NS = 60_000_000_000L;

    /** How long a learner that has missed a forced recovery waits for a voter whose log reaches back to its own. */
    private static final long VERIFICATION_TIMEOUT_NS = 5_000_000_000L;

    /**
     * The identity and the limits of one learner.
     *
     * @param isFormatted whether the data directory was formatted, so that a missing log means loss
     */
    public record Config(
            int learnerId,
            Membership membership,
            boolean isFormatted,
            StorageLimits limits,
            long snapshotThresholdBytes,
            long snapshotBytesPerSecond) {}

    private final Inbox inbox = new Inbox();
    private final LearnerUpdateDecoder update = new LearnerUpdateDecoder();
    private final Config config;
    private final Environment environment;
    private final LogStore log;
    private final Outbox outbox;
    private final Applier applier;
    private final SnapshotManager snapshots;
    private final SnapshotInstaller installer;
    private final SnapshotServer server;
    private final StorageRepair repair;
    private final SourceSelector selector;
    private final FreshnessTracker freshness = new FreshnessTracker();
    private long probeDueNs = Long.MIN_VALUE;
    private int subscribedMember = ReplicatedLog.NO_NODE;
    private boolean isEngineBusy;
    private long snapshotDueSinceNs;
    private long snapshotDuePeriod;
    private int learnerIndex;
    private int learnerCount = 1;
    private long verificationDeadlineNs = Long.MAX_VALUE;

    /** Recovers the log from disk, which blocks. The owner dials every voter with this handler. */
    public LearnerLog(Config config, Environment environment, StateMachine stateMachine) {
        this.config = config;
        this.environment = environment;
        StorageLimits limits = config.limits();
        int voterCount = config.membership().memberCount();
        log = new LogStore(environment, limits, config.isFormatted(), /* hasPeers= */ true);
        log.setWriteIntervalNs(WRITE_INTERVAL_NS);
        outbox = new Outbox(voterCount);
        applier = new Applier(log, stateMachine, environment.getClock());
        Worker worker = environment.createWorker("raft-snapshot");
        snapshots = new SnapshotManager(
                log,
                applier,
                stateMachine,
                environment,
                worker,
                config.snapshotThresholdBytes(),
                limits.segmentBytes());
        server =
                new SnapshotServer(log, snapshots, outbox, environment.getDisk(), worker, limits, /* memberCount= */ 0);
        installer = new SnapshotInstaller(
                environment, log, snapshots, outbox, worker, limits, voterCount, config.snapshotBytesPerSecond());
        installer.enableResumption();
        repair = new StorageRepair(
                environment,
                log,
                snapshots,
                installer,
                outbox,
                limits,
                /* selfIndex= */ voterCount,
                config::membership);
        selector = new SourceSelector(voterCount, config.learnerId());
    }

    /** See {@link Applier#enablePreviews}. */
    public void enablePreviews(int minBytes) {
        applier.enablePreviews(minBytes);
    }

    /** While {@code isBusy}, a learner that has once been current postpones each snapshot by up to a minute. */
    public void setEngineBusy(boolean isBusy) {
        isEngineBusy = isBusy;
    }

    /** Sets this learner's position among all. While they are busy, each starts its snapshots in another part of the minute. */
    public void setSnapshotTurn(int learnerIndex, int learnerCount) {
        this.learnerIndex = learnerIndex;
        this.learnerCount = learnerCount;
    }

    /** Returns the latest monotonic time as of which every confirmable entry is applied, or {@link #NEVER}. */
    public long getCurrentAsOfNs() {
        return freshness.getCurrentAsOfNs();
    }

    /** Returns the highest confirmable index that this process knows. Only a snapshot, or a replay at the start, applies more. */
    public long getConfirmableIndex() {
        return freshness.getConfirmableIndex();
    }

    public long getAppliedIndex() {
        return applier.getAppliedIndex();
    }

    public long getDurableIndex() {
        return log.getDurableIndex();
    }

    /** Returns the last entry of the current snapshot, or 0. */
    public long getSnapshotIndex() {
        return log.getSnapshot().index();
    }

    public long getLastTerm() {
        return log.getLastTerm();
    }

    /** Returns the voter that sends the entries, or NO_NODE. */
    public int getSource() {
        return subscribedMember;
    }

    public @Nullable String getDamage() {
        return repair.getDamage();
    }

    public ScrubCounters getScrubCounters() {
        return log.getCounters();
    }

    /** Like {@link ReplicatedLog#leaseSnapshot}. */
    public Optional<Snapshot> leaseSnapshot(long minIndex) {
        return server.leaseSnapshot(minIndex, environment.getClock().getNanoTime());
    }

    public void requestSnapshot() {
        snapshots.requestSnapshot();
    }

    /** Like {@link ReplicatedLog#requestStateReplacement}. */
    public void requestStateReplacement(int member) {
        repair.requestStateReplacement(member, environment.getClock().getNanoTime());
    }

    @Override
    public int doWork(long loopTimeNs) {
        long nowNs = environment.getClock().getNanoTime();
        log.doWork(nowNs);
        if (!log.isSuspended()) {
            log.advanceCommitIndex(log.getLastIndex());
        }
        int workCount = applier.doWork();
        if (freshness.onApplied(applier.getAppliedIndex())) {
            log.setReplacement(false);
        }
        if (nowNs >= probeDueNs) {
            probeDueNs = nowNs + PROBE_INTERVAL_NS;
            outbox.broadcastLearnerProbe(nowNs);
        }
        followSource(nowNs);
        snapshots.setRecovering(freshness.getCurrentAsOfNs() < nowNs - MAX_LAG_NS);
        snapshots.doWork(Long.MAX_VALUE, server.isServing(nowNs), checkSnapshotTurn(nowNs));
        installer.doWork(nowNs);
        repair.doWork(ReplicatedLog.NO_NODE, nowNs);
        return workCount;
    }

    @Override
    public void onLinkOpened(Link link) {
        outbox.setLink(link.getPeer().index(), link);
    }

    /** Returns false while the disk lags. Throws {@link MalformedMessageException}. */
    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        if (!inbox.wrapMessage(buffer, offset, length)) {
            return true;
        }
        int member = link.getPeer().index();
        long nowNs = environment.getClock().getNanoTime();
        DirectBuffer message = inbox.getMessage();
        MessageHeaderDecoder header = inbox.getHeader();
        switch (header.templateId()) {
            case LearnerUpdateDecoder.TEMPLATE_ID -> {
                update.wrapAndApplyHeader(message, 0, header);
                return onUpdate(member, message, nowNs);
            }
            case SnapshotRefusalDecoder.TEMPLATE_ID ->
                installer.onRefusal(
                        member,
                        new SnapshotRefusalDecoder()
                                .wrapAndApplyHeader(message, 0, header)
                                .transferId());
            case SnapshotOfferDecoder.TEMPLATE_ID ->
                onOffer(member, new SnapshotOfferDecoder().wrapAndApplyHeader(message, 0, header), message, nowNs);
            case ChunkDecoder.TEMPLATE_ID -> {
                ChunkDecoder chunk = new ChunkDecoder().wrapAndApplyHeader(message, 0, header);
                installer.onChunk(member, chunk, message, chunk.limit(), length - chunk.limit(), nowNs);
            }
            case RepairResponseDecoder.TEMPLATE_ID -> {
                RepairResponseDecoder response = new RepairResponseDecoder().wrapAndApplyHeader(message, 0, header);
                repair.onResponse(member, response, message, response.limit(), length, nowNs);
            }
            default ->
                throw new MalformedMessageException("a voter sent template " + header.templateId() + " to a learner");
        }
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        int member = link.getPeer().index();
        outbox.setLink(member, null);
        selector.onLinkReset(member);
        installer.onLinkClosed(member);
        repair.onLinkReset(member);
        subscribedMember = subscribedMember == member ? ReplicatedLog.NO_NODE : subscribedMember;
    }

    private boolean checkSnapshotTurn(long nowNs) {
        long period = learnerCount == 1 ? 0 : computeSnapshotPeriod();
        if (!snapshots.isSnapshotDue()) {
            snapshotDueSinceNs = nowNs;
            snapshotDuePeriod = period;
        }
        return !isEngineBusy
                || getCurrentAsOfNs() == NEVER
                || period != snapshotDuePeriod
                || nowNs - snapshotDueSinceNs >= MAX_SNAPSHOT_DELAY_NS;
    }

    /** Returns a number that changes at the start of this learner's turn. Learners have no links to each other, so their clocks decide. */
    private long computeSnapshotPeriod() {
        long offsetNs = MAX_SNAPSHOT_DELAY_NS * learnerIndex / learnerCount;
        return Math.floorDiv(environment.getClock().getEpochNanos() - offsetNs, MAX_SNAPSHOT_DELAY_NS);
    }

    private void followSource(long nowNs) {
        long lastIndex = log.getLastIndex();
        int source = log.isSuspended() ? ReplicatedLog.NO_NODE : selector.selectSource(lastIndex, nowNs);
        if (source != ReplicatedLog.NO_NODE && !selector.canSendEntries(source, lastIndex)) {
            if (installer.canRequestRepair(nowNs)) {
                installer.requestInstall(source, source, lastIndex + 1, nowNs);
            }
            source = ReplicatedLog.NO_NODE;
        }
        if (source == subscribedMember) {
            return;
        }
        if (subscribedMember != ReplicatedLog.NO_NODE) {
            outbox.sendSubscribe(subscribedMember, LearnerServer.NOT_SUBSCRIBED);
        }
        subscribedMember = source;
        if (source != ReplicatedLog.NO_NODE) {
            LOG.debug("Reading the entries after {} from matcher-{}", lastIndex, source);
            outbox.sendSubscribe(source, lastIndex);
        }
    }

    /** A snapshot does not show whether a forced recovery kept this log's entries, and would replace their last copy. */
    private void onOffer(int member, SnapshotOfferDecoder offer, DirectBuffer message, long nowNs) {
        if (!hasMissedRecovery(offer.term())) {
            observeTerm(offer.term());
            installer.onOffer(member, offer.transferId(), message, offer.limit(), nowNs);
            return;
        }
        installer.onRefusal(member, offer.transferId());
        verificationDeadlineNs = Math.min(verificationDeadlineNs, nowNs + VERIFICATION_TIMEOUT_NS);
        if (nowNs >= verificationDeadlineNs) {
            environment.stopNode(
                    "this learner has missed a forced recovery, and no matcher's log reaches back to its entry "
                            + log.getLastIndex()
                            + ": the cluster may have lost entries that it holds. Keep a copy of the data directory and start on an empty one");
        }
    }

    /** The stored term passes a forced recovery only once an entry of the recovered history has continued this log. */
    private boolean hasMissedRecovery(long voterTerm) {
        long ownTerm = Math.max(log.getHardState().term(), log.getLastTerm());
        return log.getLastIndex() > 0 && voterTerm - ownTerm > ReplicatedLog.MIN_RECOVERY_TERM_STEP;
    }

    private boolean onUpdate(int member, DirectBuffer message, long nowNs) {
        if (!checkEntry(member, update.confirmableIndex(), update.confirmableTerm())) {
            return true;
        }
        if (!hasMissedRecovery(update.confirmableTerm())) {
            observeTerm(update.confirmableTerm());
        }
        selector.onUpdate(member, update.confirmableIndex(), update.baseIndex(), update.rank());
        if (update.limit() < message.capacity() && !log.isSuspended() && !storeEntries(member, message, nowNs)) {
            return false;
        }
        freshness.onUpdate(update.confirmableIndex(), update.leaderConfirmableIndex(), update.probeTimeNs());
        return true;
    }

    /** Takes whatever continues the log, also from a previous source. Returns false if the log has no room for all of it. */
    private boolean storeEntries(int member, DirectBuffer message, long nowNs) {
        int start = update.limit();
        int end = message.capacity();
        long previousIndex = end - start < Entries.HEADER_LENGTH ? 0 : Entries.getIndex(message, start) - 1;
        Entries.validateEntries(
                message,
                start,
                end,
                previousIndex,
                update.previousTerm(),
                update.confirmableTerm(),
                config.limits().maxEntryLength());
        if (previousIndex > log.getLastIndex() || !checkEntry(member, previousIndex, update.previousTerm())) {
            return true;
        }
        selector.onEntriesReceived(nowNs);
        installer.cancelDownload("a voter's log reaches back far enough");
        for (int offset = start; offset < end; offset += Entries.getEncodedLength(message, offset)) {
            long index = Entries.getIndex(message, offset);
            long term = Entries.getTerm(message, offset);
            if (!checkEntry(member, index, term)) {
                return true;
            }
            if (index <= log.getLastIndex()) {
                continue;
            }
            observeTerm(update.confirmableTerm());
            verificationDeadlineNs = Long.MAX_VALUE;
            if (!log.append(
                    term,
                    Entries.getTimestampNs(message, offset),
                    message,
                    offset + Entries.HEADER_LENGTH,
                    Entries.getPayloadLength(message, offset))) {
                return false;
            }
        }
        return true;
    }

    /** Stops the node, and returns false, if a voter's confirmable entry cannot be in one log with this one's entries. */
    private boolean checkEntry(int member, long index, long term) {
        long ownIndex = Math.clamp(index, log.getBaseIndex(), log.getLastIndex());
        long ownTerm = log.getEntryTerm(ownIndex);
        if (term == ownTerm || Long.signum(term - ownTerm) == Long.signum(index - ownIndex)) {
            return true;
        }
        environment.stopNode(
                "committed entry " + Math.min(index, ownIndex) + " differs from that of matcher-" + member
                        + ": the cluster has lost entries that this learner holds. Keep a copy of the data directory and start on an empty one");
        return false;
    }

    private void observeTerm(long term) {
        if (term > log.getHardState().term()) {
            log.advanceTerm(term);
        }
    }
}
