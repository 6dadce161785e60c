package io.holdfast.gateway.cluster;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.platform.BatchInterval;
import io.holdfast.platform.DurationSampler;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.ResponseBlocks;
import io.holdfast.protocol.sbe.CommitPositionDecoder;
import io.holdfast.protocol.sbe.HeldCopiesCommittedDecoder;
import io.holdfast.protocol.sbe.HeldCopiesStoredDecoder;
import io.holdfast.protocol.sbe.HeldProgressDecoder;
import io.holdfast.protocol.sbe.MatcherStatusDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.QuerySessionEncoder;
import io.holdfast.protocol.sbe.RegisterClientEncoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongLongConsumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Gets each request into the log exactly once and in order. A request keeps its number until a leader reports that
 * number as applied; each new leader's last applied number therefore settles everything in doubt, and the rest is sent
 * again under the same numbers.
 */
public final class ClusterClient implements LinkHandler, RecordStream.EntryConsumer {
    /** The record stream's own window, on top of the leader's grant, so that orders cannot starve it. */
    private static final int MIN_RECORD_WINDOW_BYTES = 64 * 1024;

    private static final int MAX_RECORD_WINDOW_BYTES = 512 * 1024;
    /** That window grows with the backlog, so that a busy or distant gateway drains it as fast as the others. */
    private static final int BACKLOG_ROUND_TRIP_COUNT = 32;

    /** In an overload a round trip takes up to 150 ms, and each request waits for its session's rejects. */
    private static final int OVERLOAD_ROUND_TRIP_COUNT = 2;

    /** Beyond that window, records that requests may pass get the commits of this many intervals. More would queue in a slow link. */
    private static final int SPARE_WINDOW_INTERVAL_COUNT = 3;

    // What an overload adds to the leader's grant: this multiple of it, up to a limit that the leader has room for.
    private static final int OVERLOAD_WINDOW_FACTOR = 3;
    private static final int MAX_OVERLOAD_WINDOW_BYTES = 192 * 1024;

    /** The leader waits for an outage's records while batches arrive, which at 200 kbit/s is every 0.7 s. */
    private static final int MAX_BACKLOG_BATCH_LENGTH = 16 * 1024;

    /** More than the order table adds when it rounds a time up. */
    private static final long DAY_START_MARGIN_NS = 1_000;

    private static final long MAX_PROMPT_COMMIT_NS = 200_000_000L;
    private static final int BATCHES_PER_COMMIT = 8;
    private static final long MAX_BATCH_INTERVAL_NS = 1_000_000;
    private static final int SMOOTHED_COMMIT_COUNT = 16;

    private final int clientId;
    private final int maxClusterVersion;
    private final long incarnation;
    private final Environment environment;
    private final RecordStream records;
    private final ClusterListener listener;
    private final MatcherLinks matchers;
    private final Recipient recipient = new Recipient();
    private final LeaderWaitClock waitClock = new LeaderWaitClock();
    private final AdmissionWindow admissionWindow = new AdmissionWindow();
    private final CommitThroughput throughput = new CommitThroughput();
    private final CommitThroughput clusterThroughput = new CommitThroughput();
    private final BacklogTracker backlog;
    private final WitnessFile witnessFile;
    private final InFlightRequests inFlight;
    private final int recordSlotCount;
    private final int maxInFlightCount;
    private final FailoverLog failoverLog;
    private final FailoverDelayRecorder delayRecorder;
    private final CommitDelayRecorder commitDelays;
    private final DurationSampler commitSampler;
    private final BatchInterval batchInterval =
            new BatchInterval(BATCHES_PER_COMMIT, 0, MAX_BATCH_INTERVAL_NS, SMOOTHED_COMMIT_COUNT);
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MatcherStatusDecoder statusDecoder = new MatcherStatusDecoder();
    private final CommitPositionDecoder positionDecoder = new CommitPositionDecoder();
    private final SequenceRecordDecoder recordDecoder = new SequenceRecordDecoder();
    private final RecordStream.EntryConsumer deferredConsumer = this::offerDeferredRecord;
    private final UnsafeBuffer registration =
            new UnsafeBuffer(new byte[HEADER_LENGTH + RegisterClientEncoder.BLOCK_LENGTH]);

