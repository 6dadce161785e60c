package io.holdfast.matcher.log;

/** Turns a total of busy time into its recent share of all time, as an exponential moving average. */
public final class UtilizationMeter {
    private final long periodNs;
    private long sampleNs;
    private long sampleBusyNs;
    private double utilization;

    public UtilizationMeter(long periodNs, long nowNs) {
        this.periodNs = periodNs;
        sampleNs = nowNs;
    }

    /** The busy time of a long step is added only at its end, so one sample may exceed its interval. */
    public void addSample(long totalBusyNs, long nowNs) {
        long intervalNs = nowNs - sampleNs;
        utilization = (utilization * periodNs + (totalBusyNs - sampleBusyNs)) / (periodNs + intervalNs);
        sampleNs = nowNs;
        sampleBusyNs = totalBusyNs;
    }

    public int getPercent() {
        return Math.clamp(Math.round(100 * utilization), 0, 100);
    }
}
