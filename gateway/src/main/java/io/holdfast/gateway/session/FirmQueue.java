package io.holdfast.gateway.session;

import io.holdfast.gateway.admission.FirmAccount;
import java.util.ArrayDeque;

/** One firm's sessions that have untransmitted requests, in round-robin order, and its position in the {@link TransmitScheduler}. */
final class FirmQueue implements Comparable<FirmQueue> {
    /** The leader repeats a spread every 500 ms for as long as it is overloaded. */
    private static final long SPREAD_VALIDITY_NS = 1_200_000_000L;

    private static final long ARRIVAL_INTERVAL_NS = 500_000_000L;

    final FirmAccount account;
    final ArrayDeque<ActiveSession> sessions = new ArrayDeque<>();

    /** The virtual time of its next turn, in requests of a firm that uses one gateway. */
    double turnTime;

    /** Orders the firms that have the same {@link #turnTime}. */
    long arrivalNumber;

    /** What it has transmitted out of turn, which delays its next turn. */
    double debt;

    /** The last scan that found none of its requests overdue. */
    long promptNs;

    private long arrivalIntervalIndex;
    private int arrivalCount;
    private int previousArrivalCount;
    private double spread;
    private long spreadExpiryNs = Long.MIN_VALUE;

    FirmQueue(FirmAccount account) {
        this.account = account;
    }

    void countArrival(long nowNs) {
        advanceInterval(nowNs);
        arrivalCount++;
    }

    /** Returns the firm's requests per second at this gateway, over the last half to whole second. */
    double getArrivalRate(long nowNs) {
        advanceInterval(nowNs);
        return (previousArrivalCount + arrivalCount)
                * 1e9
                / (ARRIVAL_INTERVAL_NS + Math.floorMod(nowNs, ARRIVAL_INTERVAL_NS));
    }

    void setSpread(int percent, long nowNs) {
        spread = percent / 100.0;
        spreadExpiryNs = nowNs + SPREAD_VALIDITY_NS;
    }

    /** Returns the firm's requests at all gateways, divided by those at its busiest one. One request here counts for that many. */
    double getSpread(long nowNs) {
        return nowNs < spreadExpiryNs ? spread : 1;
    }

    @Override
    public int compareTo(FirmQueue other) {
        int order = Double.compare(turnTime, other.turnTime);
        return order != 0 ? order : Long.compare(arrivalNumber, other.arrivalNumber);
    }

    private void advanceInterval(long nowNs) {
        long intervalIndex = Math.floorDiv(nowNs, ARRIVAL_INTERVAL_NS);
        if (intervalIndex != arrivalIntervalIndex) {
            previousArrivalCount = intervalIndex == arrivalIntervalIndex + 1 ? arrivalCount : 0;
            arrivalCount = 0;
            arrivalIntervalIndex = intervalIndex;
        }
    }
}
