package io.holdfast.matcher.replica;

import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.GatewayStatusDecoder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** Tracks when each gateway was last heard, on a clock that stands still while this node is paused. */
public final class GatewayLiveness {
    /** Three GatewayStatus intervals. */
    private static final long REACHABLE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(150);

    /** An idle loop iterates every 10 ms, so a much longer gap is a pause of this node. */
    private static final long MAX_ITERATION_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long LONG_PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

    /** For this long after a long pause, a message may be as old as that pause. */
    private static final long STALE_INPUT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MAX_ROUND_TRIP_NS = TimeUnit.MINUTES.toNanos(1);

    private final Int2ObjectHashMap<LossReports> lossReports = new Int2ObjectHashMap<>();
    private long[] lastHeardNs;
    private long[] reachableUntilNs;
    private long[] roundTripsNs;
    private long[] statusIntervalsNs;
    private GatewaySet gateways = GatewaySet.EMPTY;
    private long runningTimeNs;
    private long lastIterationNs;
    private long lastRunningNs;
    private long staleInputEndNs;
    private long lastBatchNs = -Deadlines.MIN_OUTAGE_NS;
    private long outageEndNs;

    /** By gateway: the running time of its last applied batch. */
    private final Long2LongHashMap batchTimesNs = new Long2LongHashMap(Long.MIN_VALUE);

    /** By gateway: the running time of its first status without hearsMatcher since its last applied batch. */
    private final Long2LongHashMap inputLossTimesNs = new Long2LongHashMap(Long.MIN_VALUE);

    private final BitSet idsWithCancels = new BitSet();
    private final BitSet linkedIds = new BitSet();
    private final Long2LongHashMap witnessedIndexes = new Long2LongHashMap(Long.MIN_VALUE);

    /** By gateway: the monotonic time of its last message that was not stale. */
    private final Long2LongHashMap freshInputTimesNs = new Long2LongHashMap(Long.MIN_VALUE);

    public GatewayLiveness(int gatewayCount, long nowNs) {
        lastHeardNs = new long[gatewayCount];
        reachableUntilNs = new long[gatewayCount];
        roundTripsNs = new long[gatewayCount];
        statusIntervalsNs = new long[gatewayCount];
        lastIterationNs = nowNs;
        lastRunningNs = nowNs;
    }

    public void advanceClock(long nowNs) {
        advanceClock(nowNs, nowNs);
    }

    /** Also stands still while the loop that reads the gateways' sockets, which last ran at {@code inputPollNs}, is paused. */
    public void advanceClock(long inputPollNs, long nowNs) {
        lastIterationNs = nowNs;
        if (nowNs - inputPollNs > MAX_ITERATION_GAP_NS) {
            return;
        }
        runningTimeNs += Math.min(nowNs - lastRunningNs, MAX_ITERATION_GAP_NS);
        if (nowNs - lastRunningNs >= LONG_PAUSE_NS) {
            staleInputEndNs = runningTimeNs + STALE_INPUT_TIMEOUT_NS;
        }
        lastRunningNs = nowNs;
    }

    public int getGatewayCount() {
        return lastHeardNs.length;
    }

    public void setGateways(GatewaySet newGateways) {
        gateways = newGateways;
        trackGateway(newGateways.idCount() - 1);
    }

    public boolean isRetired(int clientId) {
        return gateways.isRetired(clientId);
    }

    public void recordMessage(int clientId) {
        trackGateway(clientId);
        lastHeardNs[clientId] = runningTimeNs;
        if (runningTimeNs >= staleInputEndNs) {
            freshInputTimesNs.put(clientId, lastIterationNs);
        }
        getLossReports(clientId).recordMessage(runningTimeNs, lastIterationNs);
    }

    /** Takes note that another gateway has had no link to {@code clientId} for {@code silenceNs}. */
    public void recordLossReport(int clientId, long silenceNs) {
        if (clientId >= 0 && clientId < getGatewayCount()) {
            getLossReports(clientId).recordReport(silenceNs, runningTimeNs, lastIterationNs);
        }
    }

    /** Unlike {@link #getSilenceNs}, this covers the time before {@link #resetSilence} and before this process. */
    public long getReportedSilenceNs(int clientId) {
        long reportedNs = getLossReports(clientId).getConfirmedSilenceNs(runningTimeNs);
        // The reporter may have been cut off itself, while this node still heard the gateway.
        return wasHeardWithin(clientId, reportedNs) ? lastIterationNs - freshInputTimesNs.get(clientId) : reportedNs;
    }

    public void setReachable(int clientId, boolean isReachable) {
        trackGateway(clientId);
        long timeoutNs = hasOutageBacklog(clientId) ? statusIntervalsNs[clientId] : REACHABLE_TIMEOUT_NS;
        reachableUntilNs[clientId] = isReachable ? runningTimeNs + timeoutNs : 0;
    }

    /** While a gateway's statuses wait behind the records of an outage, its batches replace them. */
    public void recordBatch(int clientId) {
        if (clientId >= 0 && isReachable(clientId) && hasOutageBacklog(clientId)) {
            recordMessage(clientId);
            setReachable(clientId, true);
        }
    }

