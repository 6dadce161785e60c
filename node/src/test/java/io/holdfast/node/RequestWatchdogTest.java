package io.holdfast.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.RequestTracker.Progress;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestWatchdogTest {
    @Test
    void timesOutOnceAfterTenSecondsWithoutProgress() {
        assertThat(findTimeouts(_ -> new Progress(7, 40, 5, 0))).containsExactly(100);
    }

    @Test
    void acceptsRequestThatReportsOrWaitsForTheDisk() {
        assertThat(findTimeouts(index -> new Progress(7, 40, index / 99, 0))).isEmpty();
        assertThat(findTimeouts(index -> new Progress(7, 40, 5, index / 99))).isEmpty();
    }

    private static int[] findTimeouts(IntFunction<Progress> samples) {
        RequestWatchdog watchdog = new RequestWatchdog();
        return IntStream.range(0, 1000)
                .filter(index -> watchdog.addSample(samples.apply(index)))
                .toArray();
    }
}
