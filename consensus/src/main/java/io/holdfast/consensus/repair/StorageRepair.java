package io.holdfast.consensus.repair;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.sbe.RepairRequestDecoder;
import io.holdfast.consensus.sbe.RepairResponseDecoder;
import io.holdfast.consensus.snapshot.SnapshotInstaller;
import io.holdfast.consensus.snapshot.SnapshotManager;
import io.holdfast.consensus.storage.Entries;
import io.holdfast.consensus.storage.LogGap;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.consensus.wire.Outbox;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Membership;
import io.holdfast.platform.link.MalformedMessageException;
import java.util.Objects;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses how to replace damaged entries or a damaged snapshot: with a peer's entries, a new snapshot of this replica,
 * or a peer's snapshot, in that order. It waits while a member that may have a copy is absent, and stops the node once
 * none has.
 */
public final class StorageRepair {
    private static final Logger LOG = LoggerFactory.getLogger(StorageRepair.class);

    /** Lets the other members get this replica's answers too, so that each stops with the name of its own file. */
    private static final long STOP_DELAY_NS = 2_000_000_000L;

    private static final long FIRST_REPORT_DELAY_NS = 1_000_000_000L;
    private static final long REPORT_INTERVAL_NS = 30_000_000_000L;

    private final Environment environment;
    private final LogStore log;
    private final SnapshotManager snapshots;
    private final SnapshotInstaller installer;
    private final RepairServer server;
    private final RepairRequests requests;
    private final StorageLimits limits;
    private final int selfIndex;
    private final Supplier<Membership> membership;
    private @Nullable LogGap gap;
    private int snapshotSource;
    private long reportNs;
    private long stopNs;
    private boolean isStopScheduled;

    /** Whether every peer has answered that it has no copy of the gap. */
    private boolean isExhausted;

    /** Whether the log counts as a replacement only until the gap is repaired, so that the others may elect without it. */
    private boolean isAbstaining;

    public StorageRepair(
            Environment environment,
            LogStore log,
            SnapshotManager snapshots,
            SnapshotInstaller installer,
            Outbox outbox,
            StorageLimits limits,
            int selfIndex,
            Supplier<Membership> membership) {
        this.environment = environment;
        this.log = log;
        this.snapshots = snapshots;
        this.installer = installer;
        this.limits = limits;
        this.selfIndex = selfIndex;
        this.membership = membership;
        server = new RepairServer(log, snapshots, outbox);
        requests = new RepairRequests(
                outbox, environment.getRandom(), membership.get().memberCount());
    }

    /** Describes the damage that is not yet repaired, and the members whose answer it needs. Returns null without any. */
    public @Nullable String getDamage() {
        if (gap == null) {
            return log.getLoss();
        }
        int unheardMembers = findUnheardMembers();
        return describeDamage(gap)
                + (unheardMembers == 0 ? "" : "; waiting for " + Membership.formatSet(unheardMembers));
    }

    /** Gives up the entries from the first missing one on, if they keep this replica from voting. */
    public void acceptDataLoss() {
        if (log.isAwaitingRepair() && !snapshots.isLoading()) {
            truncateLog("recovery is forced");
        }
    }

    /** See {@link ReplicatedLog#requestStateReplacement}. The repair of a gap has precedence, and chooses its own source. */
    public void requestStateReplacement(int member, long nowNs) {
        if (gap == null && !snapshots.isLoading() && installer.canRequestRepair(nowNs)) {
            installer.requestRepair(member, snapshots.getAppliedIndex() + 1, nowNs);
        }
    }

    public void onLinkReset(int member) {
        requests.onLinkReset(member);
    }

    public void onRequest(int member, RepairRequestDecoder request) {
        server.onRequest(member, request);
    }

    /** The entries lie in {@code buffer} from {@code start} to {@code end}. */
    public void onResponse(
            int member, RepairResponseDecoder response, DirectBuffer buffer, int start, int end, long nowNs) {
        RepairResult result = RepairResult.decodeResult(response.result());
        if (gap == null || !requests.onResponse(member, response.requestId(), result, nowNs)) {
            return;
        }
        if (result == RepairResult.ENTRIES && gap.equals(log.getGap()) && !log.isStoringRepair()) {
            validateEntries(gap, response.previousTerm(), buffer, start, end);
            stopAbstaining();
            log.storeRepair(response.previousTerm(), buffer, start, end - start);
        }
    }

    /** {@code leaderIndex} is that of the current term's leader, or {@link ReplicatedLog#NO_NODE}. */
    public void doWork(int leaderIndex, long nowNs) {
        server.doWork(isExhausted);
        LogGap current = findGap();
        if (!Objects.equals(current, gap)) {
            startRepair(current, nowNs);
        }
        if (current == null || log.isStoringRepair()) {
            return;
        }
        requests.sendRequests(current, nowNs);
        if (!snapshots.isLoading() && requests.isSettled(nowNs)) {
            repairWithoutEntries(current, leaderIndex, nowNs);
        }
        if (isStopScheduled && nowNs - stopNs >= 0) {
            environment.stopNode(
                    describeDamage(current) + ", and no other replica has a copy. Nothing has been deleted");
        } else if (nowNs - reportNs >= 0) {
            reportNs = nowNs + REPORT_INTERVAL_NS;
            LOG.warn("Not yet repaired: {}", getDamage());
        }
    }