    private @Nullable MatcherView leader;
    private long followedTerm;
    private long lastBatchNs;
    private boolean registrationSent;
    private boolean areRecordsTransmitted;
    private boolean hasCommittedInIteration;
    private int clientEpoch;
    private long registrationIndex;
    private int windowBytes;
    private boolean isLimitedToRecords;
    private boolean hasHistoryOnDisk;
    private int activeVersion = ClusterVersion.MIN_SERVED;
    private long sequenceLease;
    private long dayStartNs;
    private long closeExecId;
    private long dayEndNs;
    private long dayShiftNs;
    private long maxShiftedTimeNs;
    private long dayEntryTerm;
    private long dayEntryIndex;
    private long leaderDirectoryVersion;
    private long clusterBytes;
    private int inFlightRequestCount;
    private long committingSinceNs;
    private long lastProgressNs;
    private long leaderHeardNs;
    private long nowNs;

    /** The sizes of a {@link ClusterClient}. {@code maxInFlightCount} is a power of two. */
    public record Options(
            int clientId, int matcherCount, int maxInFlightCount, int maxBatchLength, int maxClusterVersion) {
        public Options(int clientId, int matcherCount, int maxInFlightCount, int maxBatchLength) {
            this(clientId, matcherCount, maxInFlightCount, maxBatchLength, ClusterVersion.LATEST);
        }
    }

    public ClusterClient(
            Options options,
            Environment environment,
            RecordStream records,
            ClusterListener listener,
            GatewayMetrics metrics) {
        this.environment = environment;
        this.records = records;
        backlog = new BacklogTracker(records);
        this.listener = listener;
        clientId = options.clientId();
        maxClusterVersion = options.maxClusterVersion();
        incarnation = environment.getRandom().nextLong();
        matchers = new MatcherLinks(options.matcherCount());
        witnessFile = new WitnessFile(matchers.getWitness(), environment);
        inFlight = new InFlightRequests(options.maxInFlightCount(), options.maxBatchLength());
        maxInFlightCount = options.maxInFlightCount();
        recordSlotCount = options.maxInFlightCount() / 8;
        failoverLog = new FailoverLog(metrics);
        commitDelays = new CommitDelayRecorder(clientId);
        delayRecorder = new FailoverDelayRecorder(clientId, environment.getClock(), inFlight);
        commitSampler = new DurationSampler(latencyNs -> {
            metrics.commitLatency.recordDuration(latencyNs);
            batchInterval.onCommit(latencyNs);
        });
        new RegisterClientEncoder()
                .wrapAndApplyHeader(registration, 0, new MessageHeaderEncoder())
                .clientId(clientId)
                .incarnation(incarnation)
                .journalMark(records.getRecoveredMark());
    }

    public int getClientId() {
        return clientId;
    }

    /** Returns the leader's link, or null while there is no leader. */
    public @Nullable Link getLeaderLink() {
        return leader == null ? null : leader.link;
    }

    /** Returns the leader's matcher index, or -1. */
    public int getLeaderIndex() {
        return leader == null ? -1 : leader.index;
    }

    public Recipient getRecipient() {
        return recipient;
    }

    public long getTerm() {
        return matchers.getHighestLeaderTerm();
    }

    /** Returns an index at or after this process's registration, which follows all that an earlier one has seen, or 0 before. */
    public long getRegistrationIndex() {
        return registrationIndex;
    }

    /** Returns the highest log index known to be committed. */
    public long getWitnessedIndex() {
        return matchers.getWitnessedIndex();
    }

    /** Accepts no further commit. Returns true once the next process will know the last one. */
    public boolean storeFinalWitness() {
        return witnessFile.createFinalFile();
    }

    /** Returns the reports per second that one session may cause, or 0 for no limit, as while there is no leader. */
    public int getFirmWorkRate() {
        return leader == null ? 0 : leader.firmWorkRate;
    }

    /** Tells whether a request could make the last leader wait for a read of the order history. */
    public boolean hasHistoryOnDisk() {
        return hasHistoryOnDisk;
    }

