package io.holdfast.engine.session;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntIntConsumer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Admits each request once, whether its original, a copy or the broker's resend comes first. A request's identity is its
 * session, its inbound MsgSeqNum, and the numbering between two resets to which that belongs. See journal/decisions/held-cancels.md.
 */
public final class HeldRequestTable {
    /** In place of a maxOrderId: the request has been applied before. */
    public static final long SETTLED = -1;

    /** The maxOrderId of a request that no later one of its session has overtaken. */
    private static final long IN_ORDER = Long.MAX_VALUE;

    /** The last epoch whose remaining numbers have become a range. */
    private static final int ENDED_EPOCH = 0;

    /** The number after the last held request until the gateway's records reach it, else 0. */
    private static final int RAISED_SEQ_NUM = 1;

    /** What NEXT_INBOUND_SEQ_NUM would be without the held requests, while RAISED_SEQ_NUM is not 0. */
    private static final int UNRAISED_SEQ_NUM = 2;

    /** The inbound numbers of the epochs up to this one were given out again by a reset. */
    private static final int RESET_EPOCH = 3;

    private static final int COLUMN_COUNT = 4;

    private final SessionTable sessions;
    private final IntToLongFunction addBarrier;
    private final IntIntConsumer resetListener;
    private final LongTable rows;

    /** By session: its lowest uncommitted inbound number at the last close of the day in its epoch, or 0. */
    private final LongTable seqNumsAtClose;

    private final UnsettledRanges ranges;
    private final LostEpochs lostEpochs;
    private final AppliedSeqNums appliedSeqNums;
    private final AppliedRefusals appliedRefusals;

