package io.holdfast.node.flight;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.admin.HistoryEvent;
import io.holdfast.platform.PeakDuration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SampleRingTest {
    private final PeakDuration peak = new PeakDuration();
    private final List<HistoryEvent> saved = new ArrayList<>();
    private final SampleRing ring =
            new SampleRing(List.of(new SampleRing.Stage("write", peak::takePeakNs)), () -> "leader", saved::addAll);
    private long sampleCount;

    @Test
    void savesOnlyTheSamplesAroundASlowOne() {
        takeSamples(500, 2);
        takeSamples(1, 12);
        takeSamples(500, 2);

        assertThat(listSavedIndexes())
                .isEqualTo(listRange(500 - SampleRing.LEADING_SAMPLE_COUNT, 501 + SampleRing.TRAILING_SAMPLE_COUNT));
        assertThat(saved.get(SampleRing.LEADING_SAMPLE_COUNT).fields())
                .isEqualTo(Map.of("write_us", "12000", "state", "leader"));
    }

    @Test
    void savesEachSampleOfAnIncidentThatExceedsTheRingOnce() {
        for (int index = 0; index < 100; index++) {
            takeSamples(1, 500);
            takeSamples(4, 2);
        }
        takeSamples(100, 2);

        assertThat(listSavedIndexes()).isEqualTo(listRange(0, 496 + SampleRing.TRAILING_SAMPLE_COUNT));
    }

    @Test
    void savesNothingOfAStageThatIsAlwaysSlow() {
        takeSamples(3000, 20);
        saved.clear();
        takeSamples(1000, 20);
        assertThat(saved).isEmpty();

        takeSamples(1, 70);
        takeSamples(100, 20);
        assertThat(listSavedIndexes()).contains(4000L);
    }

    private void takeSamples(int count, long durationMs) {
        for (int index = 0; index < count; index++) {
            peak.recordDuration(durationMs * 1_000_000);
            peak.recordDuration(1);
            ring.takeSample(1_000_000 * sampleCount++);
        }
    }

    private List<Long> listSavedIndexes() {
        return saved.stream().map(event -> event.time().toEpochMilli()).toList();
    }

    private static List<Long> listRange(long start, long end) {
        return LongStream.range(start, end).boxed().toList();
    }
}