    public int getMaxInFlightCount() {
        return maxInFlightCount;
    }

    public long getSequenceLease() {
        return sequenceLease;
    }

    /** Returns how long there has been no leader, or 0 if there is one. */
    public long getLeaderlessNs() {
        return leader == null ? nowNs - leaderHeardNs : 0;
    }

    /** See {@link LeaderWaitClock}. */
    public long getWaitClockNs() {
        return waitClock.getTimeNs();
    }

    /** Returns how long there has been no leader, or no commit of the requests in flight. */
    public long getStallNs() {
        return inFlight.isEmpty() ? getLeaderlessNs() : Math.max(getLeaderlessNs(), nowNs - lastProgressNs);
    }

    /** Returns for how long leaders have been committing without a longer stall than an election's, or 0 without a leader. */
    public long getCommittingNs() {
        return leader == null ? 0 : nowNs - committingSinceNs;
    }

    /** Tells whether a leader commits, with a majority and disks so fast that an outcome would overtake a late response. */
    public boolean isCommittingPromptly() {
        return leader != null && getStallNs() < Deadlines.MIN_LEADER_WAIT_NS && hasPromptRounds();
    }

    /** Tells whether a leader commits, or its engine is still busy with committed entries. Either shows that a majority runs. */
    public boolean isLeaderApplying() {
        return leader != null
                && getStallNs() < (leader.applyBacklogNs > 0 ? Deadlines.MIN_OUTAGE_NS : Deadlines.MIN_LEADER_WAIT_NS);
    }

    /** Tells whether the disks and links add little to the leader's apply backlog. */
    public boolean hasPromptRounds() {
        return admissionWindow.getBaseRoundNs() < MAX_PROMPT_COMMIT_NS;
    }

    /** The leader compares these requests with the committed ones to detect an overload. */
    public void onRequestQueued() {
        matchers.addExcessRequests(getCommittingNs() > 0 ? 1 : 0);
    }

    /** Tells whether requests keep arriving faster than the leader's engine applies them. */
    public boolean isLeaderOverloaded() {
        return leader != null && leader.isOverloaded;
    }

    /** See {@link AdmissionWindow#addFirmRequests}. */
    public void addFirmRequests(double requestCount) {
        admissionWindow.addFirmRequests(requestCount);
    }

    /** See {@link AdmissionWindow#setUrgentWaitNs}. */
    public void setUrgentWaitNs(long waitNs) {
        admissionWindow.setUrgentWaitNs(waitNs);
    }

    /** See {@link AdmissionWindow#hasRecordCapacity}. */
    public void setLightFirmOverdue(boolean isOverdue) {
        admissionWindow.setLightFirmOverdue(isOverdue);
    }

    /** See {@link AdmissionWindow#setFlooded}. */
    public void setFlooded(boolean isFlooded) {
        admissionWindow.setFlooded(isFlooded);
    }

    /** {@code failoverListener} gets the new term and the duration of each failover that has settled. */
    public void setFailoverListener(LongLongConsumer failoverListener) {
        failoverLog.setListener(failoverListener);
    }

    /** Returns the start of the trading day that the leader last reported, or a value below 1. */
    public long getReportedDayStartNs() {
        return dayStartNs + dayShiftNs;
    }

    /**
     * Returns a report's time on the scale of the starts returned here. Those never fall, and at a close they pass every time
     * returned so far, so an order of a closed day stays before them whatever the matchers' clocks do.
     */
    public long shiftReportTime(long transactTimeNs) {
        long shiftedTimeNs = transactTimeNs + dayShiftNs;
        maxShiftedTimeNs = Math.max(maxShiftedTimeNs, shiftedTimeNs);
        return shiftedTimeNs;
    }

    /** Tells whether the last reported close followed the report with {@code execId}, whose time may be later after a clock step. */
    public boolean precedesClose(long execId) {
        return execId > 0 && execId <= closeExecId;
    }

