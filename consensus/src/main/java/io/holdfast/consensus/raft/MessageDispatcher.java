package io.holdfast.consensus.raft;

import io.holdfast.consensus.repair.StorageRepair;
import io.holdfast.consensus.sbe.AppendAcceptedDecoder;
import io.holdfast.consensus.sbe.AppendDecoder;
import io.holdfast.consensus.sbe.AppendRejectedDecoder;
import io.holdfast.consensus.sbe.ChunkDecoder;
import io.holdfast.consensus.sbe.ChunkRequestDecoder;
import io.holdfast.consensus.sbe.HandoverDecoder;
import io.holdfast.consensus.sbe.MessageHeaderDecoder;
import io.holdfast.consensus.sbe.ProbeDecoder;
import io.holdfast.consensus.sbe.RepairRequestDecoder;
import io.holdfast.consensus.sbe.RepairResponseDecoder;
import io.holdfast.consensus.sbe.SnapshotOfferDecoder;
import io.holdfast.consensus.sbe.SnapshotRefusalDecoder;
import io.holdfast.consensus.sbe.SnapshotRequestDecoder;
import io.holdfast.consensus.sbe.StatusDecoder;
import io.holdfast.consensus.sbe.VoteGrantedDecoder;
import io.holdfast.consensus.sbe.VoteRequestDecoder;
import io.holdfast.consensus.snapshot.SnapshotInstaller;
import io.holdfast.consensus.snapshot.SnapshotServer;
import io.holdfast.platform.link.MalformedMessageException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Checks the framing of a member's message, decodes it and passes it to the part of the protocol that owns it. */
final class MessageDispatcher {
    private static final int BODY_OFFSET = MessageHeaderDecoder.ENCODED_LENGTH;
    private static final int MIN_VERSION = 2;
    private static final int UNKNOWN_TEMPLATE = -1;

    private final Replica replica;
    private final LogClock logClock;
    private final LatencyMonitor latencyMonitor;
    private final Election election;
    private final Leader leader;
    private final Follower follower;
    private final SnapshotServer server;
    private final SnapshotInstaller installer;
    private final StorageRepair repair;
    private final UnsafeBuffer message = new UnsafeBuffer();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final StatusDecoder status = new StatusDecoder();
    private final ProbeDecoder probe = new ProbeDecoder();
    private final AppendDecoder append = new AppendDecoder();
    private final AppendAcceptedDecoder accepted = new AppendAcceptedDecoder();
    private final AppendRejectedDecoder rejected = new AppendRejectedDecoder();
    private final VoteRequestDecoder voteRequest = new VoteRequestDecoder();
    private final VoteGrantedDecoder voteGranted = new VoteGrantedDecoder();
    private final HandoverDecoder handover = new HandoverDecoder();
    private final SnapshotRequestDecoder snapshotRequest = new SnapshotRequestDecoder();
    private final SnapshotOfferDecoder offer = new SnapshotOfferDecoder();
    private final SnapshotRefusalDecoder refusal = new SnapshotRefusalDecoder();
    private final ChunkRequestDecoder chunkRequest = new ChunkRequestDecoder();
    private final ChunkDecoder chunk = new ChunkDecoder();
    private final RepairRequestDecoder repairRequest = new RepairRequestDecoder();
    private final RepairResponseDecoder repairResponse = new RepairResponseDecoder();

    MessageDispatcher(
            Replica replica,
            LogClock logClock,
            LatencyMonitor latencyMonitor,
            Election election,
            Leader leader,
            Follower follower,
            SnapshotServer server,
            SnapshotInstaller installer,
            StorageRepair repair) {
        this.replica = replica;
        this.logClock = logClock;
        this.latencyMonitor = latencyMonitor;
        this.election = election;
        this.leader = leader;
        this.follower = follower;
        this.server = server;
        this.installer = installer;
        this.repair = repair;
    }

    /** Returns false to leave the message unconsumed. Throws {@link MalformedMessageException}. */
    boolean dispatchMessage(int member, DirectBuffer buffer, int offset, int length, long nowNs) {
        if (length < BODY_OFFSET) {
            throw new MalformedMessageException("a message of " + length + " bytes has no header");
        }
        message.wrap(buffer, offset, length);
        header.wrap(message, 0);
        if (!checkHeader(length)) {
            return true;
        }
        switch (header.templateId()) {
            case AppendDecoder.TEMPLATE_ID -> {
                append.wrapAndApplyHeader(message, 0, header);
                return !election.isElectionImminent(append.term(), nowNs)
                        && follower.onAppend(member, append, message, append.limit(), length, nowNs);
            }
            case ProbeDecoder.TEMPLATE_ID ->
                latencyMonitor.onProbe(replica.getPeer(member), probe.wrapAndApplyHeader(message, 0, header), nowNs);
            case AppendAcceptedDecoder.TEMPLATE_ID ->
                leader.onAccepted(member, accepted.wrapAndApplyHeader(message, 0, header), nowNs);
            case AppendRejectedDecoder.TEMPLATE_ID ->
                leader.onRejected(member, rejected.wrapAndApplyHeader(message, 0, header), nowNs);
            case StatusDecoder.TEMPLATE_ID -> {
                Peer peer = replica.getPeer(member);
                peer.onStatus(status.wrapAndApplyHeader(message, 0, header), replica.config.selfIndex(), nowNs);
                logClock.onStatus();
                election.onStatus(peer, nowNs);
            }
            case VoteRequestDecoder.TEMPLATE_ID ->
                election.onVoteRequest(member, voteRequest.wrapAndApplyHeader(message, 0, header), nowNs);
            case VoteGrantedDecoder.TEMPLATE_ID ->
                election.onVoteGranted(
                        member,
                        voteGranted.wrapAndApplyHeader(message, 0, header).term());
            case HandoverDecoder.TEMPLATE_ID ->
                election.onHandover(
                        handover.wrapAndApplyHeader(message, 0, header).term(), handover.lastIndex());
            case RepairRequestDecoder.TEMPLATE_ID ->
                repair.onRequest(member, repairRequest.wrapAndApplyHeader(message, 0, header));
            case RepairResponseDecoder.TEMPLATE_ID ->
                repair.onResponse(
                        member,
                        repairResponse.wrapAndApplyHeader(message, 0, header),
                        message,
                        repairResponse.limit(),
                        length,
                        nowNs);
            default -> dispatchSnapshotMessage(member, nowNs);
        }
        return true;
    }

