package io.holdfast.matcher.replica;

import io.holdfast.config.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Copies values of one event loop into the node's metrics ten times a second. */
public final class MetricSamplers {
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final List<Runnable> samplers = new ArrayList<>();
    private final Metrics metrics;
    private long nextSampleNs = Long.MIN_VALUE;

    public MetricSamplers(Metrics metrics) {
        this.metrics = metrics;
    }

    /** Samplers run in the order in which they were added. */
    public void addSampler(Runnable sampler) {
        samplers.add(sampler);
    }

    public void addGauge(String name, String help, LongSupplier source) {
        Metrics.Gauge gauge = metrics.addGauge(name, help);
        samplers.add(() -> gauge.setValue(source.getAsLong()));
    }

    /** The engine's counts fall while it restores a snapshot, and a counter must not. */
    public void addCounter(String name, String help, LongSupplier source) {
        Metrics.Counter counter = metrics.addCounter(name, help);
        samplers.add(() -> counter.add(Math.max(0, source.getAsLong() - counter.getValue())));
    }

    public void pollTimer(long nowNs) {
        if (nowNs >= nextSampleNs) {
            nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
            samplers.forEach(Runnable::run);
        }
    }
}