    /** Returns the start of the trading day at {@code epochNs}, or Long.MAX_VALUE if the leader does not report it. */
    public long getDayStartNs(long epochNs) {
        return dayEndNs <= 0 ? Long.MAX_VALUE : (epochNs >= dayEndNs ? dayEndNs : dayStartNs) + dayShiftNs;
    }

    /** Returns the highest cluster version that a matcher has reported as active, and at least the lowest served one. */
    public int getActiveVersion() {
        return activeVersion;
    }

    /** Tells whether one record may carry several pending notices and rejects. */
    public boolean acceptsResponseBlocks() {
        return activeVersion >= ClusterVersion.V5;
    }

    /** Tells whether Logons can be served: the journal is committed and the session definitions have arrived. */
    public boolean isReady() {
        return records.isRecovered() && listener.getDirectoryVersion() >= leaderDirectoryVersion;
    }

    /** Returns a link to a replica for reads, a follower if possible, or null if none is reachable. */
    public @Nullable Link selectReplica(Predicate<Link> isAvoided) {
        return matchers.selectReplica(isAvoided, nowNs);
    }

    /** Asks the leader, if there is one, for a SessionState. */
    public void querySession(int sessionId) {
        Link link = getLeaderLink();
        if (link != null) {
            UnsafeBuffer query = new UnsafeBuffer(new byte[HEADER_LENGTH + QuerySessionEncoder.BLOCK_LENGTH]);
            new QuerySessionEncoder()
                    .wrapAndApplyHeader(query, 0, new MessageHeaderEncoder())
                    .sessionId(sessionId);
            link.offer(query, 0, query.capacity());
        }
    }

    /** After an outage, the leader lets such a gateway's records precede all orders. */
    public void setMayHaveCancels(boolean mayHaveCancels, boolean hasSettlingSessions) {
        // A slow link also delays the commits of a backlog, so only the leader's absence restarts the rounds.
        if ((isLimitedToRecords ? getLeaderlessNs() : getStallNs()) >= Deadlines.OUTAGE_PREPARATION_NS) {
            backlog.onOutage();
        }
        // Behind a backlog of other records, the next cancel would be held too.
        boolean hasBacklog =
                mayHaveCancels || hasSettlingSessions || records.getUrgentUncommittedBytes() > MIN_RECORD_WINDOW_BYTES;
        boolean isStreamComplete = records.isRecovered() && !hasSettlingSessions;
        matchers.setMayHaveCancels(backlog.pollBacklog(hasBacklog, isStreamComplete, isLimitedToRecords));
        boolean isAfterOutage = getLeaderlessNs() >= Deadlines.OUTAGE_PREPARATION_NS
                || (matchers.hasOutageBacklog() && (leader == null || isLimitedToRecords));
        matchers.setOutageBacklog(isAfterOutage && records.getUncommittedBytes() > 0);
    }

    public boolean isLimitedToRecords() {
        return isLimitedToRecords;
    }

    public boolean hasWindow() {
        // nowNs does not show a pause that began in this iteration.
        return !isLimitedToRecords()
                && admissionWindow.hasCapacity(inFlightRequestCount)
                && !recipient.isStatusOutdated(environment.getClock().getNanoTime())
                && inFlight.hasCapacity(
                        getWindowBytes() + (int) Math.min(inFlight.getRecordBytes(), computeRecordWindowBytes()),
                        recordSlotCount);
    }

    /** Tells whether a record of the session must be transmitted before its next request or Logon. */
    public boolean isSessionBlocked(int sessionId) {
        return records.isSessionBlocked(sessionId);
    }

    /** Numbers a request, which from now on a matcher may have seen. Only valid inside {@code transmitRequests}. */
    public long submit(DirectBuffer buffer, int offset, int length) {
        noteFirstInFlight();
        inFlightRequestCount++;
        return inFlight.add(buffer, offset, length, 0);
    }

    public long getCommittedNumber() {
        return inFlight.getCommittedNumber();
    }

    public CommitThroughput getThroughput() {
        return throughput;
    }

    /** Returns the bytes that the leader has applied for all gateways in the last second, or 0 if it does not report them. */
    public long getClusterBytesPerSecond() {
        return clusterThroughput.sumLastIntervals(CommitThroughput.INTERVALS_PER_SECOND);
    }

