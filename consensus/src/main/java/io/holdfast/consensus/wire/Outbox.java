package io.holdfast.consensus.wire;

import io.holdfast.consensus.sbe.AppendAcceptedEncoder;
import io.holdfast.consensus.sbe.AppendEncoder;
import io.holdfast.consensus.sbe.AppendRejectedEncoder;
import io.holdfast.consensus.sbe.ChunkEncoder;
import io.holdfast.consensus.sbe.ChunkRequestEncoder;
import io.holdfast.consensus.sbe.HandoverEncoder;
import io.holdfast.consensus.sbe.LearnerProbeEncoder;
import io.holdfast.consensus.sbe.LearnerSubscriptionEncoder;
import io.holdfast.consensus.sbe.LearnerUpdateEncoder;
import io.holdfast.consensus.sbe.MessageHeaderEncoder;
import io.holdfast.consensus.sbe.ProbeEncoder;
import io.holdfast.consensus.sbe.RepairRequestEncoder;
import io.holdfast.consensus.sbe.RepairResponseEncoder;
import io.holdfast.consensus.sbe.SnapshotOfferEncoder;
import io.holdfast.consensus.sbe.SnapshotRefusalEncoder;
import io.holdfast.consensus.sbe.SnapshotRequestEncoder;
import io.holdfast.consensus.sbe.StatusEncoder;
import io.holdfast.consensus.sbe.VoteGrantedEncoder;
import io.holdfast.consensus.sbe.VoteRequestEncoder;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.link.Link;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each message and writes it to the member's link at once. A message to a closed or full link is dropped: the
 * protocol repeats it or times out.
 */
public final class Outbox {
    private static final int HEADER_LENGTH = MessageHeaderEncoder.ENCODED_LENGTH;

    private final @Nullable Link[] links;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final StatusEncoder status = new StatusEncoder();
    private final ProbeEncoder probe = new ProbeEncoder();
    private final AppendEncoder append = new AppendEncoder();
    private final AppendAcceptedEncoder accepted = new AppendAcceptedEncoder();
    private final AppendRejectedEncoder rejected = new AppendRejectedEncoder();
    private final VoteRequestEncoder voteRequest = new VoteRequestEncoder();
    private final VoteGrantedEncoder voteGranted = new VoteGrantedEncoder();
    private final HandoverEncoder handover = new HandoverEncoder();
    private final SnapshotRequestEncoder snapshotRequest = new SnapshotRequestEncoder();
    private final SnapshotOfferEncoder snapshotOffer = new SnapshotOfferEncoder();
    private final SnapshotRefusalEncoder snapshotRefusal = new SnapshotRefusalEncoder();
    private final ChunkRequestEncoder chunkRequest = new ChunkRequestEncoder();
    private final ChunkEncoder chunk = new ChunkEncoder();
    private final RepairRequestEncoder repairRequest = new RepairRequestEncoder();
    private final RepairResponseEncoder repairResponse = new RepairResponseEncoder();
    private final LearnerSubscriptionEncoder subscribe = new LearnerSubscriptionEncoder();
    private final LearnerUpdateEncoder learnerUpdate = new LearnerUpdateEncoder();
    private final LearnerProbeEncoder learnerProbe = new LearnerProbeEncoder();

    public Outbox(int memberCount) {
        links = new Link[memberCount];
    }

    public void setLink(int member, @Nullable Link link) {
        links[member] = link;
    }

    /** Tells whether {@code link} is the current one to a member. */
    public boolean isCurrent(Link link) {
        int member = link.getPeer().index();
        return member >= 0 && member < links.length && link.equals(links[member]);
    }

    public boolean isConnected(int member) {
        return links[member] != null;
    }

    /** Returns the bytes that wait for the member's socket, or the maximum if there is no link. */
    public int getQueuedBytes(int member) {
        Link link = links[member];
        return link == null ? Integer.MAX_VALUE : link.getQueuedBytes();
    }

    /** Returns the encoder to fill before {@link #broadcastStatus}. */
    public StatusEncoder startStatus() {
        return status.wrapAndApplyHeader(buffer, 0, header);
    }

    public void broadcastStatus() {
        broadcastMessage(StatusEncoder.BLOCK_LENGTH);
    }

    /** Returns the encoder to fill before {@link #sendProbe}. */
    public ProbeEncoder startProbe() {
        return probe.wrapAndApplyHeader(buffer, 0, header);
    }

    public void sendProbe(int member) {
        send(member, ProbeEncoder.BLOCK_LENGTH);
    }

    /** Returns the encoder to fill before {@link #sendAppend}. */
    public AppendEncoder startAppend() {
        return append.wrapAndApplyHeader(buffer, 0, header);
    }

    public boolean sendAppend(int member, DirectBuffer entries, int offset, int length) {
        return send(member, AppendEncoder.BLOCK_LENGTH, entries, offset, length);
    }

    public boolean sendAppendAccepted(int member, long term, long durableIndex, int streamId, int linkEpoch) {
        accepted.wrapAndApplyHeader(buffer, 0, header)
                .term(term)
                .durableIndex(durableIndex)
                .linkEpoch(linkEpoch)
                .streamId(streamId);
        return send(member, AppendAcceptedEncoder.BLOCK_LENGTH);
    }