    /** The sessions whose RAISED_SEQ_NUM is not 0, so that the order path need not read their rows. */
    private final BitSet raisedSessions = new BitSet();

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final HeldRequestDecoder held = new HeldRequestDecoder();
    private final OrderRequestDecoder request = new OrderRequestDecoder();
    private final OrderRequestEncoder requestEditor = new OrderRequestEncoder();
    private final UnsafeBuffer requestBuffer = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);

    /**
     * Creates the table.
     *
     * @param addBarrier takes a session that goes on without some requests, and returns their maxOrderId
     * @param resetListener takes a session and the last epoch before its sequence reset
     */
    public HeldRequestTable(
            StateMemory memory, SessionTable sessions, IntToLongFunction addBarrier, IntIntConsumer resetListener) {
        this.resetListener = resetListener;
        this.sessions = sessions;
        this.addBarrier = addBarrier;
        rows = new LongTable(memory, "held-requests.sessions", COLUMN_COUNT);
        ranges = new UnsettledRanges(memory);
        lostEpochs = new LostEpochs(memory);
        appliedSeqNums = new AppliedSeqNums(memory, "held-requests.applied");
        appliedRefusals = new AppliedRefusals(memory);
        seqNumsAtClose = new LongTable(memory, "held-requests.closes", 1);
        IntStream.range(0, sessions.getSessionCount())
                .filter(sessionId -> rows.getFlag(sessionId, RAISED_SEQ_NUM))
                .forEach(raisedSessions::set);
    }

    /** Tells whether the HeldRequest {@code message} can never be admitted, also by a replica that is further ahead. */
    public boolean isSettled(DirectBuffer message) {
        loadRequest(message, 0);
        if (isUnorderedRefusal()) {
            return request.sessionEpoch() <= sessions.getEpoch(request.sessionId()) && isUnorderedRefusalSettled();
        }
        return request.sessionEpoch() <= sessions.getEpoch(request.sessionId())
                && !isInOrder()
                && !isFirstOfLostEpoch()
                && findRange() == UnsettledRanges.NONE;
    }

    /** Returns the gateway that may yet submit a held request that precedes {@code message}, or NO_CLIENT. */
    public int findPredecessorOwner(DirectBuffer message) {
        return lacksPredecessor(message) && sessions.mayHaveUncommittedRecords(request.sessionId())
                ? sessions.getOwnerClientId(request.sessionId())
                : SessionListener.NO_CLIENT;
    }

    /** Tells whether some node may yet bring a held request that precedes {@code message}. */
    public boolean lacksPredecessor(DirectBuffer message) {
        int sessionId = loadRequest(message, 0).sessionId();
        boolean hasGap = isInOrder() && held.firstSeqNum() > sessions.rows.getNextInboundSeqNum(sessionId);
        return hasGap && (sessions.mayHaveUncommittedRecords(sessionId) || sessions.mayHaveHeldRequests(sessionId));
    }

    /** Copies the HeldRequest at {@code offset} for {@link #admitLoadedRequest}, and returns its OrderRequest. */
    public OrderRequestDecoder loadRequest(DirectBuffer buffer, int offset) {
        held.wrapAndApplyHeader(buffer, offset, header).getRequest(requestBuffer, 0, requestBuffer.capacity());
        return request.wrapAndApplyHeader(requestBuffer, 0, header);
    }

    /** For the rules of cluster version 2: tells whether the session has passed the request's number. */
    public boolean isLoadedRequestOvertaken() {
        int sessionId = request.sessionId();
        return isKnownSession()
                && request.sessionEpoch() != sessions.getEpoch(sessionId)
                && (request.sessionEpoch() <= rows.getValue(sessionId, RESET_EPOCH)
                        || request.inboundSeqNum() < getUnraisedSeqNum(sessionId));
    }

    /** Tells whether the request may have been resent under cluster version 2, which kept no exact record of that. */
    public boolean mayLoadedRequestBeResent() {
        long range = findRange();
        return range != UnsettledRanges.NONE && request.inboundSeqNum() >= ranges.getFirstResentSeqNum(range);
    }

    /** Tells whether the day closed between the request and the Logon that overtook it. */
    public boolean doesLoadedRequestPrecedeClose() {
        return ranges.precedesClose(findRange());
    }

    /** Returns the highest OrderID that the request may affect, or {@link #SETTLED}. */
    public long admitLoadedRequest() {
        if (isUnorderedRefusal()) {
            return admitUnorderedRefusal();
        }
        int sessionId = request.sessionId();
        long seqNum = request.inboundSeqNum();
        long maxOrderId = IN_ORDER;
        long numbering = UnsettledRanges.CURRENT_NUMBERING;
        if (held.orderId() == Messages.NO_NOTICE_ORDER_ID
                && sessions.version.isAtLeast(ClusterVersion.V6)
                && !isInOrder()) {
            if (request.sessionEpoch() > getResetEpoch(sessionId)) {
                // The broker resends it, or gap-fills it and trusts a status answer.
                return SETTLED;
            }
            if (request.sessionEpoch() != getResetEpoch(sessionId)
                    || sessions.logonHistory.getResetLogonSeqNum(sessionId) == 0
                    || request.refusal() == Reason.BUSINESS_REJECTED) {
                // The broker may have given it up before a scheduled reset, or by 141=Y. Or its reject is fenced.
                requestEditor.wrap(requestBuffer, HEADER_LENGTH).refusal(Reason.EXPIRED);
            }
        }
        if (isFallbackOfUnfencedReject()) {
            return SETTLED;
        }
        if (isFirstOfLostEpoch()) {
            long range = ranges.addRange(
                    sessionId,
                    request.sessionEpoch(),
                    held.logonId(),
                    1,
                    Long.MAX_VALUE,
                    lostEpochs.getMaxOrderId(sessionId));
            ranges.setHistory(range, /* precedesClose= */ false, appliedSeqNums, sessionId);
            if (remembersRefusals()) {
                appliedRefusals.clearRange(range);
            }
        }
        if (isInOrder()) {
            raiseInboundSeqNum(sessionId, seqNum + 1);
        } else {
            long range = findRange();
            if (range == UnsettledRanges.NONE) {
                return SETTLED;
            }
            boolean isApplied = ranges.isApplied(range, seqNum);
            numbering = ranges.getNumbering(range, rows.getValue(sessionId, RESET_EPOCH));
            maxOrderId = ranges.settleNumbers(sessionId, range, held.firstSeqNum(), seqNum);
            if (isApplied && !mayRefusalCorrectResend()) {
                return SETTLED;
            }
        }
        if (Messages.isRefusedByGateway(request.refusal())) {
            // Its reject may be lost with its gateway, so a resend still needs an answer.
            return maxOrderId;
        }
        // Nothing tells whether a lost Logon has reset the numbers.
        if (!isOfLostEpoch()) {
            markApplied(request, held.logonId(), numbering);
        }
        boolean isCurrentNumbering = !isOfLostEpoch() && request.sessionEpoch() > rows.getValue(sessionId, RESET_EPOCH);
        if (isCurrentNumbering) {
            if (isAppliedResend(request)) {
                return SETTLED;
            }
            markIfResent(request);
            appliedSeqNums.addSeqNum(sessionId, seqNum, getUnraisedSeqNum(sessionId));
        }
        if (request.sessionEpoch() != sessions.getEpoch(sessionId)) {
            // The report answers no lower number of the current connection, and after a reset none at all.
            requestEditor
                    .wrap(requestBuffer, HEADER_LENGTH)
                    .inboundSeqNum(isCurrentNumbering && isVersion3Active() ? -seqNum : 0);
        }
        return maxOrderId;
    }

    /** Takes note of an original with PossDupFlag that has used up its inbound number, and tells whether to apply it. */
    public boolean admitResend(OrderRequestDecoder order) {
        boolean isRepeat = isAppliedResend(order);
        markIfResent(order);
        markApplied(order, sessions.rows.getLogonId(order.sessionId()), UnsettledRanges.CURRENT_NUMBERING);
        return !isRepeat;
    }

    /** Takes note of any original that has used up its inbound number. It follows {@link #admitResend}. */
    public void onOriginalAdmitted(int sessionId, long inboundSeqNum) {
        if (raisedSessions.get(sessionId)) {
            // A copy may have fenced an earlier query, so the broker may yet have to resend this request too.
            appliedSeqNums.addSeqNum(sessionId, inboundSeqNum, rows.getValue(sessionId, UNRAISED_SEQ_NUM));
        }
    }

    /** Writes the data field {@code appliedSeqNums} of a SessionState, and returns its length with the prefix. */
    public int encodeAppliedSeqNums(int sessionId, MutableDirectBuffer buffer, int offset) {
        int length = sessions.getEpoch(sessionId) == 0 || sessions.isResetDeferred(sessionId)
                ? 0
                : appliedSeqNums.encodeBitmap(
                        sessionId,
                        sessions.rows.getNextInboundSeqNum(sessionId),
                        buffer,
                        offset + Messages.LENGTH_PREFIX_SIZE,
                        Messages.MAX_APPLIED_SEQ_NUMS_LENGTH);
        buffer.putInt(offset, length);
        return Messages.LENGTH_PREFIX_SIZE + length;
    }

    /** Returns the last epoch whose inbound numbering a reset has ended, even a provisional one. */
    public int getResetEpoch(int sessionId) {
        if (sessions.getEpoch(sessionId) == 0) {
            return 0;
        }
        return sessions.isResetDeferred(sessionId)
                ? sessions.getEpoch(sessionId) - 1
                : (int) rows.getValue(sessionId, RESET_EPOCH);
    }

    public void prefetchSession(int sessionId, int round, PrefetchQueue queue) {
        sessions.rows.prefetchLogonId(sessionId, queue);
        rows.prefetchRow(sessionId, queue);
        ranges.prefetchSession(sessionId, queue);
        appliedSeqNums.prefetchBitmap(sessionId, round, queue);
    }

    /** Admits the held requests of the connections up to {@code lastUsedEpoch} whose Logons a forced recovery has lost. */
    public void onDataLost(long lastUsedEpoch) {
        for (int sessionId = 0;
                sessions.version.isAtLeast(ClusterVersion.V4) && sessionId < sessions.getSessionCount();
                sessionId++) {
            if (sessions.getEpoch(sessionId) > 0) {
                lostEpochs.setEpochs(
                        sessionId,
                        sessions.getEpoch(sessionId) + 1L,
                        lastUsedEpoch + 1,
                        addBarrier.applyAsLong(sessionId));
            }
        }
    }

    public void onDayClosed() {
        for (int sessionId = 0; isVersion3Active() && sessionId < sessions.getSessionCount(); sessionId++) {
            seqNumsAtClose.setValue(sessionId, 0, getUnraisedSeqNum(sessionId));
        }
    }

    /** A replace that was refused under overload may precede earlier requests of its session, so it uses up no inbound number. */
    private long admitUnorderedRefusal() {
        if (isUnorderedRefusalSettled()) {
            return SETTLED;
        }
        int sessionId = request.sessionId();
        if (isOfCurrentConnection()) {
            if (remembersRefusals()) {
                appliedRefusals.addToSession(sessionId, request.inboundSeqNum(), getUnraisedSeqNum(sessionId));
            }
            return IN_ORDER;
        }
        long range = findLastRange();
        if (remembersRefusals()) {
            appliedRefusals.addToRange(range, request.inboundSeqNum());
        }
        return ranges.getMaxOrderId(range);
    }

    private boolean isUnorderedRefusalSettled() {
        int sessionId = request.sessionId();
        long seqNum = request.inboundSeqNum();
        if (isOfCurrentConnection()) {
            return remembersRefusals()
                    && appliedRefusals.isAppliedInSession(sessionId, seqNum, getUnraisedSeqNum(sessionId));
        }
        long range = findLastRange();
        return range == UnsettledRanges.NONE
                || (remembersRefusals() && appliedRefusals.isAppliedInRange(range, seqNum));
    }

    /** Earlier versions recognize the repeat of such a refusal only by its ClOrdID, which a close can free. */
    private boolean remembersRefusals() {
        return sessions.version.isAtLeast(ClusterVersion.V6);
    }

    /** A new order whose reject was never written is answered only once a reset has fenced the record of that reject. */
    private boolean isFallbackOfUnfencedReject() {
        return held.orderId() == Messages.NO_NOTICE_ORDER_ID
                && request.refusal() == Reason.BUSINESS_REJECTED
                && request.requestType() == RequestType.NEW_ORDER
                && sessions.version.isAtLeast(ClusterVersion.V6);
    }

    private boolean isUnorderedRefusal() {
        return held.firstSeqNum() == Messages.UNORDERED_FIRST_SEQ_NUM && request.refusal() == Reason.BUSINESS_REJECTED;
    }

    private boolean isVersion3Active() {
        return sessions.version.isAtLeast(ClusterVersion.V3);
    }

    /** The resend may have found no order, because it named an earlier refusal whose record was unreachable too. */
    private boolean mayRefusalCorrectResend() {
        return request.refusal() == Reason.BUSINESS_REJECTED && sessions.version.isAtLeast(ClusterVersion.V5);
    }

    private boolean dropsUnjournaledCopies() {
        return sessions.version.isAtLeast(ClusterVersion.V5);
    }

    private void markApplied(OrderRequestDecoder order, long logonId, long numbering) {
        if (isVersion3Active()) {
            int sessionId = order.sessionId();
            ranges.markApplied(
                    sessionId, logonId, numbering, rows.getValue(sessionId, RESET_EPOCH), order.inboundSeqNum());
        }
    }

    private void markIfResent(OrderRequestDecoder order) {
        if (order.possDupRaw() == Flag.TRUE.value() && !isVersion3Active()) {
            ranges.markResent(order.sessionId(), rows.getValue(order.sessionId(), RESET_EPOCH), order.inboundSeqNum());
        }
    }

    private void setRaisedSeqNum(int sessionId, long seqNum) {
        rows.setValue(sessionId, RAISED_SEQ_NUM, seqNum);
        raisedSessions.set(sessionId, seqNum != 0);
    }

    private boolean isAppliedResend(OrderRequestDecoder order) {
        return order.possDupRaw() == Flag.TRUE.value()
                && appliedSeqNums.containsSeqNum(order.sessionId(), order.inboundSeqNum());
    }

    /** The broker may have to resend these requests together with an earlier one, but they have their outcomes. */
    void onRequestsRefused(int sessionId, long firstSeqNum, long refusedBits) {
        if (firstSeqNum > 0 && firstSeqNum <= SessionNumbering.MAX_SEQ_NUM && refusedBits != 0) {
            appliedSeqNums.addSeqNums(sessionId, firstSeqNum, refusedBits, getUnraisedSeqNum(sessionId));
        }
    }

    void prefetchForRecord(int sessionId, PrefetchQueue queue) {
        rows.prefetchCell(sessionId, RAISED_SEQ_NUM, queue);
        appliedSeqNums.prefetchRow(sessionId, queue);
    }

    void onInboundRecorded(int sessionId, long nextInboundSeqNum) {
        appliedSeqNums.clearIfBelow(sessionId, nextInboundSeqNum);
        if (rows.getFlag(sessionId, RAISED_SEQ_NUM)) {
            rows.raiseValue(sessionId, UNRAISED_SEQ_NUM, nextInboundSeqNum);
            if (nextInboundSeqNum >= rows.getValue(sessionId, RAISED_SEQ_NUM)) {
                setRaisedSeqNum(sessionId, 0);
            }
        }
    }

    /** A closing record follows every held request of its epoch. */
    void onEpochClosed(int sessionId, int epoch) {
        ranges.removeEpoch(sessionId, epoch);
    }

    void onSequenceReset(int sessionId, int lastEpochBeforeReset) {
        if (isVersion3Active()) {
            ranges.endNumbering(sessionId, rows.getValue(sessionId, RESET_EPOCH), lastEpochBeforeReset);
            resetListener.accept(sessionId, lastEpochBeforeReset);
        }
        rows.setValue(sessionId, RESET_EPOCH, lastEpochBeforeReset);
        appliedSeqNums.clearIfBelow(sessionId, Long.MAX_VALUE);
    }

    /** Must be called before a Logon or an operator changes the session's numbers. */
    void endEpoch(int sessionId) {
        int epoch = sessions.getEpoch(sessionId);
        if (!sessions.rows.isClosed(sessionId) && rows.getValue(sessionId, ENDED_EPOCH) != epoch) {
            if (sessions.hasReplayedIntactJournal(sessionId) && dropsUnjournaledCopies()) {
                // That journal has every request whose notice was sent. The broker may gap-fill any other.
                ranges.removeEpoch(sessionId, epoch);
            } else if (!isVersion3Active() || sessions.mayHaveHeldRequests(sessionId)) {
                skipNumbers(sessionId, epoch, Long.MAX_VALUE);
            }
            // The rejects between the copies were never committed, so the broker must resend their requests.
            sessions.rows.restartInboundNumbers(sessionId, getUnraisedSeqNum(sessionId));
        }
        rows.setValue(sessionId, ENDED_EPOCH, epoch);
        setRaisedSeqNum(sessionId, 0);
        if (isVersion3Active()) {
            seqNumsAtClose.setValue(sessionId, 0, 0);
        }
        appliedRefusals.clearSession(sessionId);
    }

    /** Makes a range of the current connection's numbers from the next one up to {@code endSeqNum}, if there are any. */
    private void skipNumbers(int sessionId, int epoch, long endSeqNum) {
        long nextSeqNum = sessions.rows.getNextInboundSeqNum(sessionId);
        if (nextSeqNum >= endSeqNum) {
            return;
        }
        long logonId = sessions.rows.getLogonId(sessionId);
        long range =
                ranges.addRange(sessionId, epoch, logonId, nextSeqNum, endSeqNum, addBarrier.applyAsLong(sessionId));
        if (isVersion3Active()) {
            boolean precedesClose = seqNumsAtClose.getValue(sessionId, 0) == getUnraisedSeqNum(sessionId);
            ranges.setHistory(range, precedesClose, appliedSeqNums, sessionId);
        }
        if (endSeqNum == Long.MAX_VALUE && remembersRefusals()) {
            appliedRefusals.copyToRange(sessionId, range, getUnraisedSeqNum(sessionId));
        }
    }

    /** The higher number also fences the originals of earlier requests, which must not execute after this one. */
    private void raiseInboundSeqNum(int sessionId, long raisedSeqNum) {
        skipNumbers(sessionId, request.sessionEpoch(), held.firstSeqNum());
        rows.setValue(sessionId, UNRAISED_SEQ_NUM, getUnraisedSeqNum(sessionId));
        setRaisedSeqNum(sessionId, raisedSeqNum);
        sessions.rows.restartInboundNumbers(sessionId, raisedSeqNum);
    }

    private long getUnraisedSeqNum(int sessionId) {
        return raisedSessions.get(sessionId)
                ? rows.getValue(sessionId, UNRAISED_SEQ_NUM)
                : sessions.rows.getNextInboundSeqNum(sessionId);
    }

    private boolean isInOrder() {
        return isOfCurrentConnection()
                && request.inboundSeqNum() >= sessions.rows.getNextInboundSeqNum(request.sessionId());
    }

    /** The logonId names the connection, because a forced recovery can give an epoch number out again. */
    private boolean isOfCurrentConnection() {
        int sessionId = request.sessionId();
        return isKnownSession()
                && sessions.getEpoch(sessionId) > rows.getValue(sessionId, ENDED_EPOCH)
                && held.logonId() == sessions.rows.getLogonId(sessionId);
    }

    private boolean isOfLostEpoch() {
        return isKnownSession() && lostEpochs.containsEpoch(request.sessionId(), request.sessionEpoch());
    }

    private boolean isFirstOfLostEpoch() {
        return isOfLostEpoch() && findLastRange() == UnsettledRanges.NONE;
    }

    /** Returns the range that stays open until the closing record of the request's connection. */
    private long findLastRange() {
        return isKnownSession()
                ? ranges.findRange(request.sessionId(), held.logonId(), Long.MAX_VALUE - 1)
                : UnsettledRanges.NONE;
    }

    private long findRange() {
        return isKnownSession()
                ? ranges.findRange(request.sessionId(), held.logonId(), request.inboundSeqNum())
                : UnsettledRanges.NONE;
    }

    private boolean isKnownSession() {
        return sessions.getEpoch(request.sessionId()) > 0;
    }
}