    public boolean isCommitted(long requestNumber) {
        return requestNumber <= inFlight.getCommittedNumber();
    }

    /** Resubmits an uncommitted order request as an expiry marker. Whichever version commits first decides. */
    public void expireRequest(long requestNumber) {
        inFlight.expireRequest(requestNumber);
    }

    /** Resubmits a request as a NoOperation, unless it is already committed. */
    public void abandonRequest(long requestNumber) {
        if (!isCommitted(requestNumber)) {
            inFlight.abandonRequest(requestNumber);
        }
    }

    @Override
    public boolean offerRecord(DirectBuffer buffer, int offset, int length, long endPosition) {
        boolean precedesAllRequests =
                Math.abs(endPosition) <= records.getBarriers().getSharedPosition();
        // Any other record leaves the requests half of the window and of the slots.
        return (precedesAllRequests
                        || (admissionWindow.hasRecordCapacity(inFlight.getRecordCount())
                                && inFlight.getRecordCount() < maxInFlightCount / 2
                                && inFlight.getRecordBytes()
                                        < widenRecordWindow(computeRecordWindowBytes(), getWindowBytes() / 2)))
                && tryAddRecord(buffer, offset, length, endPosition);
    }

    private boolean tryAddRecord(DirectBuffer buffer, int offset, int length, long endPosition) {
        if (!inFlight.hasCapacity(getWindowBytes() + computeRecordWindowBytes(), 0)) {
            return false;
        }
        noteFirstInFlight();
        // A mark ahead of its turn is committed like a request.
        inFlightRequestCount += endPosition == 0 ? 1 : 0;
        inFlight.add(buffer, offset, length, endPosition);
        return true;
    }

    /** Deferred records get half of the slots, the stream's own window, and what the requests leave while the leader keeps up. */
    private boolean offerDeferredRecord(DirectBuffer buffer, int offset, int length, long endPosition) {
        int spareBytes = admissionWindow.hasRecordCapacity(inFlight.getRecordCount()) ? getWindowBytes() : 0;
        int ownBytes = computeRecordWindowBytes(BACKLOG_ROUND_TRIP_COUNT);
        return inFlight.hasCapacity(widenRecordWindow(ownBytes, spareBytes), maxInFlightCount / 2)
                && tryAddRecord(buffer, offset, length, endPosition);
    }

    /**
     * The leader grants each gateway the same bytes. In an overload that would starve a busy gateway, and one whose late responses
     * take part of them, so the admission window divides the capacity instead.
     */
    private int getWindowBytes() {
        return isLeaderOverloaded()
                ? windowBytes + Math.min(OVERLOAD_WINDOW_FACTOR * windowBytes, MAX_OVERLOAD_WINDOW_BYTES)
                : windowBytes;
    }

    /** Returns the record stream's own window, plus as much of {@code spareBytes} as the recent commits justify. */
    private int widenRecordWindow(int ownBytes, int spareBytes) {
        return Math.clamp(throughput.sumLastIntervals(SPARE_WINDOW_INTERVAL_COUNT), ownBytes, ownBytes + spareBytes);
    }

    private int computeRecordWindowBytes() {
        return computeRecordWindowBytes(isLeaderOverloaded() ? OVERLOAD_ROUND_TRIP_COUNT : BACKLOG_ROUND_TRIP_COUNT);
    }

    private int computeRecordWindowBytes(int roundTripCount) {
        return Math.clamp(
                records.getUncommittedBytes() / roundTripCount, MIN_RECORD_WINDOW_BYTES, MAX_RECORD_WINDOW_BYTES);
    }