    public void sendAppendRejected(int member, long term, long hintIndex, int streamId) {
        rejected.wrapAndApplyHeader(buffer, 0, header)
                .term(term)
                .hintIndex(hintIndex)
                .streamId(streamId);
        send(member, AppendRejectedEncoder.BLOCK_LENGTH);
    }

    public void sendVoteRequest(int member, long term, long lastTerm, long lastIndex, int linkEpoch) {
        voteRequest
                .wrapAndApplyHeader(buffer, 0, header)
                .term(term)
                .lastTerm(lastTerm)
                .lastIndex(lastIndex)
                .linkEpoch(linkEpoch);
        send(member, VoteRequestEncoder.BLOCK_LENGTH);
    }

    public void sendVoteGranted(int member, long term) {
        voteGranted.wrapAndApplyHeader(buffer, 0, header).term(term);
        send(member, VoteGrantedEncoder.BLOCK_LENGTH);
    }

    public boolean sendHandover(int member, long term, long lastIndex) {
        handover.wrapAndApplyHeader(buffer, 0, header).term(term).lastIndex(lastIndex);
        return send(member, HandoverEncoder.BLOCK_LENGTH);
    }

    public void sendSnapshotRequest(int member, long transferId, long minIndex) {
        snapshotRequest
                .wrapAndApplyHeader(buffer, 0, header)
                .transferId(transferId)
                .minIndex(minIndex);
        send(member, SnapshotRequestEncoder.BLOCK_LENGTH);
    }

    public void sendSnapshotOffer(int member, long term, long transferId, Snapshot snapshot) {
        ExpandableArrayBuffer manifest = new ExpandableArrayBuffer();
        int length = snapshot.encode(manifest, 0);
        snapshotOffer.wrapAndApplyHeader(buffer, 0, header).term(term).transferId(transferId);
        send(member, SnapshotOfferEncoder.BLOCK_LENGTH, manifest, 0, length);
    }

    public void sendSnapshotRefusal(int member, long transferId) {
        snapshotRefusal.wrapAndApplyHeader(buffer, 0, header).transferId(transferId);
        send(member, SnapshotRefusalEncoder.BLOCK_LENGTH);
    }

    public void sendChunkRequest(int member, long transferId, int extentIndex, long position, int length) {
        chunkRequest
                .wrapAndApplyHeader(buffer, 0, header)
                .transferId(transferId)
                .position(position)
                .extentIndex(extentIndex)
                .length(length);
        send(member, ChunkRequestEncoder.BLOCK_LENGTH);
    }

    /** Returns the encoder to fill before {@link #sendChunk}. */
    public ChunkEncoder startChunk() {
        return chunk.wrapAndApplyHeader(buffer, 0, header);
    }

    public void sendChunk(int member, DirectBuffer bytes, int length) {
        send(member, ChunkEncoder.BLOCK_LENGTH, bytes, 0, length);
    }

    public void sendRepairRequest(int member, long requestId, long firstIndex, long lastIndex, long term) {
        repairRequest
                .wrapAndApplyHeader(buffer, 0, header)
                .requestId(requestId)
                .firstIndex(firstIndex)
                .lastIndex(lastIndex)
                .term(term);
        send(member, RepairRequestEncoder.BLOCK_LENGTH);
    }

    public void sendRepairResponse(
            int member, long requestId, int result, long previousTerm, DirectBuffer entries, int length) {
        repairResponse
                .wrapAndApplyHeader(buffer, 0, header)
                .requestId(requestId)
                .previousTerm(previousTerm)
                .result((short) result);
        send(member, RepairResponseEncoder.BLOCK_LENGTH, entries, 0, length);
    }

    public void broadcastLearnerProbe(long nowNs) {
        learnerProbe.wrapAndApplyHeader(buffer, 0, header).probeTimeNs(nowNs);
        broadcastMessage(LearnerProbeEncoder.BLOCK_LENGTH);
    }

    public void sendSubscribe(int member, long previousIndex) {
        subscribe.wrapAndApplyHeader(buffer, 0, header).previousIndex(previousIndex);
        send(member, LearnerSubscriptionEncoder.BLOCK_LENGTH);
    }

    /** Returns the encoder to fill before {@link #sendLearnerUpdate}. */
    public LearnerUpdateEncoder startLearnerUpdate() {
        return learnerUpdate.wrapAndApplyHeader(buffer, 0, header);
    }

    public boolean sendLearnerUpdate(int learner, DirectBuffer entries, int offset, int length) {
        return send(learner, LearnerUpdateEncoder.BLOCK_LENGTH, entries, offset, length);
    }

    private void broadcastMessage(int blockLength) {
        for (int member = 0; member < links.length; member++) {
            send(member, blockLength);
        }
    }

    private boolean send(int member, int blockLength) {
        return send(member, blockLength, buffer, 0, 0);
    }

    private boolean send(int member, int blockLength, DirectBuffer body, int offset, int length) {
        Link link = links[member];
        if (link == null || !link.offer(buffer, 0, HEADER_LENGTH + blockLength, body, offset, length)) {
            return false;
        }
        link.flush();
        return true;
    }
}
