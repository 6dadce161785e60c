package io.holdfast.gateway.admission;

import io.holdfast.config.FairShare;
import io.holdfast.platform.TokenBucket;

/**
 * The work that one firm causes at this gateway. Each charge returns the time until which the session that caused it must wait,
 * so the firm's sessions take turns. See journal/decisions/cost-model.md.
 */
public final class FirmAccount {
    // A firm may read ahead by the larger of these. The second covers a waiting session's poll interval.
    private static final long BURST_REPORT_COUNT = 256;
    private static final long BURST_NS = 4_000_000L;

    /** An order with more fills than this is a sweep. */
    private static final int MAX_ORDINARY_FILL_COUNT = 256;

    /** Work that is known only from its reports overdraws by at most this many. It covers the fills of a failover's backlog. */
    private static final long MAX_OVERDRAFT_REPORT_COUNT = 4096;

    /** Fills beyond either limit stall all firms. They cost this much, as does every report of their firm until they are paid. */
    private static final long SWEEP_REPORT_NS = 250_000;

    /** After a single sweep, a session whose input has waited this long is read at the ordinary rate, so that it is not shed. */
    private static final long MAX_INPUT_DELAY_NS = 500_000_000L;

    /** Load shedding ends when it has rejected nothing for this long under a committing leader. It outlasts a failover. */
    private static final long SHEDDING_TIMEOUT_NS = 500_000_000L;

    /** A firm that is shed does not wait for credit, so it gets a larger burst. Half of that is reserved for its cancels. */
    private static final long SHEDDING_BURST_NS = 80_000_000L;

    private static final long SECOND_NS = 1_000_000_000L;
    private static final long MAX_SWEEP_OVERDRAFT_NS = 60 * SECOND_NS;
    private static final long SPREAD_VALIDITY_NS = SECOND_NS;

    /** A firm's resends and Logons may take a quarter of the gateway's time. */
    private static final int GATEWAY_TIME_WEIGHT = 4;

    /** All firms wait for a read of the order history. A firm may cause one in this time, after a burst of one second. */
    private static final long HISTORY_READ_NS = 2_000_000L;

    /** The cost of every report beyond that. The reads are known only afterwards, so this keeps them from coming in bursts. */
    private static final long HISTORY_REPORT_NS = 1_000_000L;

    private final VenueLimits limits;
    private final FirmWindow window;
    private final TokenBucket work = new TokenBucket(BURST_NS);
    private final TokenBucket sweepReports = new TokenBucket(SECOND_NS);
    private final TokenBucket historyReads = new TokenBucket(SECOND_NS);

    // The firm's part of the gateway's uncommitted records.
    private final PendingRecordBytes backlog = new PendingRecordBytes();
    private long backlogResponseCount;
    private long backlogGeneration = -1;

    private int lastSweepFillNumber;
    /** The last sweep began during a slow period. */
    private boolean hasRepeatedSweep;

    private long sheddingEndNs = Long.MIN_VALUE;
    private long shedCount;

    private int dropCopyCount;
    private int spreadPercent;
    private long spreadExpiryNs = Long.MIN_VALUE;

    public FirmAccount(VenueLimits limits) {
        this.limits = limits;
        window = new FirmWindow(limits);
    }

    public FirmWindow getWindow() {
        return window;
    }

    public void addDropCopies(int count) {
        dropCopyCount += count;
    }

    /** From now on, the firm's excess requests are rejected instead of delayed. */
    public void startShedding() {
        if (limits.isSheddingSupported) {
            sheddingEndNs = limits.committingClockNs + SHEDDING_TIMEOUT_NS;
        }
    }

    public boolean isShedding() {
        return limits.committingClockNs < sheddingEndNs;
    }

    public boolean areHeavyFirmsNamed(long nowNs) {
        return nowNs < limits.heavyFirmsEndNs;
    }

    public void onRequestsShed(int requestCount) {
        shedCount += requestCount;
        startShedding();
    }

    /** Returns the count of requests that were shed since the last call. */
    public long takeShedCount() {
        long count = shedCount;
        shedCount = 0;
        return count;
    }