    /** Follows the leader and transmits to it. */
    public int doWork(long nowNs) {
        this.nowNs = nowNs;
        boolean hasAnswers = hasCommittedInIteration || (leader != null && leader.hasInputBacklog());
        hasCommittedInIteration = false;
        waitClock.endIteration(hasAnswers && areRecordsTransmitted, nowNs);
        matchers.endIteration(nowNs);
        followLeader();
        updateAdmission();
        failoverLog.logIfSettled(inFlight.getCommittedNumber(), recipient.getChangedNs(), nowNs);
        // A failed disk could not delete the file, which would keep this gateway from resuming.
        witnessFile.createIfDue(records.isJournalBypassed() ? 0 : getStallNs(), nowNs);
        matchers.setTransmissionStalled(records.isReadStalled(nowNs));
        matchers.sendStatusIfDue(listener.getDirectoryVersion(), inFlight.isEmpty() ? nowNs - lastBatchNs : 0, nowNs);
        int sentCount = transmitRequests();
        if (commitDelays.isRecordDue(nowNs) && leader != null && inFlight.hasCapacity(Integer.MAX_VALUE, 0)) {
            DirectBuffer delay = commitDelays.endInterval();
            submit(delay, 0, delay.capacity());
        }
        if (delayRecorder.isSettled() && leader != null && inFlight.hasCapacity(Integer.MAX_VALUE, 0)) {
            DirectBuffer delay = delayRecorder.endFailover(followedTerm);
            if (delay != null) {
                submit(delay, 0, delay.capacity());
            }
        }
        return sentCount;
    }

    /** Transmits the record stream, and the queued requests that need not wait for it. Returns the count sent. */
    public int transmitRequests() {
        Link link = recipient.getLink();
        if (link == null) {
            return 0;
        }
        if (clientEpoch == 0) {
            registrationSent = registrationSent || link.offer(registration, 0, registration.capacity());
            return 0;
        }
        if (inFlight.hasUnansweredBatch() && nowNs - lastBatchNs < batchInterval.getIntervalNs()) {
            environment.requestWakeUp(lastBatchNs + batchInterval.getIntervalNs());
            return 0;
        }
        if (!records.isRecovered() || isInOutage()) {
            records.blockAllRequests();
        }
        areRecordsTransmitted = records.transmitEntries(this);
        if (records.isBarrierPassed(records.getBarriers().getSharedPosition())) {
            listener.transmitRequests();
        }
        if (areRecordsTransmitted) {
            records.transmitDeferredEntries(deferredConsumer);
        }
        int sentCount = matchers.hasOutageBacklog()
                ? inFlight.sendBatches(link, MAX_BACKLOG_BATCH_LENGTH)
                : inFlight.sendBatches(link);
        if (sentCount > 0) {
            link.flush();
            lastBatchNs = nowNs;
            commitSampler.onStarted(inFlight.getLastNumber(), nowNs);
        }
        return sentCount;
    }

