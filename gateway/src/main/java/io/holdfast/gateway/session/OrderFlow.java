package io.holdfast.gateway.session;

import io.holdfast.config.Metrics;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.session.FixSession;
import io.holdfast.fix.venue.RequestTranslator;
import io.holdfast.gateway.admission.SessionAdmission;
import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.RequestQueue;
import io.holdfast.gateway.order.RequestSubmitter;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One session's requests from arrival to first response: queued, transmitted, then answered by a report or late. */
final class OrderFlow {

    /** After this long without progress, the leader is asked whether a mass query still waits for its turn. */
    private static final long MASS_QUERY_POLL_DELAY_NS = 250_000_000L;

    private static final int WAIT_DECAY_DIVISOR = 8;
    /** A busy gateway's recovery takes up to a third of the outage. A request that could not wait for its end is refused before it. */
    private static final int BUSY_WAIT_DECAY_DIVISOR = 3;

    private static final int MAX_GAP_INDEX = 1 << 23;
    private static final int MAX_QUEUED_BYTES = 2 * 1024 * 1024;

    private final LoopClock clock;
    private final ClusterClient client;
    private final RecordStream records;
    private final BacklogCredit credit;
    private final FirmQueue firm;
    private final RefusalBarriers refusalBarriers;
    private final RequestTranslator translator;
    private final ByteBudget totalQueued;
    private final ByteBudget bufferBudget;
    private final GatewayMetrics metrics;
    private final Metrics.Counter firmRequests;

    private final SessionEntry entry;
    private final SessionAdmission admission;
    private final LogonGrant grant;
    private final RequestQueue queue;
    private final WaitingMassQueries massQueries;
    private final long logonSeqNum;
    private final RecordDeferrer deferrer;
    private final LongSupplier runIntervalNs;
    private final Consumer<DirectBuffer> trackRefusal;
    private final UnsafeBuffer refusedRequest = new UnsafeBuffer();

    /** The numbers in the Logon's gap, counted from its start, whose held copies were answered. */
    private final BitSet answeredGapIndexes;

    /** The inbound number of the last new order or replace. */
    private long lastOrderSeqNum;

    private long lastAnsweredSeqNum;

    /** The inbound number of the last request that was held without a notice. */
    private long lastUnnotifiedSeqNum;

    // The queued bytes that the firm has been charged for, and the end of the last charged record.
    private int chargedBytes;
    private long recordEndPosition;

    private long lastMassQuerySeqNum;
    /** When the mass queries were last known to wait only for their turn or for the broker. */
    private long massQueryProgressNs;

    private long massQueryProgressWaitClockNs;

    /** {@code trackRefusal} gets each request that was refused out of turn, once all earlier ones have left the queue. */
    OrderFlow(
            LoopClock clock,
            ClusterClient client,
            RecordStream records,
            BacklogCredit credit,
            RequestTranslator translator,
            ByteBudget totalQueued,
            GatewayMetrics metrics,
            AcceptedLogon logon,
            RecordDeferrer deferrer,
            LongSupplier runIntervalNs,
            Consumer<DirectBuffer> trackRefusal) {
        this.deferrer = deferrer;
        this.runIntervalNs = runIntervalNs;
        this.trackRefusal = trackRefusal;
        this.clock = clock;
        this.client = client;
        this.translator = translator;
        this.totalQueued = totalQueued;
        this.metrics = metrics;
        this.records = records;
        this.credit = credit;
        refusalBarriers = new RefusalBarriers(records);
        entry = logon.entry();
        firm = entry.getFirm().queue();
        firmRequests = metrics.getFirmRequests(entry.getDefinition().firm());
        admission = entry.getAdmission();
        grant = logon.grant();
        logonSeqNum = logon.request().seqNum();
        answeredGapIndexes = grant.appliedSeqNums();
        bufferBudget = logon.socket().getBudget();
        queue = new RequestQueue(bufferBudget);
        massQueries = new WaitingMassQueries(totalQueued);
    }

    /** Returns the queue for reading. Only {@link #removeHead} may shorten it. */
    RequestQueue getQueue() {
        return queue;
    }

    int getSessionId() {
        return entry.getSessionId();
    }

    RecordDeferrer getDeferrer() {
        return deferrer;
    }

