package io.holdfast.loadgen.workload;

import java.util.random.RandomGenerator;

/** Poisson arrivals whose rate rises in short bursts. Bursts depend on the time alone, so all threads share them. */
public final class ArrivalProcess {
    private static final long SLOT_NS = 5_000_000;
    private static final int SLOTS_PER_BURST = 20;
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final RandomGenerator random;
    private final double baseRatePerNs;
    private final double burstFactor;
    private double rateFactor = 1;
    private long nextArrivalNs = Long.MAX_VALUE;

    public ArrivalProcess(double ratePerSecond, double burstFactor, RandomGenerator random) {
        this.random = random;
        this.baseRatePerNs = ratePerSecond / 1e9 / (1 + (burstFactor - 1) / SLOTS_PER_BURST);
        this.burstFactor = burstFactor;
    }

    /** Starts the schedule. With a rate of 0 nothing ever arrives. */
    public void startSchedule(long nowNs) {
        if (baseRatePerNs > 0) {
            nextArrivalNs = nowNs;
            takeArrival();
        }
    }

    /** Multiplies the rate by a positive {@code factor}, after the next arrival. */
    public void setRateFactor(double factor) {
        rateFactor = factor;
    }

    public long getNextArrivalNs() {
        return nextArrivalNs;
    }

    /** Returns the time of the next arrival, and draws the one after it. */
    public long takeArrival() {
        long arrivalNs = nextArrivalNs;
        double remainingNs = random.nextExponential() / (baseRatePerNs * rateFactor);
        // If a gap spans a whole burst cycle, bursts only scale it.
        if (remainingNs > SLOT_NS * SLOTS_PER_BURST) {
            nextArrivalNs += (long) Math.min(1e15, remainingNs / (1 + (burstFactor - 1) / SLOTS_PER_BURST));
            return arrivalNs;
        }
        while (true) {
            long slot = Math.floorDiv(nextArrivalNs, SLOT_NS);
            long slotRestNs = (slot + 1) * SLOT_NS - nextArrivalNs;
            double factor = isBurst(slot) ? burstFactor : 1;
            if (remainingNs < slotRestNs * factor) {
                nextArrivalNs += Math.round(remainingNs / factor);
                return arrivalNs;
            }
            remainingNs -= slotRestNs * factor;
            nextArrivalNs += slotRestNs;
        }
    }

    /** Each cycle has exactly one burst, so that even a short run meets its mean rate. */
    private static boolean isBurst(long slot) {
        long cycleHash = (Math.floorDiv(slot, SLOTS_PER_BURST) * GOLDEN_RATIO) >>> Integer.SIZE;
        return cycleHash % SLOTS_PER_BURST == Math.floorMod(slot, SLOTS_PER_BURST);
    }
}