    @Override
    public void onLinkOpened(Link link) {
        MatcherView matcher = matchers.getMatcher(link);
        matcher.setLink(link, nowNs);
        listener.onMatcherLinkOpened(link);
        matchers.sendStatus(matcher, listener.getDirectoryVersion(), nowNs);
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        matchers.getMatcher(link).setLink(null, nowNs);
        followLeader();
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        MatcherView matcher = matchers.getMatcher(link);
        matcher.countInput(length, nowNs);
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == CommitPositionDecoder.TEMPLATE_ID) {
            positionDecoder.wrapAndApplyHeader(buffer, offset, headerDecoder);
            if (!witnessFile.prepareForCommit(positionDecoder.term(), positionDecoder.index(), nowNs)) {
                return false;
            }
            matchers.onCommitPosition(matcher, positionDecoder);
        } else if (templateId == HeldCopiesStoredDecoder.TEMPLATE_ID
                || templateId == HeldCopiesCommittedDecoder.TEMPLATE_ID
                || templateId == HeldProgressDecoder.TEMPLATE_ID) {
            listener.onCopyReply(link, buffer, offset, length);
        } else if (templateId == MatcherStatusDecoder.TEMPLATE_ID) {
            statusDecoder.wrapAndApplyHeader(buffer, offset, headerDecoder);
            if (statusDecoder.state() != NodeState.RECOVERING
                    && !witnessFile.prepareForCommit(
                            statusDecoder.appliedTerm(), statusDecoder.appliedIndex(), nowNs)) {
                return false;
            }
            onStatus(matcher, statusDecoder);
        } else if (matcher.isCommitRefused) {
            matchers.discardMessage(matcher, link, templateId);
        } else {
            matcher.heardNs = nowNs;
            listener.onMatcherMessage(link, buffer, offset);
        }
        return true;
    }

    private void onStatus(MatcherView matcher, MatcherStatusDecoder status) {
        if (status.activeVersion() > maxClusterVersion) {
            environment.stopNode("the cluster has activated version " + status.activeVersion()
                    + ", and this release supports up to " + maxClusterVersion + "; upgrade this gateway");
            return;
        }
        nowNs = environment.getClock().getNanoTime();
        matcher.heardNs = nowNs;
        activeVersion = Math.max(activeVersion, status.activeVersion());
        if (matcher.equals(leader)) {
            clusterBytes += status.appliedBytes() - matcher.appliedBytes;
        }
        matchers.onStatus(matcher, status);
        followLeader();
        updateTradingDay(matcher, status);
    }

    /** A candidate, and a leader that grants no window, send reports too. The latest applied entry decides. */
    private void updateTradingDay(MatcherView matcher, MatcherStatusDecoder status) {
        boolean isLatest = status.appliedTerm() > dayEntryTerm
                || (status.appliedTerm() == dayEntryTerm && status.appliedIndex() >= dayEntryIndex);
        if (isLatest && (matcher.state == NodeState.LEADER || matcher.state == NodeState.CANDIDATE)) {
            dayEntryTerm = status.appliedTerm();
            dayEntryIndex = status.appliedIndex();
            if (status.dayStartNs() > 0 && status.dayStartNs() < dayStartNs) {
                dayShiftNs += dayStartNs - status.dayStartNs();
            } else if (dayStartNs > 0 && status.dayStartNs() > dayStartNs) {
                // This status precedes the new day's reports.
                dayShiftNs = Math.max(dayShiftNs, maxShiftedTimeNs + DAY_START_MARGIN_NS - status.dayStartNs());
            }
            dayStartNs = status.dayStartNs();
            closeExecId = status.closeExecId();
            dayEndNs = status.dayEndNs();
        }
    }

    private boolean isInOutage() {
        return isLimitedToRecords || getStallNs() >= Deadlines.MIN_LEADER_WAIT_NS;
    }

    private void updateAdmission() {
        if (isInOutage()) {
            committingSinceNs = nowNs;
            records.blockAllRequests();
        }
        boolean isCommitting = leader != null && !isInOutage();
        throughput.updateIntervals(inFlight.getCommittedBytes(), isCommitting, nowNs);
        clusterThroughput.updateIntervals(clusterBytes, isCommitting, nowNs);
        if (leader != null) {
            admissionWindow.setRecordWaitNs(
                    throughput.estimateCommitTimeNs(records.getEndPosition() - records.getTransmitPosition()));
            admissionWindow.updateLimit(
                    leader.applyBacklogNs,
                    inFlightRequestCount,
                    inFlight.getRecordCount(),
                    inFlight.getCommittedNumber(),
                    inFlight.getLastNumber(),
                    nowNs);
        }
    }

    private void followLeader() {
        MatcherView current = matchers.findLeader(nowNs);
        leader = current;
        MatcherView target = matchers.findRecipient(current, recipient.getMatcher(), nowNs);
        if (recipient.setMatcher(target, nowNs)) {
            switchRecipient(Objects.requireNonNull(target));
        }
        if (current == null) {
            return;
        }
        leaderHeardNs = current.heardNs;
        isLimitedToRecords = current.windowBytes == Messages.RECORDS_ONLY_WINDOW_BYTES;
        windowBytes = isLimitedToRecords ? windowBytes : current.windowBytes;
        sequenceLease = current.sequenceLease;
        hasHistoryOnDisk = current.hasHistoryOnDisk;
        leaderDirectoryVersion = current.directoryVersion;
        if (current.incarnation == incarnation) {
            confirmRegistration(current.clientEpoch);
            commitThrough(current.lastRequestNumber);
        } else if (clientEpoch != 0) {
            stopOnLostRegistration(current);
        }
    }

    private void switchRecipient(MatcherView target) {
        boolean isFailover = clientEpoch != 0 && target.term != followedTerm;
        if (isFailover) {
            failoverLog.onRepoint(
                    target, inFlight.getLastNumber(), inFlight.isEmpty() ? leaderHeardNs : lastProgressNs);
        }

        followedTerm = target.term;
        registrationSent = false;
        long oldestReceivedNs = inFlight.rewindTransmission();
        if (isFailover) {
            // Without a recipient, requests have waited in their sessions' queues.
            long leaderHeardEpochNs = environment.getClock().getEpochNanos() - (nowNs - leaderHeardNs);
            delayRecorder.onRepoint(Math.min(oldestReceivedNs, leaderHeardEpochNs));
        }

        for (long number = inFlight.getCommittedNumber() + 1; number <= inFlight.getLastNumber(); number++) {
            if (!inFlight.isOrderRequest(number)) {
                continue;
            }
            boolean isCommitted = number <= target.lastRequestNumber;
            if (isCommitted) {
                listener.onCommittedInDoubt(inFlight.getOrderSessionId(number));
            }
            if (isFailover) {
                failoverLog.countOrder(isCommitted, inFlight.isExpired(number));
            }
        }
    }

    private void confirmRegistration(int committedEpoch) {
        if (clientEpoch == 0) {
            clientEpoch = committedEpoch;
            inFlight.setClient(clientId, clientEpoch);
            matchers.onRegistered();
            registrationIndex = matchers.getWitnessedIndex();
            records.startMarks(clientEpoch);
        }
    }

    private void stopOnLostRegistration(MatcherView current) {
        environment.stopNode("gateway-" + clientId + " registered with client epoch " + clientEpoch
                + ", but the leader has another process in epoch " + current.clientEpoch);
    }

    private void commitThrough(long number) {
        long committedNumber = inFlight.getCommittedNumber();
        if (number == committedNumber) {
            return;
        }
        if (number < committedNumber) {
            environment.stopNode("the leader's last request number " + number + " is below the committed number "
                    + committedNumber + ", so the cluster has lost confirmed entries");
            return;
        }
        if (number > inFlight.getLastNumber()) {
            environment.stopNode("the leader has applied request " + number + ", but the last one submitted is "
                    + inFlight.getLastNumber());
            return;
        }
        long epochNs = environment.getClock().getEpochNanos();
        for (long next = committedNumber + 1; next <= number; next++) {
            if (inFlight.getRecordPosition(next) != 0) {
                commitRecord(next);
                continue;
            }
            inFlightRequestCount--;
            if (inFlight.isOrderRequest(next)) {
                matchers.addExcessRequests(-1);
                if (recordsCommitDelays()) {
                    commitDelays.onCommitted(inFlight.getOrderReceipt(next), epochNs, nowNs);
                }
            }
        }
        inFlight.commitThrough(number);
        hasCommittedInIteration = true;
        commitSampler.onCompletedThrough(number, nowNs);
        lastProgressNs = nowNs;
    }

    private boolean recordsCommitDelays() {
        return activeVersion >= ClusterVersion.V5;
    }

    private void commitRecord(long number) {
        records.onCommitted(inFlight.getRecordPosition(number));
        int offset = inFlight.getOffset(number);
        if (Messages.getTemplateId(inFlight.getBuffer(), offset) == SequenceRecordDecoder.TEMPLATE_ID) {
            recordDecoder.wrapAndApplyHeader(inFlight.getBuffer(), offset, headerDecoder);
            if (recordDecoder.seqNum() != 0) {
                int bodyOffset = recordDecoder.limit() + SequenceRecordDecoder.bodyHeaderLength();
                listener.onLocalMessagesCommitted(
                        recordDecoder.sessionId(),
                        recordDecoder.sessionEpoch(),
                        ResponseBlocks.countMessages(inFlight.getBuffer(), bodyOffset, recordDecoder.bodyLength()));
            }
        }
    }

    private void noteFirstInFlight() {
        if (inFlight.isEmpty()) {
            lastProgressNs = nowNs;
        }
    }
}
