package io.holdfast.gateway.cluster;

import io.holdfast.platform.DelayEstimator;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MatcherStatusDecoder;
import io.holdfast.protocol.sbe.NodeState;
import org.jspecify.annotations.Nullable;

/** One matcher's link and its latest MatcherStatus. */
final class MatcherView {
    /** Three missed status intervals. Failover does not depend on it: a new leader announces itself. */
    private static final long SILENCE_TIMEOUT_NS = 250_000_000L;

    /** More in one iteration has waited for this gateway, and would have done so under any leader. */
    private static final int MAX_PROMPT_INPUT_BYTES = 48 * 1024;

    private static final long LONG_ITERATION_NS = 100_000_000L;

    final int index;
    final DelayEstimator roundTrip = new DelayEstimator();

    @Nullable
    Link link;

    NodeState state = NodeState.RECOVERING;
    long heardNs;
    long term;
    int clientEpoch;
    long incarnation;
    long lastRequestNumber;
    int windowBytes;
    int firmWorkRate;
    long applyBacklogNs;
    long appliedBytes;
    boolean isOverloaded;
    boolean hasHistoryOnDisk;
    long directoryVersion;
    long sequenceLease;

    /** Rises whenever the matcher may have dropped the requests and subscriptions that it has received. */
    int inputEpoch;

    /** The last commit that it has announced on this link is below the fence term. */
    boolean isCommitRefused;

    /** The sentTimeNs of the last GatewayStatus that was sent while this matcher was not heard, or that ended a pause. */
    private long unheardStatusNs = Long.MIN_VALUE;

    private long statusSentNs;
    private long echoedTimeNs = MatcherStatusDecoder.echoedTimeNsNullValue();
    private int iterationBytes;
    private long iterationEndNs;
    /** The length of the last iteration if it was long. What arrived meanwhile may be unread, so that time is no silence. */
    private long unpolledNs;

    MatcherView(int index) {
        this.index = index;
    }

    void setLink(@Nullable Link link, long nowNs) {
        this.link = link;
        isCommitRefused = false;
        inputEpoch++;
        state = NodeState.RECOVERING;
        heardNs = nowNs;
        statusSentNs = nowNs;
        roundTrip.reset();
    }

    void applyStatus(MatcherStatusDecoder status) {
        if (status.term() != term || (status.state() != NodeState.LEADER && status.state() != NodeState.CANDIDATE)) {
            inputEpoch++;
        }
        state = status.state();
        term = status.term();
        clientEpoch = status.clientEpoch();
        incarnation = status.incarnation();
        lastRequestNumber = status.lastRequestNumber();
        windowBytes = status.windowBytes();
        firmWorkRate = status.firmWorkRate();
        applyBacklogNs = Math.max(0, status.applyBacklogUs()) * 1000L;
        appliedBytes = status.appliedBytes();
        isOverloaded = status.isOverloaded() == Flag.TRUE;
        hasHistoryOnDisk = status.hasHistoryOnDisk() == Flag.TRUE;
        directoryVersion = status.directoryVersion();
        sequenceLease = status.sequenceLease();
        echoedTimeNs = status.echoedTimeNs();
        if (echoedTimeNs == MatcherStatusDecoder.echoedTimeNsNullValue()) {
            roundTrip.reset();
        } else {
            roundTrip.onCompletedThrough(echoedTimeNs, heardNs);
        }
    }

    void onStatusSent(long nowNs) {
        roundTrip.onStarted(nowNs);
        if (!isHeard(nowNs) || wasGatewayPaused(nowNs)) {
            unheardStatusNs = nowNs;
        }
        statusSentNs = nowNs;
    }

    /** A link that survives a silence or a pause first delivers statuses from its start, whose window may have been withdrawn since. */
    boolean isStatusOutdated(long nowNs) {
        return echoedTimeNs != MatcherStatusDecoder.echoedTimeNsNullValue()
                && nowNs - echoedTimeNs >= Deadlines.WINDOW_VALIDITY_NS
                && (echoedTimeNs < unheardStatusNs || wasGatewayPaused(nowNs));
    }

    private boolean wasGatewayPaused(long nowNs) {
        return nowNs - statusSentNs >= SILENCE_TIMEOUT_NS;
    }

    void countInput(int length, long nowNs) {
        roundTrip.onProgress(nowNs);
        iterationBytes += length;
        if (hasInputBacklog()) {
            roundTrip.reset();
        }
    }

    boolean hasInputBacklog() {
        return iterationBytes > MAX_PROMPT_INPUT_BYTES;
    }

    void endIteration(long nowNs) {
        unpolledNs = nowNs - iterationEndNs >= LONG_ITERATION_NS ? nowNs - iterationEndNs : 0;
        iterationEndNs = nowNs;
        iterationBytes = 0;
    }

    boolean isHeard(long nowNs) {
        return link != null && nowNs - unpolledNs - heardNs < SILENCE_TIMEOUT_NS;
    }

    boolean isLeader(long nowNs) {
        return state == NodeState.LEADER && windowBytes > 0 && isHeard(nowNs);
    }

    /** Tells whether it campaigns and keeps requests meanwhile. */
    boolean isCandidate(long nowNs) {
        return state == NodeState.CANDIDATE && windowBytes > 0 && isHeard(nowNs) && link != null;
    }

    boolean canServeReads(long nowNs) {
        return state != NodeState.RECOVERING && isHeard(nowNs);
    }
}
