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
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldCopiesCommittedEncoder;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.QueryHeldProgressDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestBatchEncoder;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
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

    /**
     * A copy overtakes its predecessor while its session's Logon waits, once their gateway is silent for this long.
     * It also counts from the last commit in any node's first pass over that gateway's copies.
     */
    private static final long HANDOVER_TIMEOUT_NS = 400_000_000L;

    /** A holder that has further copies sends them within this time of a reply. */
    private static final long FORWARD_TIMEOUT_NS = 50_000_000L;

    private final Engine engine;
    private final Replica replica;
    private final Proposer proposer;
    private final GatewayLiveness liveness;
    private final BooleanSupplier mayCauseReports;
    private final ArrayDeque<PendingReply> pendingReplies = new ArrayDeque<>();
    private final LostPredecessorDetector lossDetector = new LostPredecessorDetector();
    private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
    private final RequestBatchEncoder batchEncoder = new RequestBatchEncoder();

    // By session.
    private final Long2LongHashMap proposalTimesNs = new Long2LongHashMap(Long.MIN_VALUE);

    // By gateway.
    private final Long2LongHashMap busyTimesNs = new Long2LongHashMap(Long.MIN_VALUE);

    private long leaderSinceNs;
    private long iterationNs;
    private long replyNs = Long.MIN_VALUE;

    private record PendingReply(long entryNumber, boolean isFirstPass, Reply reply) {}

    private enum Action {
        PROPOSE,
        /** The holder goes on with the next copy, and sends this one again in its next pass. */
        DEFER,
        /** The holder sends this copy again before any later one. */
        RETRY
    }

    private record Reply(long forwardId, int byteCount, BitSet deferredSessionIds, Consumer<DirectBuffer> receiver) {
        Reply(long forwardId, int byteCount, Consumer<DirectBuffer> receiver) {
            this(forwardId, byteCount, new BitSet(), receiver);
        }

        long getGatewayIndex() {
            return forwardId >>> Integer.SIZE;
        }

        void sendReply() {
            byte[] bitmap = deferredSessionIds.toByteArray();
            HeldCopiesCommittedEncoder reply = new HeldCopiesCommittedEncoder()
                    .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                    .forwardId(forwardId)
                    .byteCount(byteCount)
                    .putDeferredSessionIds(bitmap, 0, bitmap.length);
            receiver.accept(new UnsafeBuffer(reply.buffer(), 0, reply.limit()));
        }
    }

    CopyCommitter(
            Engine engine,
            Replica replica,
            Proposer proposer,
            GatewayLiveness liveness,
            BooleanSupplier mayCauseReports) {
        this.engine = engine;
        this.replica = replica;
        this.proposer = proposer;
        this.liveness = liveness;
        this.mayCauseReports = mayCauseReports;
        batchEncoder.wrapAndApplyHeader(batch, 0, new MessageHeaderEncoder()).clientId(SessionListener.NO_CLIENT);
    }

    /** Takes as many of the requests as fit in the next entry. {@code receiver} gets the HeldCopiesCommitted. */
    void commitCopies(CommitHeldCopiesDecoder forward, Consumer<DirectBuffer> receiver) {
        boolean canPropose = replica.isLeader() && engine.isVersionServed() && mayCauseReports.getAsBoolean();
        UnsafeBuffer requests = new UnsafeBuffer();
        forward.wrapRequests(requests);
        if (!canPropose) {
            new Reply(forward.forwardId(), 0, receiver).sendReply();
        } else if (areHeldRequests(requests)) {
            // Copies have no request numbers, so this field tells every replica their age.
            batchEncoder.firstRequestNumber(Math.max(0, forward.ageNs()));
            proposeRequests(forward.forwardId(), forward.previousPassAgeNs(), requests, receiver);
        } else {
            LOG.error("dropping {} bytes of copies that are no valid HeldRequests", requests.capacity());
            new Reply(forward.forwardId(), requests.capacity(), receiver).sendReply();
        }
    }

    private void proposeRequests(
            long forwardId, long previousPassAgeNs, DirectBuffer requests, Consumer<DirectBuffer> receiver) {
        int batchLength = BATCH_HEADER_LENGTH;
        int byteCount = 0;
        // The holders of a gateway's copies forward the same ones, which only the engine can tell apart.
        boolean isGatewayInFlight = pendingReplies.stream()
                .anyMatch(pending -> pending.reply().getGatewayIndex() == forwardId >>> Integer.SIZE);
        // For each logonId, the number after its last request in the batch.
        Long2LongHashMap nextSeqNums = new Long2LongHashMap(0);
        BitSet deferredSessionIds = new BitSet();
        for (UnsafeBuffer request : Messages.splitItems(requests)) {
            int itemLength = LENGTH_PREFIX_SIZE + request.capacity();
            if (!engine.getSessions().isHeldRequestSettled(request)) {
                if (isGatewayInFlight || batchLength + itemLength > proposer.getMaxCommandLength()) {
                    break;
                }
                MessageHeaderDecoder header = new MessageHeaderDecoder();
                HeldRequestDecoder held = new HeldRequestDecoder().wrapAndApplyHeader(request, 0, header);
                OrderRequestDecoder order = new OrderRequestDecoder()
                        .wrapAndApplyHeader(request, held.limit() + HeldRequestDecoder.requestHeaderLength(), header);
                Action action = nextSeqNums.get(held.logonId()) == held.firstSeqNum()
                        ? Action.PROPOSE
                        : selectAction(request, order, forwardId >>> Integer.SIZE, previousPassAgeNs);
                if (action == Action.RETRY) {
                    break;
                }
                if (action == Action.DEFER) {
                    deferredSessionIds.set(order.sessionId());
                } else {
                    proposalTimesNs.put(order.sessionId(), iterationNs);
                    if (held.firstSeqNum() != Messages.UNORDERED_FIRST_SEQ_NUM) {
                        nextSeqNums.put(held.logonId(), order.inboundSeqNum() + 1);
                    }
                    batchLength = Messages.putItem(batch, batchLength, request, 0, request.capacity());
                    requireStoredOutcome(order, batchLength - request.capacity() + order.offset());
                }
            }
            byteCount += itemLength;
        }
        if (batchLength == BATCH_HEADER_LENGTH) {
            new Reply(forwardId, byteCount, deferredSessionIds, receiver).sendReply();
        } else if (proposer.appendCommand(finishBatch(batchLength), 0, batchLength)) {
            pendingReplies.add(new PendingReply(
                    proposer.getGatheredEntryNumber(),
                    previousPassAgeNs < 0,
                    new Reply(forwardId, byteCount, deferredSessionIds, receiver)));
        } else {
            new Reply(forwardId, 0, receiver).sendReply();
        }
    }

    void sendDueReplies(long nowNs) {
        iterationNs = nowNs;
        leaderSinceNs = replica.isLeader() ? leaderSinceNs : nowNs;
        while (!pendingReplies.isEmpty()
                && proposer.isSettled(pendingReplies.element().entryNumber())) {
            PendingReply pending = pendingReplies.remove();
            Reply reply = pending.reply();
            if (pending.isFirstPass()) {
                busyTimesNs.put(reply.getGatewayIndex(), nowNs);
            }
            replyNs = nowNs;
            reply.sendReply();
        }
    }

    boolean isCommittingCopies() {
        return !pendingReplies.isEmpty() || replyNs > iterationNs - FORWARD_TIMEOUT_NS;
    }

    void onProgressQueried(QueryHeldProgressDecoder query) {
        if (query.areAllCopiesForwarded() == Flag.TRUE) {
            lossDetector.onAllCopiesForwarded(query.gatewayIndex(), iterationNs);
        }
    }

    /** The entries of a lost leadership count as settled, although they may never commit. */
    void dropReplies() {
        pendingReplies.clear();
    }

    private Action selectAction(
            DirectBuffer request, OrderRequestDecoder order, long gatewayIndex, long previousPassAgeNs) {
        if (!engine.getSessions().lacksHeldPredecessor(request)) {
            return Action.PROPOSE;
        }
        int ownerClientId = engine.getSessions().findHeldPredecessorOwner(request);
        long silenceNs = ownerClientId < 0 || ownerClientId >= liveness.getGatewayCount()
                ? Long.MAX_VALUE
                : liveness.getSilenceNs(ownerClientId);
        if (silenceNs < HANDOVER_TIMEOUT_NS) {
            return Action.RETRY;
        }
        int sessionId = order.sessionId();
        boolean isLogonWaiting = engine.getSessions().isLogonWaiting(sessionId);
        long progressNs = Math.max(leaderSinceNs, proposalTimesNs.get(sessionId));
        boolean hasPassedWithoutProgress = previousPassAgeNs >= 0 && iterationNs - progressNs > previousPassAgeNs;
        if (ownerClientId < 0
                && lossDetector.recordCopy(gatewayIndex, order, progressNs, previousPassAgeNs, iterationNs)) {
            return Action.PROPOSE;
        }
        if (!(isLogonWaiting && hasPassedWithoutProgress)) {
            return Action.DEFER;
        }
        long idleNs = iterationNs - Math.max(leaderSinceNs, busyTimesNs.get(gatewayIndex));
        return idleNs >= HANDOVER_TIMEOUT_NS ? Action.PROPOSE : Action.RETRY;
    }

    /** A copy's gateway is cut off or down, and would miss an unstored outcome. {@code batchOffset} is that of the order's block. */
    private void requireStoredOutcome(OrderRequestDecoder order, int batchOffset) {
        if (order.refusal() == Reason.STORAGE_BUDGET
                && Messages.hasUnstoredAnswer(order.requestType(), order.refusal())
                && !engine.getVenue().getStorageQuota().isRestricted(order.sessionId())) {
            new OrderRequestEncoder().wrap(batch, batchOffset).refusal(Reason.NONE);
        }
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
