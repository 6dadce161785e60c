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
import io.holdfast.consensus.wire.Inbox;
import io.holdfast.platform.link.MalformedMessageException;
import org.agrona.DirectBuffer;

/** Checks the framing of a member's message, decodes it and passes it to the part of the protocol that owns it. */
final class MessageDispatcher {
    private final Replica replica;
    private final LogClock logClock;
    private final LatencyMonitor latencyMonitor;
    private final Election election;
    private final Leader leader;
    private final Follower follower;
    private final SnapshotServer server;
    private final SnapshotInstaller installer;
    private final StorageRepair repair;
    private final Inbox inbox = new Inbox();
    private final DirectBuffer message = inbox.getMessage();
    private final MessageHeaderDecoder header = inbox.getHeader();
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
        if (!inbox.wrapMessage(buffer, offset, length)) {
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
            default ->
                throw new MalformedMessageException("a voter sent template " + header.templateId() + " to a voter");
        }
    }
}
