package io.holdfast.gateway.session;

import static io.holdfast.gateway.cluster.CommitThroughput.INTERVALS_PER_SECOND;
import static io.holdfast.gateway.cluster.CommitThroughput.INTERVAL_NS;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.cluster.CommitThroughput;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.protocol.Deadlines;
import java.util.ArrayList;

/**
 * Bounds the gateway's <em>backlog</em>: the untransmitted cancels, replaces and records, which the matchers must apply whatever is refused.
 * A firm is not read while its own exceeds what they commit in a second, or while the total is far larger and it has more than an equal share. An
 * outage raises both limits, which then fall as its records commit. See journal/decisions/backlog-credit.md.
 */
final class BacklogCredit {
    /** The rate of these last intervals counts if it is higher, as it is at the start of a burst. */
    private static final int RECENT_INTERVAL_COUNT = 2;

    /** About 1,000 requests. */
    private static final long MIN_LIMIT_BYTES = 128 * 1024;

    /** Once a limit is saturated, this part of a second's commits applies, so that a standing backlog makes no request late. */
    private static final int SATURATION_DIVISOR = 3;

    /** One firm may have at most this many seconds of the gateway's own commits, because the other firms' records follow its own. */
    private static final int MAX_FIRM_LIMIT_FACTOR = 2;

    /** The total may be this many seconds of the gateway's own commits, because the start of an ordinary overload leaves up to three. */
    private static final int TOTAL_LIMIT_FACTOR = 4;

    /** An outage's backlog must shrink by one byte for this many committed ones. */
    private static final int RECOVERY_DIVISOR = 8;

    /** It lets every session examine the requests that it has received during the outage. */
    private static final long RECOVERY_END_DELAY_NS = 200_000_000L;

    private final ClusterClient client;
    private final RecordStream records;

    /** Those with a backlog during the current interval. */
    private final ArrayList<FirmQueue> activeFirms = new ArrayList<>();

    private final SaturationDetector firmSaturation = new SaturationDetector();
    private final SaturationDetector totalSaturation = new SaturationDetector();

    private long intervalStartNs;
    private long intervalStartBytes;
    private long queuedBytes;
    private long limitBytes = MIN_LIMIT_BYTES;
    private long clusterLimitBytes;
    private long outageBytes;
    private boolean isInOutage;
    private long recoveringNs;
    private long outageEndPosition;

    BacklogCredit(ClusterClient client, RecordStream records, long nowNs) {
        this.client = client;
        this.records = records;
        intervalStartNs = nowNs;
        recoveringNs = nowNs;
    }

    /** {@code byteCount} is negative for cancels and replaces that have been transmitted or answered. */
    void addQueuedBytes(FirmQueue firm, long byteCount) {
        queuedBytes += byteCount;
        firm.queuedBytes += byteCount;
        activateFirm(firm);
    }

    /** Charges the stream's last {@code byteCount} bytes. */
    void addRecordBytes(FirmQueue firm, long byteCount) {
        firm.recordBytes.addBytes(byteCount, records.getEndPosition(), records.getTransmitPosition());
        activateFirm(firm);
    }

    /** Tells whether a session of {@code firm} that has a backlog may be read. */
    boolean pollCredit(FirmQueue firm) {
        if (isInOutage) {
            return true;
        }
        double firmBytes = getFirmBytes(firm);
        if (firmBytes > getLimitBytes() + outageBytes) {
            firmSaturation.onCreditDenied();
            return false;
        }
        long maxTotalBytes = getTotalLimitBytes() + outageBytes;
        if (getBacklogBytes() > maxTotalBytes && firmBytes * activeFirms.size() > maxTotalBytes) {
            totalSaturation.onCreditDenied();
            return false;
        }
        return true;
    }

    /** Tells whether an outage has left a standing backlog in which the records of {@code firm} alone exceed the limit. */
    boolean isFlooding(FirmQueue firm) {
        return records.isBacklogStanding()
                && outageBytes > 0
                && firm.recordBytes.estimateBytes(records.getTransmitPosition()) > limitBytes;
    }