    /** A damaged snapshot is an empty gap at the log's base: any state that covers the base replaces it. */
    private @Nullable LogGap findGap() {
        String snapshotDamage = snapshots.getDamage();
        if (log.getGap() != null || snapshotDamage == null) {
            return log.getGap();
        }
        long baseIndex = log.getBaseIndex();
        return new LogGap(baseIndex + 1, baseIndex, log.getEntryTerm(baseIndex), snapshotDamage);
    }

    private void startRepair(@Nullable LogGap newGap, long nowNs) {
        gap = newGap;
        isExhausted = false;
        isStopScheduled = false;
        reportNs = nowNs + FIRST_REPORT_DELAY_NS;
        stopAbstaining();
        installer.cancelRepair();
        requests.restartRequests(nowNs);
    }

    private void repairWithoutEntries(LogGap current, int leaderIndex, long nowNs) {
        if (snapshots.hasApplied(current.lastIndex())) {
            isStopScheduled = false;
            snapshots.requestSnapshotFrom(current.lastIndex());
        } else if (requests.findMembers(RepairResult.APPLIED) != 0) {
            isStopScheduled = false;
            downloadSnapshot(current.lastIndex(), nowNs);
        } else if (log.isAwaitingRepair()
                && leaderIndex != ReplicatedLog.NO_NODE
                && requests.getResult(leaderIndex) == RepairResult.ABSENT) {
            truncateLog("the leader's log does not hold entry " + current.lastIndex());
        } else if (findUnheardMembers() == 0 && requests.findMembers(RepairResult.ENTRIES) == 0) {
            onNoCopy(leaderIndex, nowNs);
        }
    }

    /** The sources take turns, because the snapshot of one may be damaged too. */
    private void downloadSnapshot(long minIndex, long nowNs) {
        if (installer.canRequestRepair(nowNs)) {
            do {
                snapshotSource = (snapshotSource + 1) % membership.get().memberCount();
            } while (requests.getResult(snapshotSource) != RepairResult.APPLIED);
            installer.requestRepair(snapshotSource, minIndex, nowNs);
        }
    }

    /** An entry that only a minority held may be uncommitted, and a leader of the others then replaces it. */
    private void onNoCopy(int leaderIndex, long nowNs) {
        isExhausted = true;
        if (log.isAwaitingRepair() && !log.getHardState().isReplacement()) {
            isAbstaining = true;
            log.setReplacement(true);
        }
        int absentSet = requests.findMembers(RepairResult.ABSENT);
        // A replica that lacks only its snapshot may lead, and bring a lagging member far enough to supply one.
        boolean isLost = snapshots.getDamage() != null
                ? absentSet == 0
                : leaderIndex == selfIndex
                        || !membership
                                .get()
                                .isQuorum(absentSet | membership.get().retiredSet());
        if (isLost && !isStopScheduled) {
            stopNs = membership.get().memberCount() == 1 ? nowNs : nowNs + STOP_DELAY_NS;
        }
        isStopScheduled = isLost;
    }

    private int findUnheardMembers() {
        return requests.findMembers(RepairResult.UNKNOWN) & membership.get().getComplement(Membership.toSet(selfIndex));
    }

    private void stopAbstaining() {
        if (isAbstaining) {
            isAbstaining = false;
            log.setReplacement(false);
        }
    }

    private void truncateLog(String reason) {
        long lastIndex = log.getLastIndex();
        isAbstaining = false;
        isStopScheduled = false;
        log.truncateAtGap();
        LOG.warn(
                "The damaged log now ends at entry {} instead of {}, because {}",
                log.getLastIndex(),
                lastIndex,
                reason);
    }

    private String describeDamage(LogGap current) {
        return Objects.requireNonNullElseGet(snapshots.getDamage(), current::describeDamage);
    }

    private void validateEntries(LogGap current, long previousTerm, DirectBuffer buffer, int start, int end) {
        boolean isValid = end - start >= Entries.HEADER_LENGTH && end - start <= limits.getMaxRepairBytes();
        long firstIndex = isValid ? Entries.getIndex(buffer, start) : 0;
        long term = current.lastTerm();
        if (firstIndex < current.firstIndex()
                || previousTerm < 0
                || previousTerm > term
                || Entries.validateEntries(buffer, start, end, firstIndex - 1, term, term, limits.maxEntryLength())
                        != current.lastIndex()) {
            throw new MalformedMessageException(
                    "RepairResponse does not hold the entries up to " + current.lastIndex() + " of term " + term);
        }
    }
}
