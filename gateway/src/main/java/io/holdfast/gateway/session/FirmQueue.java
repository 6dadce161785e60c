package io.holdfast.gateway.session;

import io.holdfast.gateway.admission.FirmAccount;
import io.holdfast.gateway.admission.PendingRecordBytes;
import java.util.ArrayDeque;

/** One firm's sessions that have untransmitted requests, in round-robin order, and its position in the {@link TransmitScheduler}. */
final class FirmQueue implements Comparable<FirmQueue> {
    /** The leader names the heavy firms every 500 ms for as long as it has an apply backlog. */
    static final long HEAVY_VALIDITY_NS = 1_200_000_000L;

    /** A light firm may go this many times faster, so that the heavy firms' cancels do not reduce its share. */
    static final double LIGHT_FIRM_WEIGHT = 16;

    final FirmAccount account;
    final ArrayDeque<ActiveSession> sessions = new ArrayDeque<>();

    /** The virtual time of its next turn, in requests of a light firm. */
    double turnTime;

    /** The virtual time at which the first request of that turn ends. It ranks a light firm before all heavy ones that wait. */
    double finishTime;

    /** Orders the firms that have the same {@link #finishTime}. */
    long arrivalNumber;

    /** What it has transmitted out of turn, which delays its next turn. */
    double debt;

    /** The last scan that found none of its requests overdue. */
    long promptNs;

    /** The size of the queues of {@link #sessions} at the last scan. */
    long untransmittedBytes;

    // Its part of the backlog, which {@link BacklogCredit} maintains.
    final PendingRecordBytes recordBytes = new PendingRecordBytes();
    long queuedBytes;
    boolean isActive;

    private double spread;
    private long heavyEndNs = Long.MIN_VALUE;

    FirmQueue(FirmAccount account) {
        this.account = account;
    }

    /** {@code spreadPercent} is the firm's requests at all gateways, in percent of those at its busiest one. */
    void markHeavy(int spreadPercent, long nowNs) {
        spread = spreadPercent / 100.0;
        heavyEndNs = nowNs + HEAVY_VALIDITY_NS;
    }

    boolean isHeavy(long nowNs) {
        return nowNs < heavyEndNs;
    }

    /** Returns the virtual time that one of its requests takes. */
    double getRequestCost(long nowNs) {
        return isHeavy(nowNs) ? LIGHT_FIRM_WEIGHT * spread : 1;
    }

    @Override
    public int compareTo(FirmQueue other) {
        int order = Double.compare(finishTime, other.finishTime);
        return order != 0 ? order : Long.compare(arrivalNumber, other.arrivalNumber);
    }
}
