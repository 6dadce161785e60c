package io.holdfast.matcher.replica;

import io.holdfast.consensus.Role;
import io.holdfast.platform.Membership;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ChecksumVoteDecoder;
import io.holdfast.protocol.sbe.ChecksumVoteEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.VerifyChecksumDecoder;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops this replica if its reports differ from the others'. The leader may be the one that differs, so a majority
 * decides: see journal/decisions/checksum-vote.md. A checkpoint is an entry that starts with a VerifyChecksum.
 *
 * <p>Only a replica that saw the checkpoint commit may vote against it. A majority may have confirmed an older one, and brokers
 * have its reports, so replays that contradict it prove nothing by agreeing with each other.
 */
public final class ChecksumGuard implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ChecksumGuard.class);
    private static final long VOTE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** How many vote intervals a replica that differs from the leader waits for a majority to agree with it. */
    private static final int MAX_UNCONFIRMED_INTERVAL_COUNT = 3;

    private static final int VOTE_LENGTH = Messages.HEADER_LENGTH + ChecksumVoteEncoder.BLOCK_LENGTH;

    private final UnsafeBuffer vote = new UnsafeBuffer(new byte[VOTE_LENGTH]);
    private final ChecksumVoteEncoder encoder =
            new ChecksumVoteEncoder().wrapAndApplyHeader(vote, 0, new MessageHeaderEncoder());
    private final ChecksumVoteDecoder decoder = new ChecksumVoteDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final Membership membership;
    private final Consumer<String> stopNode;
    private final Replica replica;
    private final int selfIndex;
    private final @Nullable Link[] links;
    private final long[] logIndexes;
    private final long[] checksums;
    private long nextVoteNs = Long.MIN_VALUE;
    private boolean isMismatchPending;
    /** The first commit index that this process knew outside its recovery, or 0. */
    private long firstCommitIndex;

    /** Whether an entry that committed while this process followed its leader has been applied. */
    private boolean isReplayFinished;

    /** The first of the latest consecutive checkpoints that this replica contradicts, if it was replayed, or 0. */
    private long contradictedReplayIndex;

    private int unconfirmedIntervalCount;

    public ChecksumGuard(int selfIndex, int memberCount, Replica replica, Consumer<String> stopNode) {
        this.replica = replica;
        this.selfIndex = selfIndex;
        this.stopNode = stopNode;
        membership = new Membership(memberCount);
        links = new Link[memberCount];
        logIndexes = new long[memberCount];
        checksums = new long[memberCount];
    }

    public static boolean isCheckpoint(DirectBuffer entry, int offset, int length) {
        return length >= Messages.LENGTH_PREFIX_SIZE + Messages.HEADER_LENGTH
                && Messages.getTemplateId(entry, offset + Messages.LENGTH_PREFIX_SIZE)
                        == VerifyChecksumDecoder.TEMPLATE_ID;
    }

    @Override
    public void onLinkOpened(Link link) {
        links[link.getPeer().index()] = link;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        links[link.getPeer().index()] = null;
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        decoder.wrapAndApplyHeader(buffer, offset, header);
        recordVote(link.getPeer().index(), decoder.logIndex(), decoder.checksum());
        return true;
    }

    /** Called while a checkpoint is applied, if this replica differs from the leader that wrote it. */
    public void onChecksumMismatch(long logIndex, long expected, long actual) {
        LOG.error("the report checksum after entry {} is {}, but the leader had {}", logIndex, actual, expected);
        isMismatchPending = true;
    }

    /** {@code commitIndex} is 0 while the replica recovers. */
    public void onEntryApplied(long logIndex, long entryTerm, long commitIndex) {
        if (firstCommitIndex == 0) {
            firstCommitIndex = commitIndex;
        }
        isReplayFinished |= firstCommitIndex != 0 && logIndex > firstCommitIndex && entryTerm == replica.getTerm();
    }

    /** A forced recovery gives up the results that the log first had. */
    public void onDataLossRecorded() {
        endDispute();
    }

    public void onCheckpointApplied(long logIndex, long checksum) {
        if (!isMismatchPending) {
            endDispute();
        } else if (!replica.isDisputed()) {
            contradictedReplayIndex = isReplayFinished ? 0 : logIndex;
            replica.setDisputed(true);
        }
        isMismatchPending = false;
        encoder.logIndex(logIndex).checksum(checksum);
        broadcastVote();
        recordVote(selfIndex, logIndex, checksum);
    }

    /** A recovering replica replays old checkpoints, on which no peer votes any more, so it has no timeout. */
    public void pollTimer(long nowNs) {
        if (nowNs < nextVoteNs || logIndexes[selfIndex] == 0) {
            return;
        }
        nextVoteNs = nowNs + VOTE_INTERVAL_NS;
        broadcastVote();
        if (replica.isDisputed()
                && replica.getRole() != Role.RECOVERING
                && ++unconfirmedIntervalCount > MAX_UNCONFIRMED_INTERVAL_COUNT) {
            stopForDifference("the leader's, and no majority confirms it");
        }
    }

    private void recordVote(int matcherIndex, long logIndex, long checksum) {
        logIndexes[matcherIndex] = logIndex;
        checksums[matcherIndex] = checksum;
        for (int voterIndex = 0; voterIndex < links.length; voterIndex++) {
            if (logIndexes[voterIndex] == logIndexes[selfIndex] && hasMajority(checksums[voterIndex])) {
                acceptMajority(checksums[voterIndex]);
                return;
            }
        }
    }

    private void acceptMajority(long checksum) {
        if (checksum != checksums[selfIndex]) {
            stopForDifference("the majority's " + checksum);
        } else if (contradictedReplayIndex == 0) {
            endDispute();
        }
    }

    private void endDispute() {
        contradictedReplayIndex = 0;
        unconfirmedIntervalCount = 0;
        replica.setDisputed(false);
    }

    private boolean hasMajority(long checksum) {
        int voterSet = 0;
        for (int voterIndex = 0; voterIndex < links.length; voterIndex++) {
            if (logIndexes[voterIndex] == logIndexes[selfIndex] && checksums[voterIndex] == checksum) {
                voterSet |= Membership.toSet(voterIndex);
            }
        }
        return membership.isQuorum(voterSet);
    }

    private void stopForDifference(String reference) {
        String difference = contradictedReplayIndex != 0
                ? "the replay gives other reports than those whose checksum log entry " + contradictedReplayIndex
                        + " holds"
                : "the report checksum " + checksums[selfIndex] + " after entry " + logIndexes[selfIndex]
                        + " differs from " + reference;
        stopNode.accept(difference + "; keep the data directory, and see \"A checksum differs\" in docs/operations.md");
    }

    private void broadcastVote() {
        for (Link link : links) {
            if (link != null && contradictedReplayIndex == 0) {
                link.offer(vote, 0, VOTE_LENGTH);
            }
        }
    }
}