    /** See {@link BacklogCredit#isFlooding}. */
    boolean isFirmFlooding() {
        return credit.isFlooding(firm);
    }

    long getOutageEndPosition() {
        return credit.getOutageEndPosition();
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    /** Tells whether a new order or replace has had no report yet, even if it has left the queue. */
    boolean hasUnreportedOrders() {
        return lastOrderSeqNum > lastAnsweredSeqNum;
    }

    /** Takes note that the oldest request leaves the queue without a notice, so that its report is its first response. */
    void markHeadWithoutResponse() {
        lastUnnotifiedSeqNum = queue.getHeadSeqNum();
    }

    boolean hasHeldRequestWithoutResponse() {
        return lastUnnotifiedSeqNum > lastAnsweredSeqNum;
    }

    void chargeLateResponse(int responseCount, long recordBytes) {
        admission.onGatewayResponse(responseCount, (int) recordBytes);
        deferrer.onRecordsAppended(recordBytes);
    }

    /** Charges the stream's entries from {@code startPosition} on, which are all of this session. */
    void chargeRecords(long startPosition) {
        if (records.getEndPosition() > startPosition) {
            recordEndPosition = records.getEndPosition();
            credit.addRecordBytes(firm, recordEndPosition - startPosition);
        }
    }

    RefusalBarriers getRefusalBarriers() {
        return refusalBarriers;
    }

    /** Tells whether the first untransmitted request must follow a record that is not transmitted either. */
    boolean isBlockedByRecords() {
        return hasUntransmitted()
                && (records.isSessionBlocked(entry.getSessionId())
                        || refusalBarriers.isRequestBlocked(queue.getNextSeqNum()));
    }

    /** Tells whether a request waits only for the window, or for {@link #isBlockedByRecords}. */
    boolean hasUntransmitted() {
        return queue.hasUntransmitted() && !deferrer.isDeferred();
    }

    /** Tells whether the next message must stay unread, for lack of memory or credit, or because the gateway is behind with the answers. */
    boolean isFull() {
        return queue.getSizeBytes() + massQueries.getSizeBytes()
                        >= bufferBudget.limitSize(totalQueued.limitSize(MAX_QUEUED_BYTES))
                || (client.getLeaderLink() != null && isHeadPastDeadline() && !hasHeadWaitedForLeader())
                || (hasBacklog() && !credit.pollCredit(firm));
    }

    /** A session without a backlog of its own is read whatever the firm's other sessions send. */
    private boolean hasBacklog() {
        return queue.getUntransmittedAmendmentBytes() > 0 || !records.isTransmitted(recordEndPosition);
    }

    /** Returns the inbound number of the oldest request without a response, or {@code defaultSeqNum}. */
    long getFirstSeqNum(long defaultSeqNum) {
        return queue.isEmpty() ? defaultSeqNum : queue.getHeadSeqNum();
    }

    boolean isRequest(FixMessage message) {
        return translator.isRequest(message.getMsgType(), entry.getDefinition().fixVersion());
    }

    /** Tells whether the request's fields give no reason to refuse it. */
    boolean isValidRequest(FixMessage message) {
        int offset = queue.reserveRequest();
        return translator.translate(
                                message,
                                entry.getSessionId(),
                                grant.sessionEpoch(),
                                Reason.NONE,
                                queue.getBuffer(),
                                offset)
                        >= 0
                && queue.getBuffer()
                                .getByte(offset + Messages.HEADER_LENGTH + OrderRequestEncoder.refusalEncodingOffset())
                        == Reason.NONE.value();
    }

    /** Queues a request. Returns false, after a Reject through {@code protocol}, if it cannot be represented. */
    boolean addRequest(FixMessage message, Reason refusal, long arrivalNs, FixSession protocol) {
        int offset = queue.reserveRequest();
        int length = translator.translate(
                message,
                entry.getSessionId(),
                grant.sessionEpoch(),
                mayBeCancelOfEarlierNumbering(message) ? Reason.RESENT_UNSEEN : refusal,
                queue.getBuffer(),
                offset);
        if (length < 0) {
            protocol.rejectMessage(message, translator.getRejectReason(), translator.getRefTag());
            return false;
        }
        queue.getBuffer()
                .putLong(
                        offset + Messages.HEADER_LENGTH + OrderRequestEncoder.receiptEncodingOffset(),
                        Receipt.packReceipt(clock.getEpochNs() - (clock.getNowNs() - arrivalNs), client.getClientId()));
        int sizeBefore = queue.getSizeBytes();
        long seqNum = message.getLong(Tags.MSG_SEQ_NUM);
        if (message.getMsgType() == MsgTypes.NEW_ORDER_SINGLE
                || message.getMsgType() == MsgTypes.ORDER_CANCEL_REPLACE_REQUEST) {
            lastOrderSeqNum = seqNum;
        } else if (WaitingMassQueries.isMassQuery(RequestTranslator.getRequestType(message.getMsgType()))) {
            if (!hasUnansweredMassQuery()) {
                massQueryProgressNs = arrivalNs;
                massQueryProgressWaitClockNs = client.getWaitClockNs();
            }
            lastMassQuerySeqNum = seqNum;
        }
        queue.addRequest(length, seqNum, arrivalNs, client.getWaitClockNs(), admission.isMessageExcess());
        accountQueuedBytes(sizeBefore);
        metrics.requests.increment();
        firmRequests.increment();
        return true;
    }

    void transmitNext(RequestSubmitter submitter) {
        firm.account.getWindow().onRequestTransmitted(queue.transmitNext(submitter));
        chargeAmendments();
    }

    /** Returns the age of the first untransmitted request, or 0. */
    long getTransmitWaitNs() {
        return hasUntransmitted() ? clock.getNowNs() - queue.getNextArrivalNs() : 0;
    }

    /** Returns until when a resend that starts now may delay new messages, so that the oldest request still gets its response in time. */
    long computeResendBarrierEndNs() {
        long nowNs = clock.getNowNs();
        long waitNs = queue.isEmpty() ? 0 : nowNs - queue.getHeadArrivalNs();
        return nowNs + Deadlines.RESEND_BARRIER_TIMEOUT_NS - Math.max(0, waitNs - Deadlines.RESPONSE_DEADLINE_NS);
    }

    /** False if the gateway itself is slow. */
    boolean hasNextWaitedForLeader() {
        return hasWaitedForLeader(queue.getNextWaitClockNs());
    }

    /** Removes the request that a report answers. Earlier ones get no report, or are mass queries that wait for their turn. */
    void onReport(long reportIndex, ReportDecoder report) {
        // A drop copy's status requests are answered with the orders of other sessions.
        if (report.sessionId() != entry.getSessionId() && !Messages.isQuery(report.requestType())) {
            return;
        }
        // The answer to an earlier connection's request says nothing about the lower numbers of this one.
        if (reportIndex <= grant.lastReportIndex() || report.inboundSeqNum() < 0) {
            int gapIndex = findGapIndex(Math.abs(report.inboundSeqNum()));
            if (gapIndex >= 0) {
                answeredGapIndexes.set(gapIndex);
            }
            return;
        }
        admission.onReport(report, clock.getNowNs());
        long answeredSeqNum = report.inboundSeqNum();
        if (WaitingMassQueries.isMassQuery(report.requestType())) {
            massQueries.removeRequest(answeredSeqNum);
            restartMassQueryTimeout();
            // A mass query outlasts its connection, so its number may be from before a reset.
            if (!isQueuedMassQuery(answeredSeqNum)) {
                return;
            }
        } else {
            lastAnsweredSeqNum = Math.max(lastAnsweredSeqNum, answeredSeqNum);
        }
        while (!queue.isEmpty() && queue.getHeadSeqNum() <= answeredSeqNum && queue.getHeadRequestNumber() != 0) {
            metrics.recordResponse(clock.getNowNs() - queue.getHeadArrivalNs());
            if (queue.getHeadSeqNum() != answeredSeqNum && isMassQueryAt(queue.getHeadOffset())) {
                deferHead();
            } else {
                removeHead();
            }
        }
    }

    /** Lets the oldest request, a committed mass query, wait for its turn without delaying the later ones. */
    void deferHead() {
        massQueries.addRequest(queue.getHeadSeqNum(), queue.getBuffer(), queue.getHeadOffset(), queue.getHeadLength());
        removeHead();
    }

    /** Requires {@link #isMassQueryDue}. */
    byte[] removeOldestMassQuery() {
        return massQueries.removeOldestRequest();
    }

    void removeMassQueries() {
        massQueries.removeAllRequests();
    }

    void restartMassQueryTimeout() {
        massQueryProgressNs = clock.getNowNs();
        massQueryProgressWaitClockNs = client.getWaitClockNs();
    }

    boolean needsSessionState() {
        return hasUnansweredMassQuery() && clock.getNowNs() - massQueryProgressNs >= MASS_QUERY_POLL_DELAY_NS;
    }

    /** A state with reports after {@code sentReportIndex} shows a backlog, which is no progress. */
    void onSessionState(SessionStateDecoder state, long sentReportIndex) {
        if (state.lastReportIndex() > sentReportIndex) {
            return;
        }
        if (state.sweepPending() == Flag.FALSE) {
            // The matchers have ignored them as repeats.
            removeMassQueries();
        } else {
            restartMassQueryTimeout();
        }
    }

    boolean isResponseDue() {
        return isHeadDue() || isMassQueryDue();
    }

    boolean isMassQueryDue() {
        return !massQueries.isEmpty()
                && clock.getNowNs() - massQueryProgressNs >= Deadlines.RESPONSE_DEADLINE_NS
                && hasWaitedForLeader(massQueryProgressWaitClockNs + MASS_QUERY_POLL_DELAY_NS);
    }

    /** A notice or reject needs a commit too, so it is no faster than the answer if only the gateway is slow. */
    boolean isHeadDue() {
        return isHeadPastDeadline() && hasHeadWaitedForLeader();
    }

    /** Tells whether the oldest request may get its response together with an earlier one that was due. */
    boolean canHeadJoinRun() {
        return isHeadPastDeadline(runIntervalNs.getAsLong()) && hasHeadWaitedForLeader();
    }

    private boolean isHeadPastDeadline() {
        return isHeadPastDeadline(0);
    }

    private boolean isHeadPastDeadline(long leadTimeNs) {
        if (queue.isEmpty()) {
            return false;
        }
        long waitNs = clock.getNowNs() - queue.getHeadArrivalNs();
        return waitNs + leadTimeNs >= getMaxWaitNs() && !canHeadAwaitAnswer(waitNs);
    }

    /** A transmitted status request gets its answer after a reject too. So it waits for as long as it delays no other kind of response. */
    private boolean canHeadAwaitAnswer(long waitNs) {
        if (!queue.hasOnlyStatusRequests()) {
            return queue.isHeadTransmittedStatus()
                    && client.isCommittingPromptly()
                    && waitNs < Deadlines.TRANSMITTED_STATUS_DEADLINE_NS;
        }
        if (!queue.isHeadTransmittedStatus()) {
            return client.isLeaderApplying()
                    && client.hasPromptRounds()
                    && waitNs < Deadlines.QUEUED_STATUS_DEADLINE_NS;
        }
        return (client.isLeaderApplying() && !isHeadCommitted())
                || (client.getLeaderLink() != null && waitNs < Deadlines.TRANSMITTED_STATUS_DEADLINE_NS);
    }

    /** When load shedding starts or an outage has ended, a second's requests are waiting. Late responses would only add to that work. */
    private long getMaxWaitNs() {
        return client.isCommittingPromptly()
                ? Deadlines.BACKLOG_RESPONSE_DEADLINE_NS
                : computeMaxWaitNs(client.getLeaderlessNs(), runIntervalNs.getAsLong());
    }

    /** An election gets no further time from an uncommitted request that has used up the later deadline. */
    private boolean hasHeadWaitedForLeader() {
        return hasWaitedForLeader(queue.getHeadWaitClockNs())
                || (client.getWaitClockNs() - queue.getHeadWaitClockNs() >= Deadlines.BACKLOG_RESPONSE_DEADLINE_NS
                        && !isHeadCommitted());
    }

    private boolean hasWaitedForLeader(long startWaitClockNs) {
        return client.getLeaderLink() == null
                ? client.getLeaderlessNs() >= Deadlines.MIN_ELECTION_WAIT_NS
                : client.getWaitClockNs() - startWaitClockNs >= Deadlines.MIN_LEADER_WAIT_NS;
    }

    /**
     * In a long outage a request waits only for its run. The limit falls gradually, because responses then outpace requests, and
     * a gateway in its first outage has little capacity to spare. See journal/decisions/response-deadline.md.
     */
    static long computeMaxWaitNs(long leaderlessNs, long runIntervalNs) {
        int divisor = runIntervalNs > 0 ? BUSY_WAIT_DECAY_DIVISOR : WAIT_DECAY_DIVISOR;
        return Math.clamp(
                Deadlines.RESPONSE_DEADLINE_NS - (leaderlessNs - Deadlines.RESPONSE_DEADLINE_NS) / divisor,
                runIntervalNs,
                Deadlines.RESPONSE_DEADLINE_NS);
    }

    /** Drops every request. For a fenced epoch, whose requests the cluster ignores. */
    void removeAll() {
        while (!queue.isEmpty()) {
            removeHead();
        }
    }

    /** Called when the epoch has ended. */
    void releaseBudget() {
        queue.releaseBudget();
    }

    void shrink() {
        queue.shrink();
    }

    boolean isHeadCommitted() {
        return queue.getHeadRequestNumber() != 0 && client.isCommitted(queue.getHeadRequestNumber());
    }

    /** Tells whether the oldest request is a resend whose outcome the broker already has. */
    boolean isHeadAnswered() {
        int gapIndex = findGapIndex(queue.getHeadSeqNum());
        return gapIndex >= 0 && answeredGapIndexes.get(gapIndex);
    }

    /** A Logon that was only taken for a reset may have had an old number. Its gap then holds cancels that have executed before. */
    private boolean mayBeCancelOfEarlierNumbering(FixMessage message) {
        return (message.getMsgType() == MsgTypes.ORDER_CANCEL_REQUEST
                        || message.getMsgType() == MsgTypes.ORDER_MASS_CANCEL_REQUEST)
                && message.getLong(Tags.MSG_SEQ_NUM) < grant.resetLogonSeqNum();
    }

    private boolean isQueuedMassQuery(long seqNum) {
        int offset = queue.findTransmittedRequest(seqNum);
        return offset >= 0 && isMassQueryAt(offset);
    }

    private boolean isMassQueryAt(int offset) {
        return WaitingMassQueries.isMassQuery(RequestType.get(queue.getBuffer()
                .getByte(offset + Messages.HEADER_LENGTH + OrderRequestEncoder.requestTypeEncodingOffset())));
    }

    private boolean hasUnansweredMassQuery() {
        return !massQueries.isEmpty() || getFirstSeqNum(Long.MAX_VALUE) <= lastMassQuerySeqNum;
    }

    private int findGapIndex(long seqNum) {
        long gapIndex = seqNum - grant.nextInboundSeqNum();
        return seqNum < logonSeqNum && gapIndex >= 0 && gapIndex < MAX_GAP_INDEX ? (int) gapIndex : -1;
    }

    void removeHead() {
        int sizeBefore = queue.getSizeBytes();
        queue.removeHead();
        removeRefusedHeads(sizeBefore);
    }

    /** Takes note that the untransmitted request at {@code offset} gets a reject. The later offsets stay valid. */
    void markRefused(int offset) {
        queue.markRefused(offset);
        removeRefusedHeads(queue.getSizeBytes());
    }

    private void removeRefusedHeads(int sizeBefore) {
        while (queue.isHeadRefused()) {
            refusedRequest.wrap(queue.getBuffer(), queue.getHeadOffset(), queue.getHeadLength());
            trackRefusal.accept(refusedRequest);
            queue.removeHead();
        }
        accountQueuedBytes(sizeBefore);
    }

    private void accountQueuedBytes(int sizeBefore) {
        totalQueued.addBytes(queue.getSizeBytes() - sizeBefore);
        chargeAmendments();
    }

    private void chargeAmendments() {
        if (queue.getUntransmittedAmendmentBytes() != chargedBytes) {
            credit.addQueuedBytes(firm, queue.getUntransmittedAmendmentBytes() - chargedBytes);
            chargedBytes = queue.getUntransmittedAmendmentBytes();
        }
    }
}
