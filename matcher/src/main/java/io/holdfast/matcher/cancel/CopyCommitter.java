package io.holdfast.matcher.cancel;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.engine.Engine;
import io.holdfast.engine.MessageValidator;
import io.holdfast.engine.session.SessionListener;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommitHeldCopiesDecoder;
import io.holdfast.protocol.sbe.HeldCopiesCommittedEncoder;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RequestBatchEncoder;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Proposes the forwarded copies that the engine has not applied, and confirms them after their commit. */
final class CopyCommitter {
    private static final Logger LOG = LoggerFactory.getLogger(CopyCommitter.class);
    private static final int BATCH_HEADER_LENGTH =
            HEADER_LENGTH + RequestBatchEncoder.BLOCK_LENGTH + RequestBatchEncoder.requestsHeaderLength();

    /** A leader that commits nothing gets each forward again and again. */
    private static final int MAX_PENDING_REPLIES = 64;

    /** A copy overtakes an earlier one of its session only when the gateway that has both is silent for this long. */
    private static final long OWNER_TIMEOUT_NS = 10_000_000_000L;

    private final Engine engine;
    private final Replica replica;
    private final Proposer proposer;
    private final GatewayLiveness liveness;
    private final ArrayDeque<PendingReply> pendingReplies = new ArrayDeque<>();
    private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();

    private record PendingReply(long entryNumber, Reply reply) {}

    private record Reply(long forwardId, int byteCount, Consumer<DirectBuffer> receiver) {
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
        UnsafeBuffer requests = new UnsafeBuffer();
        forward.wrapRequests(requests);
        if (!canPropose) {
            new Reply(forward.forwardId(), 0, receiver).sendReply();
        } else if (areHeldRequests(requests)) {
            proposeRequests(forward.forwardId(), requests, receiver);
        } else {
            LOG.error("dropping {} bytes of copies that are no valid HeldRequests", requests.capacity());
            new Reply(forward.forwardId(), requests.capacity(), receiver).sendReply();
        }
    }

    private void proposeRequests(long forwardId, DirectBuffer requests, Consumer<DirectBuffer> receiver) {
        int batchLength = BATCH_HEADER_LENGTH;
        int byteCount = 0;
        Long2LongHashMap nextSeqNums = new Long2LongHashMap(0);
        for (UnsafeBuffer request : Messages.splitItems(requests)) {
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
            new Reply(forwardId, byteCount, receiver).sendReply();
        } else if (proposer.appendCommand(finishBatch(batchLength), 0, batchLength)) {
            pendingReplies.add(
                    new PendingReply(proposer.getGatheredEntryNumber(), new Reply(forwardId, byteCount, receiver)));
        } else {
            new Reply(forwardId, 0, receiver).sendReply();
        }
    }

    void sendDueReplies() {
        while (!pendingReplies.isEmpty()
                && proposer.isSettled(pendingReplies.element().entryNumber())) {
            pendingReplies.remove().reply().sendReply();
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

    private boolean areHeldRequests(DirectBuffer requests) {
        batch.putBytes(BATCH_HEADER_LENGTH, requests, 0, requests.capacity());
        int length = BATCH_HEADER_LENGTH + requests.capacity();
        return MessageValidator.isValidCommand(finishBatch(length), 0, length)
                && Messages.splitItems(requests).stream()
                        .allMatch(item -> Messages.getTemplateId(item, 0) == HeldRequestDecoder.TEMPLATE_ID);
    }

    private DirectBuffer finishBatch(int length) {
        batch.putInt(BATCH_HEADER_LENGTH - RequestBatchEncoder.requestsHeaderLength(), length - BATCH_HEADER_LENGTH);
        return batch;
    }
}