    boolean hasRecentDenial() {
        return firmSaturation.hasRecentDenial() || totalSaturation.hasRecentDenial();
    }

    /** Returns the end of the record stream at the end of the last outage. */
    long getOutageEndPosition() {
        return outageEndPosition;
    }

    void pollTimer(long nowNs) {
        if (client.getStallNs() >= Deadlines.MIN_OUTAGE_NS) {
            outageEndPosition = records.getEndPosition();
            recoveringNs = nowNs;
        } else if (client.isLimitedToRecords()) {
            recoveringNs = nowNs;
        }
        records.setBacklogStanding(nowNs - recoveringNs >= RECOVERY_END_DELAY_NS
                && records.getEndPosition() - records.getTransmitPosition() > limitBytes / 2);
        // Each stall would admit another part of a flood, whose responses are late already.
        isInOutage = client.isLimitedToRecords()
                || client.getStallNs() >= (isSaturated() ? Deadlines.MIN_OUTAGE_NS : Deadlines.MIN_LEADER_WAIT_NS);
        if (isInOutage) {
            outageBytes = Math.max(0, getBacklogBytes() - Math.min(getLimitBytes(), getTotalLimitBytes()) / 2);
        }
        if (nowNs - intervalStartNs < INTERVAL_NS) {
            return;
        }
        long intervalBytes = client.getThroughput().getTotalBytes() - intervalStartBytes;
        intervalStartBytes += intervalBytes;
        intervalStartNs = nowNs;
        activeFirms.removeIf(this::tryDeactivateFirm);
        if (!isInOutage) {
            outageBytes = Math.max(0, Math.min(outageBytes, getBacklogBytes()) - intervalBytes / RECOVERY_DIVISOR);
        }
        updateLimit(client.getThroughput());
        clusterLimitBytes = client.getClusterBytesPerSecond();
        firmSaturation.endInterval(nowNs);
        totalSaturation.endInterval(nowNs);
        // An outage's backlog can exhaust the credit of a firm that does not flood.
        client.setFlooded(firmSaturation.isSaturated() && outageBytes == 0);
    }

    private boolean isSaturated() {
        return firmSaturation.isSaturated() || totalSaturation.isSaturated();
    }

    private long getLimitBytes() {
        return firmSaturation.isSaturated()
                ? limitBytes / SATURATION_DIVISOR
                : Math.clamp(clusterLimitBytes, limitBytes, MAX_FIRM_LIMIT_FACTOR * limitBytes);
    }

    private long getTotalLimitBytes() {
        return totalSaturation.isSaturated()
                ? limitBytes / SATURATION_DIVISOR
                : Math.max(clusterLimitBytes, TOTAL_LIMIT_FACTOR * limitBytes);
    }

    private void updateLimit(CommitThroughput throughput) {
        long recentBytes =
                throughput.sumLastIntervals(RECENT_INTERVAL_COUNT) * INTERVALS_PER_SECOND / RECENT_INTERVAL_COUNT;
        limitBytes =
                Math.max(MIN_LIMIT_BYTES, Math.max(recentBytes, throughput.sumLastIntervals(INTERVALS_PER_SECOND)));
    }

    private long getBacklogBytes() {
        return queuedBytes + records.getEndPosition() - records.getTransmitPosition();
    }

    private double getFirmBytes(FirmQueue firm) {
        return firm.queuedBytes + firm.recordBytes.estimateBytes(records.getTransmitPosition());
    }

    private void activateFirm(FirmQueue firm) {
        if (!firm.isActive) {
            firm.isActive = true;
            activeFirms.add(firm);
        }
    }

    private boolean tryDeactivateFirm(FirmQueue firm) {
        firm.isActive = getFirmBytes(firm) > 0;
        return !firm.isActive;
    }
}
