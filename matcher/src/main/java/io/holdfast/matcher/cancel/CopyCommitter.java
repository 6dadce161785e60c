package io.holdfast.matcher.cancel;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.engine.Engine;
import io.holdfast.engine.MessageValidator;
import io.holdfast.engine.session.SessionListener;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.link.MalformedMessageException;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommitHeldCopiesDecoder;
import io.holdfast.protocol.sbe.HeldCopiesCommittedEncoder;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RequestBatchEncoder;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Proposes the forwarded copies that the engine has not applied, and confirms them after their commit. */
final class CopyCommitter {
    private static final int BATCH_HEADER_LENGTH =
            HEADER_LENGTH + RequestBatchEncoder.BLOCK_LENGTH + RequestBatchEncoder.requestsHeaderLength();

    /** A leader that commits nothing gets each forward again and again. */
    private static final int MAX_PENDING_REPLIES = 64;

    /** A copy overtakes an earlier one of its session only when the gateway that has both is silent for this long. */
    private static final long OWNER_TIMEOUT_NS = 1_000_000_000L;

    private final Engine engine;
    private final Replica replica;
    private final Proposer proposer;
    private final GatewayLiveness liveness;
    private final ArrayDeque<PendingReply> pendingReplies = new ArrayDeque<>();
    private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();

    private record PendingReply(long entryNumber, long forwardId, int byteCount, Consumer<DirectBuffer> receiver) {
        void sendReply() {
            UnsafeBuffer reply = new UnsafeBuffer(new byte[HEADER_LENGTH + HeldCopiesCommittedEncoder.BLOCK_LENGTH]);
            new HeldCopiesCommittedEncoder()
                    .wrapAndApplyHeader(reply, 0, new MessageHeaderEncoder())
                    .forwardId(forwardId)
                    .byteCount(byteCount);
            receiver.accept(reply);
        }
    }

    CopyCommitter(Engine engine, Replica replica, Proposer proposer, GatewayLiveness liveness) {
        this.engine = engine;
        this.replica = replica;
        this.proposer = proposer;
        this.liveness = liveness;
        new RequestBatchEncoder()
                .wrapAndApplyHeader(batch, 0, new MessageHeaderEncoder())
                .clientId(SessionListener.NO_CLIENT);
    }

    /** Takes as many of the requests as fit in the next entry. {@code receiver} gets the HeldCopiesCommitted. */
    void commitCopies(CommitHeldCopiesDecoder forward, Consumer<DirectBuffer> receiver) {
        boolean canPropose =
                replica.isLeader() && engine.isVersionServed() && pendingReplies.size() < MAX_PENDING_REPLIES;
        int batchLength = BATCH_HEADER_LENGTH;
        int byteCount = 0;
        Long2LongHashMap nextSeqNums = new Long2LongHashMap(0);
        for (UnsafeBuffer request : canPropose ? splitRequests(forward) : List.<UnsafeBuffer>of()) {
            int itemLength = LENGTH_PREFIX_SIZE + request.capacity();
            if (!engine.isHeldRequestSettled(request)) {
                if (batchLength + itemLength > proposer.getMaxCommandLength()
                        || awaitsPredecessor(request, nextSeqNums)) {
                    break;
                }
                batchLength = Messages.putItem(batch, batchLength, request, 0, request.capacity());
            }
            byteCount += itemLength;
        }
        if (batchLength == BATCH_HEADER_LENGTH) {
            new PendingReply(0, forward.forwardId(), byteCount, receiver).sendReply();
        } else if (proposer.appendCommand(finishBatch(batchLength), 0, batchLength)) {
            pendingReplies.add(
                    new PendingReply(proposer.getGatheredEntryNumber(), forward.forwardId(), byteCount, receiver));
        } else {
            new PendingReply(0, forward.forwardId(), 0, receiver).sendReply();
        }
    }

    void sendDueReplies() {
        while (!pendingReplies.isEmpty()
                && proposer.isSettled(pendingReplies.element().entryNumber())) {
            pendingReplies.remove().sendReply();
        }
    }

    /** The entries of a lost leadership count as settled, although they may never commit. */
    void dropReplies() {
        pendingReplies.clear();
    }

    /** {@code nextSeqNums} follows the batch: for each logonId, the number after its last request. */
    private boolean awaitsPredecessor(DirectBuffer request, Long2LongHashMap nextSeqNums) {
        MessageHeaderDecoder header = new MessageHeaderDecoder();
        HeldRequestDecoder held = new HeldRequestDecoder().wrapAndApplyHeader(request, 0, header);
        long seqNum = new OrderRequestDecoder()
                .wrapAndApplyHeader(request, held.limit() + HeldRequestDecoder.requestHeaderLength(), header)
                .inboundSeqNum();
        if (nextSeqNums.put(held.logonId(), seqNum + 1) == held.firstSeqNum()) {
            return false;
        }
        int ownerClientId = engine.findHeldPredecessorOwner(request);
        return ownerClientId >= 0
                && ownerClientId < liveness.getGatewayCount()
                && liveness.getSilenceNs(ownerClientId) < OWNER_TIMEOUT_NS;
    }

    private List<UnsafeBuffer> splitRequests(CommitHeldCopiesDecoder forward) {
        UnsafeBuffer requests = new UnsafeBuffer();
        forward.wrapRequests(requests);
        batch.putBytes(BATCH_HEADER_LENGTH, requests, 0, requests.capacity());
        int length = BATCH_HEADER_LENGTH + requests.capacity();
        if (MessageValidator.isValidCommand(finishBatch(length), 0, length)) {
            List<UnsafeBuffer> items = Messages.splitItems(requests);
            if (items.stream().allMatch(item -> Messages.getTemplateId(item, 0) == HeldRequestDecoder.TEMPLATE_ID)) {
                return items;
            }
        }
        throw new MalformedMessageException("forwardId " + forward.forwardId() + " has an item that is no HeldRequest");
    }

    private DirectBuffer finishBatch(int length) {
        batch.putInt(BATCH_HEADER_LENGTH - RequestBatchEncoder.requestsHeaderLength(), length - BATCH_HEADER_LENGTH);
        return batch;
    }
}