    private boolean hasOutageBacklog(int clientId) {
        return statusIntervalsNs[clientId] > REACHABLE_TIMEOUT_NS;
    }

    public boolean isReachable(int clientId) {
        return clientId < reachableUntilNs.length && runningTimeNs < reachableUntilNs[clientId];
    }

    public void onLinkClosed(int clientId) {
        setReachable(clientId, false);
        linkedIds.clear(clientId);
    }

    /** Tells whether the link of the gateway's last status is still open. */
    boolean hasLink(int clientId) {
        return linkedIds.get(clientId);
    }

    /** Returns the value of the gateway's last status, however old. */
    boolean mayHaveCancels(int clientId) {
        return idsWithCancels.get(clientId);
    }

    /** Tells whether the gateway sent its last status after the commit of entry {@code entryIndex}. */
    boolean hasWitnessedEntry(int clientId, long entryIndex) {
        return witnessedIndexes.get(clientId) >= entryIndex;
    }

    public int countReachableGateways() {
        int gatewayCount = 0;
        for (int clientId = 0; clientId < reachableUntilNs.length; clientId++) {
            gatewayCount += isReachable(clientId) ? 1 : 0;
        }
        return gatewayCount;
    }

    /** A release whose status lacks the round trip and the interval gives negative values, and then adds no delay. */
    public void recordStatus(int clientId, GatewayStatusDecoder status) {
        recordMessage(clientId);
        statusIntervalsNs[clientId] = status.intervalNs() > 0 ? status.intervalNs() : REACHABLE_TIMEOUT_NS;
        setReachable(clientId, status.hearsMatcher() == Flag.TRUE);
        if (!isReachable(clientId)) {
            inputLossTimesNs.putIfAbsent(clientId, runningTimeNs);
        }
        linkedIds.set(clientId);
        witnessedIndexes.put(clientId, Math.max(0, status.witnessedIndex()));
        idsWithCancels.set(clientId, status.mayHaveCancels() == Flag.TRUE);
        roundTripsNs[clientId] = Math.clamp(status.roundTripNs(), 0, MAX_ROUND_TRIP_NS);
    }

    /** Returns the longest round trip to a reachable gateway. An overdue status counts like an unfinished one. */
    public long findLongestRoundTripNs() {
        long longestNs = 0;
        for (int clientId = 0; clientId < roundTripsNs.length; clientId++) {
            if (isReachable(clientId)) {
                long overdueNs = getSilenceNs(clientId) - statusIntervalsNs[clientId];
                longestNs = Math.max(longestNs, Math.max(roundTripsNs[clientId], overdueNs));
            }
        }
        return longestNs;
    }

    public long getSilenceNs(int clientId) {
        return runningTimeNs - lastHeardNs[clientId];
    }

    /** Returns for how long a gateway that does not hear this node has committed nothing while others have, or else 0. */
    public long getInputLossNs(int clientId) {
        return isReachable(clientId) || isInOutage() || !inputLossTimesNs.containsKey(clientId)
                ? 0
                : runningTimeNs - Math.max(inputLossTimesNs.get(clientId), outageEndNs);
    }

    /** Unlike {@link #getSilenceNs}, {@code durationNs} includes this node's pauses and the time before its start. */
    boolean wasHeardWithin(int clientId, long durationNs) {
        return freshInputTimesNs.get(clientId) > lastIterationNs - durationNs;
    }

    void recordAppliedBatch(int clientId) {
        if (isInOutage()) {
            outageEndNs = runningTimeNs;
        }
        lastBatchNs = runningTimeNs;
        batchTimesNs.put(clientId, runningTimeNs);
        inputLossTimesNs.remove(clientId);
    }

    /**
     * Keeps only the silence that the log confirms, because the previous leader may have heard a gateway that this node did not.
     * It starts after the gateway's last applied batch and after the last outage.
     */
    public void resetSilence() {
        long startNs = isInOutage() ? runningTimeNs : outageEndNs;
        Arrays.setAll(
                lastHeardNs,
                clientId -> Math.max(lastHeardNs[clientId], Math.max(startNs, batchTimesNs.get(clientId))));
    }

    boolean isInOutage() {
        return runningTimeNs - lastBatchNs >= Deadlines.MIN_OUTAGE_NS;
    }

    private LossReports getLossReports(int clientId) {
        return lossReports.computeIfAbsent(clientId, (int _) -> new LossReports());
    }

    private void trackGateway(int clientId) {
        int trackedCount = lastHeardNs.length;
        if (clientId >= trackedCount) {
            lastHeardNs = Arrays.copyOf(lastHeardNs, clientId + 1);
            Arrays.fill(lastHeardNs, trackedCount, clientId + 1, runningTimeNs);
            reachableUntilNs = Arrays.copyOf(reachableUntilNs, clientId + 1);
            roundTripsNs = Arrays.copyOf(roundTripsNs, clientId + 1);
            statusIntervalsNs = Arrays.copyOf(statusIntervalsNs, clientId + 1);
        }
    }
}