    /** Returns false for a message that only a later version knows. Its further fields are skipped by the decoders. */
    private boolean checkHeader(int length) {
        if (header.schemaId() != MessageHeaderDecoder.SCHEMA_ID || header.version() < MIN_VERSION) {
            throw new MalformedMessageException("a message has schema " + header.schemaId() + " version "
                    + header.version() + ", expected schema " + MessageHeaderDecoder.SCHEMA_ID + " version "
                    + MIN_VERSION + " or later");
        }
        int minBlockLength = getBlockLength(header.templateId());
        if (minBlockLength == UNKNOWN_TEMPLATE && header.version() <= MessageHeaderDecoder.SCHEMA_VERSION) {
            throw new MalformedMessageException("a message has the unknown template " + header.templateId());
        }
        if (header.blockLength() < minBlockLength || length < BODY_OFFSET + header.blockLength()) {
            throw new MalformedMessageException("a message of template " + header.templateId() + " has a wrong length");
        }
        return minBlockLength != UNKNOWN_TEMPLATE;
    }

    private void dispatchSnapshotMessage(int member, long nowNs) {
        switch (header.templateId()) {
            case SnapshotRequestDecoder.TEMPLATE_ID ->
                server.onSnapshotRequest(member, snapshotRequest.wrapAndApplyHeader(message, 0, header), nowNs);
            case ChunkRequestDecoder.TEMPLATE_ID ->
                server.onChunkRequest(member, chunkRequest.wrapAndApplyHeader(message, 0, header), nowNs);
            case SnapshotRefusalDecoder.TEMPLATE_ID ->
                installer.onRefusal(
                        member, refusal.wrapAndApplyHeader(message, 0, header).transferId());
            case SnapshotOfferDecoder.TEMPLATE_ID -> {
                // A leader of a lower term may lack entries that the snapshot holds.
                replica.observeTerm(offer.wrapAndApplyHeader(message, 0, header).term(), nowNs);
                installer.onOffer(member, offer.transferId(), message, offer.limit(), nowNs);
            }
            case ChunkDecoder.TEMPLATE_ID ->
                installer.onChunk(
                        member,
                        chunk.wrapAndApplyHeader(message, 0, header),
                        message,
                        chunk.limit(),
                        message.capacity() - chunk.limit(),
                        nowNs);
            default -> throw new IllegalStateException("template " + header.templateId() + " has no handler");
        }
    }

    /** Returns the block length in {@link #MIN_VERSION}, which must not grow when a message gains a field. */
    private static int getBlockLength(int templateId) {
        return switch (templateId) {
            case StatusDecoder.TEMPLATE_ID -> StatusDecoder.isFenceTermEncodingOffset();
            case ProbeDecoder.TEMPLATE_ID -> ProbeDecoder.catchUpBacklogNsEncodingOffset();
            case AppendDecoder.TEMPLATE_ID -> AppendDecoder.loadEncodingOffset();
            case AppendAcceptedDecoder.TEMPLATE_ID -> AppendAcceptedDecoder.BLOCK_LENGTH;
            case AppendRejectedDecoder.TEMPLATE_ID -> AppendRejectedDecoder.BLOCK_LENGTH;
            case VoteRequestDecoder.TEMPLATE_ID -> VoteRequestDecoder.BLOCK_LENGTH;
            case VoteGrantedDecoder.TEMPLATE_ID -> VoteGrantedDecoder.BLOCK_LENGTH;
            case HandoverDecoder.TEMPLATE_ID -> HandoverDecoder.BLOCK_LENGTH;
            case SnapshotRequestDecoder.TEMPLATE_ID -> SnapshotRequestDecoder.BLOCK_LENGTH;
            case SnapshotOfferDecoder.TEMPLATE_ID -> SnapshotOfferDecoder.BLOCK_LENGTH;
            case SnapshotRefusalDecoder.TEMPLATE_ID -> SnapshotRefusalDecoder.BLOCK_LENGTH;
            case ChunkRequestDecoder.TEMPLATE_ID -> ChunkRequestDecoder.BLOCK_LENGTH;
            case ChunkDecoder.TEMPLATE_ID -> ChunkDecoder.BLOCK_LENGTH;
            case RepairRequestDecoder.TEMPLATE_ID -> RepairRequestDecoder.BLOCK_LENGTH;
            case RepairResponseDecoder.TEMPLATE_ID -> RepairResponseDecoder.BLOCK_LENGTH;
            default -> UNKNOWN_TEMPLATE;
        };
    }
}
