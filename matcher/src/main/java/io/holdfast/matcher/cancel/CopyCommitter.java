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

    /** A copy overtakes an earlier one of its session only when the gateway that has both is silent for this long. */
    private static final long OWNER_TIMEOUT_NS = 10_000_000_000L;

    /**
     * The same while the Logon of any of that gateway's sessions waits, because a holder forwards their copies in one queue.
     * It also counts from the last commit of any node's copies of that gateway.
     */
    private static final long HANDOVER_TIMEOUT_NS = 400_000_000L;

    /** A waiting Logon repeats its query every 10 ms. */
    private static final long QUERY_TIMEOUT_NS = 150_000_000L;

    private final Engine engine;
    private final Replica replica;
    private final Proposer proposer;
    private final GatewayLiveness liveness;
    private final ArrayDeque<PendingReply> pendingReplies = new ArrayDeque<>();
    private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();

    // By gateway.
    private final Long2LongHashMap busyTimesNs = new Long2LongHashMap(Long.MIN_VALUE);
    private final Long2LongHashMap queryTimesNs = new Long2LongHashMap(Long.MIN_VALUE);

    private long leaderSinceNs;
    private long iterationNs;

    private record PendingReply(long entryNumber, Reply reply) {}

    private record Reply(long forwardId, int byteCount, Consumer<DirectBuffer> receiver) {
        long getGatewayIndex() {
            return forwardId >>> Integer.SIZE;
        }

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
        boolean canPropose = replica.isLeader() && engine.isVersionServed();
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
        // The holders of a gateway's copies forward the same ones, which only the engine can tell apart.
        boolean isGatewayInFlight = pendingReplies.stream()
                .anyMatch(pending -> pending.reply().getGatewayIndex() == forwardId >>> Integer.SIZE);
        Long2LongHashMap nextSeqNums = new Long2LongHashMap(0);
        for (UnsafeBuffer request : Messages.splitItems(requests)) {
            int itemLength = LENGTH_PREFIX_SIZE + request.capacity();
            if (!engine.getSessions().isHeldRequestSettled(request)) {
                if (isGatewayInFlight
                        || batchLength + itemLength > proposer.getMaxCommandLength()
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

    void sendDueReplies(long nowNs) {
        iterationNs = nowNs;
        leaderSinceNs = replica.isLeader() ? leaderSinceNs : nowNs;
        while (!pendingReplies.isEmpty()
                && proposer.isSettled(pendingReplies.element().entryNumber())) {
            Reply reply = pendingReplies.remove().reply();
            busyTimesNs.put(reply.getGatewayIndex(), nowNs);
            reply.sendReply();
        }
    }

    /** Takes note that a Logon waits for the copies of {@code gatewayIndex}. */
    void onProgressQueried(int gatewayIndex) {
        queryTimesNs.put(gatewayIndex, iterationNs);
    }

    /** The entries of a lost leadership count as settled, although they may never commit. */
    void dropReplies() {
        pendingReplies.clear();
    }

    /** {@code nextSeqNums} follows the batch: for each logonId, the number after its last request. */
    private boolean awaitsPredecessor(DirectBuffer request, Long2LongHashMap nextSeqNums) {
        MessageHeaderDecoder header = new MessageHeaderDecoder();
        HeldRequestDecoder held = new HeldRequestDecoder().wrapAndApplyHeader(request, 0, header);
        OrderRequestDecoder order = new OrderRequestDecoder()
                .wrapAndApplyHeader(request, held.limit() + HeldRequestDecoder.requestHeaderLength(), header);
        if (nextSeqNums.put(held.logonId(), order.inboundSeqNum() + 1) == held.firstSeqNum()) {
            return false;
        }
        int ownerClientId = engine.getSessions().findHeldPredecessorOwner(request);
        if (ownerClientId < 0 || ownerClientId >= liveness.getGatewayCount()) {
            return false;
        }
        long silenceNs = liveness.getSilenceNs(ownerClientId);
        long idleNs = iterationNs - Math.max(leaderSinceNs, busyTimesNs.get(ownerClientId));
        boolean isLogonWaiting = queryTimesNs.get(ownerClientId) > iterationNs - QUERY_TIMEOUT_NS
                || engine.getSessions().isHandoverRequired(order.sessionId());
        return Math.min(silenceNs, idleNs) < HANDOVER_TIMEOUT_NS || (silenceNs < OWNER_TIMEOUT_NS && !isLogonWaiting);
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
