package io.holdfast.matcher.repair;

import io.holdfast.config.Metrics;
import io.holdfast.platform.ScrubCounters;

/** Publishes the scrub and repair counts of one kind of stored data. */
public final class ScrubMetrics {
    private static final String LABEL = "data";

    private final ScrubCounters counters;
    private final Metrics.Counter scrubbedBytes;
    private final Metrics.Counter damagedCount;
    private final Metrics.Gauge unrepairedCount;

    public ScrubMetrics(Metrics metrics, String dataName, ScrubCounters counters) {
        this.counters = counters;
        scrubbedBytes = metrics.addCounter("scrubbed_bytes", "Bytes that the scrub has verified.", LABEL, dataName);
        damagedCount = metrics.addCounter("storage_damaged", "Damaged file ranges found.", LABEL, dataName);
        unrepairedCount =
                metrics.addGauge("storage_unrepaired", "Damaged file ranges that wait for a repair.", LABEL, dataName);
    }

    public void updateMetrics() {
        scrubbedBytes.add(counters.getScrubbedBytes() - scrubbedBytes.getValue());
        damagedCount.add(counters.getDamagedCount() - damagedCount.getValue());
        unrepairedCount.setValue(counters.getUnrepairedCount());
    }
}
