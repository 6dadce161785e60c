package io.holdfast.node.flight;

import io.holdfast.admin.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The latest samples of a node's stages. It passes on those around an unusually slow one, and allocates only then. */
final class SampleRing {
    static final int LEADING_SAMPLE_COUNT = 30;
    static final int TRAILING_SAMPLE_COUNT = 10;

    private static final int CAPACITY = 128;
    private static final long MIN_SLOW_NS = 10_000_000;
    private static final long MIN_SAVED_NS = 1_000_000;

    /** Keeps a stage that is always slow, as on a distant site, from displacing the incidents. */
    private static final int SLOW_FACTOR = 3;

    private static final int MEAN_SAMPLE_COUNT = 500;

    /** {@code peakSource} returns the longest duration that has ended since its last call, or 0. */
    record Stage(String name, LongSupplier peakSource) {}

    private final Stage[] stages;
    private final Supplier<String> stateSource;
    private final Consumer<List<HistoryEvent>> output;
    private final long[] meansNs;
    private final long[][] durationsNs;
    private final long[] timesNs = new long[CAPACITY];
    private final String[] states = new String[CAPACITY];

    private long sampleCount;
    private long savedCount;
    private long saveEndCount;

    SampleRing(List<Stage> stages, Supplier<String> stateSource, Consumer<List<HistoryEvent>> output) {
        this.stages = stages.toArray(Stage[]::new);
        this.stateSource = stateSource;
        this.output = output;
        meansNs = new long[stages.size()];
        durationsNs = new long[CAPACITY][stages.size()];
    }

    void takeSample(long epochNs) {
        int slot = (int) (sampleCount++ % CAPACITY);
        timesNs[slot] = epochNs;
        states[slot] = stateSource.get();
        boolean isSlow = false;
        for (int index = 0; index < stages.length; index++) {
            long durationNs = stages[index].peakSource().getAsLong();
            long slowNs = Math.max(MIN_SLOW_NS, SLOW_FACTOR * meansNs[index]);
            durationsNs[slot][index] = durationNs;
            isSlow |= durationNs >= slowNs;
            // The limit keeps one long stall from hiding the next ones.
            meansNs[index] += durationNs == 0 ? 0 : (Math.min(durationNs, slowNs) - meansNs[index]) / MEAN_SAMPLE_COUNT;
        }
        if (isSlow) {
            if (savedCount >= saveEndCount) {
                savedCount = Math.max(savedCount, sampleCount - 1 - LEADING_SAMPLE_COUNT);
            }
            saveEndCount = sampleCount + TRAILING_SAMPLE_COUNT;
        }
        if (savedCount < saveEndCount && (sampleCount == saveEndCount || sampleCount - savedCount == CAPACITY)) {
            saveSamples();
        }
    }

    private void saveSamples() {
        List<HistoryEvent> events = new ArrayList<>();
        for (; savedCount < sampleCount; savedCount++) {
            int slot = (int) (savedCount % CAPACITY);
            HistoryEvent event = HistoryEvent.ofEpochNanos(timesNs[slot]);
            for (int index = 0; index < stages.length; index++) {
                if (durationsNs[slot][index] >= MIN_SAVED_NS) {
                    event.addDuration(stages[index].name(), durationsNs[slot][index]);
                }
            }
            if (!event.fields().isEmpty()) {
                events.add(event.addField("state", states[slot]));
            }
        }
        output.accept(events);
    }
}