    /** Tells whether a firm that is shed has credit beyond the reserve for its cancels. */
    boolean hasSpareCredit(long nowNs) {
        return limits.firmWorkRate == 0 || !work.isOverdrawn(nowNs - SHEDDING_BURST_NS / 2);
    }

    /** Counts responses of the gateway itself, whose records take {@code recordBytes} in all. */
    void addBacklog(int responseCount, int recordBytes) {
        if (recordBytes <= 0) {
            return;
        }
        if (backlog.estimateBytes(limits.committedPosition) == 0) {
            backlogResponseCount = 0;
        }
        backlog.addBytes(recordBytes, limits.endPosition + recordBytes, limits.committedPosition);
        backlogResponseCount += responseCount;
        if (backlogGeneration != limits.backlogGeneration) {
            backlogGeneration = limits.backlogGeneration;
            limits.backlogFirmCount++;
        }
    }

    /** Tells whether the firm's uncommitted responses would fill a storage budget if they went on. No leader can tell that. */
    boolean exceedsBacklogShare() {
        if (backlogResponseCount < FairShare.MIN_REFUSAL_COUNT) {
            return false;
        }
        double byteCount = Math.min(backlog.estimateBytes(limits.committedPosition), (double) limits.getBacklogBytes());
        return byteCount > limits.getMinFirmBacklogBytes()
                && byteCount / FairShare.REFUSALS_TO_FREE_RATIO > limits.getFreeBacklogBytes();
    }

    /** A lower spread takes effect only after a quarter of the last one's validity, so that a short pause gains nothing. */
    public void onSpread(int percent, long nowNs) {
        if (percent >= getSpreadPercent(nowNs + SPREAD_VALIDITY_NS * 3 / 4)) {
            spreadPercent = percent;
            spreadExpiryNs = nowNs + SPREAD_VALIDITY_NS;
        }
    }

    public void onHistoryRead(long nowNs) {
        window.onHistoryRead(nowNs);
        historyReads.takeTime(HISTORY_READ_NS * getSpreadPercent(nowNs) / 100, nowNs);
        historyReads.limitOverdraft(SECOND_NS, nowNs);
    }

    /** {@code fillNumber} counts an order's fills from 1, and is 0 for other work. Each drop copy adds half to the cost. */
    long chargeReports(int reportCount, int fillNumber, long inputDelayNs, long nowNs) {
        if (limits.firmWorkRate == 0) {
            return nowNs;
        }
        long weightPercent = (long) reportCount * (2 + dropCopyCount) * getSpreadPercent(nowNs) / 2;
        long reportNs = SECOND_NS / limits.firmWorkRate;
        work.setCapacityNs(Math.max(isShedding() ? SHEDDING_BURST_NS : BURST_NS, BURST_REPORT_COUNT * reportNs));
        boolean isSlowed = sweepReports.isOverdrawn(nowNs) && (hasRepeatedSweep || inputDelayNs < MAX_INPUT_DELAY_NS);
        long costNs = historyReads.isOverdrawn(nowNs) ? HISTORY_REPORT_NS : isSlowed ? SWEEP_REPORT_NS : reportNs;
        work.takeTime(costNs * weightPercent / 100, nowNs);
        boolean isBeyondOverdraft = work.limitOverdraft(MAX_OVERDRAFT_REPORT_COUNT * reportNs, nowNs);
        if (fillNumber > (isBeyondOverdraft ? 0 : MAX_ORDINARY_FILL_COUNT)) {
            if (fillNumber != lastSweepFillNumber + 1) {
                hasRepeatedSweep = sweepReports.isOverdrawn(nowNs);
            }
            lastSweepFillNumber = fillNumber;
            sweepReports.takeTime(SWEEP_REPORT_NS * weightPercent / 100, nowNs);
            sweepReports.limitOverdraft(MAX_SWEEP_OVERDRAFT_NS, nowNs);
        }
        return work.getEmptyNs();
    }

    long chargeGatewayTime(long durationNs, long nowNs) {
        // Anything longer was a pause of the process.
        work.takeTime(GATEWAY_TIME_WEIGHT * Math.min(BURST_NS, durationNs), nowNs);
        return work.getEmptyNs();
    }

    private int getSpreadPercent(long nowNs) {
        return nowNs < spreadExpiryNs ? spreadPercent : 100;
    }
}
