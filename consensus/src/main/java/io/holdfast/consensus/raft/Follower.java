package io.holdfast.consensus.raft;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.recovery.RecoveryGate;
import io.holdfast.consensus.sbe.AppendDecoder;
import io.holdfast.consensus.snapshot.SnapshotInstaller;
import io.holdfast.consensus.storage.Entries;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.platform.link.MalformedMessageException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** Appends the leader's entries and acknowledges them once they are durable. */
final class Follower {
    private static final int NO_STREAM = -1;

    private final Replica replica;
    private final LogStore log;
    private final RecoveryGate gate;
    private final SnapshotInstaller installer;
    private final Consumer<String> nodeStopper;

    // The log equals that of member matchLeader, the leader of matchTerm, up to matchIndex.
    private long matchTerm;
    private int matchLeader;
    private long matchIndex;
    private int streamId = NO_STREAM;
    private int acknowledgedStreamId = NO_STREAM;
    private long acknowledgedIndex;

    Follower(Replica replica, RecoveryGate gate, SnapshotInstaller installer, Consumer<String> nodeStopper) {
        this.replica = replica;
        this.gate = gate;
        this.installer = installer;
        this.nodeStopper = nodeStopper;
        log = replica.log;
    }

    /** Returns the end of the durable entries that are known to equal the current leader's. */
    long getDurableMatchIndex() {
        return matchTerm == replica.getTerm() && !log.isSuspended() ? Math.min(matchIndex, log.getDurableIndex()) : 0;
    }

    void onLinkReset(int member) {
        if (member == matchLeader) {
            resetMatch();
        }
    }

    /** Returns false if the entries must be offered again because the disk lags, which is the leader's back pressure. */
    boolean onAppend(int member, AppendDecoder append, DirectBuffer buffer, int offset, int end, long nowNs) {
        validateEntries(append, buffer, offset, end);
        if (!replica.observeTerm(append.term(), nowNs)) {
            return true;
        }
        followLeader(member, nowNs);
        replica.leaderConfirmableIndex = append.confirmableIndex();
        replica.leaderConfirmableAsOfNs = replica.getPeer(member).getEarliestSendTimeNs();
        replica.detector.setLeaderLoad(LeaderLoad.decodeLoad(append.load()));
        installer.setThrottled(append.isCommitWaiting() != 1);
        if (!gate.canAcknowledge() || log.isSuspended()) {
            resetMatch();
            return true;
        }
        gate.onLeaderLog(append.term(), append.lastIndex());
        if (!log.hasEntry(append.previousIndex(), append.previousTerm())) {
            rejectAppend(append, nowNs);
            return true;
        }
        installer.cancelDownload("the leader's log reaches back far enough");
        streamId = append.streamId();
        matchIndex = Math.max(matchIndex, append.previousIndex());
        boolean isStored = storeEntries(buffer, offset, end);
        log.advanceCommitIndex(Math.min(append.commitIndex(), matchIndex));
        replica.confirmableIndex = Math.max(replica.confirmableIndex, Math.min(append.confirmableIndex(), matchIndex));
        return isStored;
    }

    void acknowledgeEntries() {
        if (streamId == NO_STREAM || matchTerm != replica.getTerm()) {
            return;
        }
        long durableIndex = getDurableMatchIndex();
        if ((durableIndex > acknowledgedIndex || streamId != acknowledgedStreamId)
                && replica.outbox.sendAppendAccepted(
                        matchLeader, matchTerm, durableIndex, streamId, replica.getLinkEpoch())) {
            acknowledgedIndex = durableIndex;
            acknowledgedStreamId = streamId;
        }
    }

    private void followLeader(int member, long nowNs) {
        if (replica.getLeaderIndex() == member) {
            replica.detector.onHeartbeat(nowNs);
            return;
        }
        if (replica.getLeaderIndex() != ReplicatedLog.NO_NODE) {
            throw new MalformedMessageException(
                    "Append in term " + replica.getTerm() + ", which matcher-" + replica.getLeaderIndex() + " leads");
        }
        replica.detector.onLeaderFound(nowNs);
        replica.changeState(Replica.State.FOLLOWING, member, "the leader sent an Append");
        if (matchTerm != replica.getTerm()) {
            resetMatch();
            matchTerm = replica.getTerm();
            matchLeader = member;
        }
    }

    private void resetMatch() {
        matchIndex = 0;
        streamId = NO_STREAM;
        acknowledgedStreamId = NO_STREAM;
    }

    private void rejectAppend(AppendDecoder append, long nowNs) {
        long previousIndex = append.previousIndex();
        long hintIndex;
        if (previousIndex < log.getBaseIndex()) {
            hintIndex = log.getBaseIndex();
        } else if (previousIndex <= log.getCommitIndex()) {
            stopDivergedNode(previousIndex);
            return;
        } else {
            hintIndex = previousIndex > log.getLastIndex()
                    ? log.getLastIndex()
                    : Math.max(log.getCommitIndex(), log.getTermStartIndex(previousIndex) - 1);
            if (previousIndex == append.baseIndex()) {
                installer.requestInstall(matchLeader, findLatestSnapshotHolder(nowNs), previousIndex, nowNs);
            }
        }
        resetMatch();
        replica.outbox.sendAppendRejected(matchLeader, matchTerm, hintIndex, append.streamId());
    }

    /** Returns the follower whose snapshot leaves the shortest replay, or NO_NODE. */
    private int findLatestSnapshotHolder(long nowNs) {
        return Arrays.stream(replica.peers)
                .filter(peer -> peer.isReachable(nowNs)
                        && !peer.isDiskStalled
                        && peer.index != matchLeader
                        && peer.snapshotIndex > 0)
                .max(Comparator.comparingLong(peer -> peer.snapshotIndex))
                .map(peer -> peer.index)
                .orElse(ReplicatedLog.NO_NODE);
    }

    private boolean storeEntries(DirectBuffer buffer, int start, int end) {
        for (int offset = start; offset < end; offset += Entries.getEncodedLength(buffer, offset)) {
            long index = Entries.getIndex(buffer, offset);
            long term = Entries.getTerm(buffer, offset);
            if (!log.hasEntry(index, term)) {
                if (index <= log.getCommitIndex()) {
                    stopDivergedNode(index);
                    return true;
                }
                if (index <= log.getLastIndex()) {
                    log.truncate(index);
                }
                int length = Entries.getPayloadLength(buffer, offset);
                if (!log.append(
                        term, Entries.getTimestampNs(buffer, offset), buffer, offset + Entries.HEADER_LENGTH, length)) {
                    return false;
                }
            }
            matchIndex = Math.max(matchIndex, index);
        }
        return true;
    }

    private void stopDivergedNode(long index) {
        resetMatch();
        nodeStopper.accept(
                "committed entry " + index + " differs from that of the leader, matcher-" + matchLeader
                        + ": the cluster recovered without this disk. Keep a copy of the data directory and start on an empty one");
    }

    private void validateEntries(AppendDecoder append, DirectBuffer buffer, int start, int end) {
        long index = append.previousIndex();
        long term = append.previousTerm();
        if (index < 0 || append.term() <= 0) {
            throw new MalformedMessageException("Append has previousIndex " + index + " and term " + append.term());
        }
        Entries.validateEntries(
                buffer,
                start,
                end,
                index,
                term,
                append.term(),
                replica.config.sizes().maxEntryLength());
    }
}
