package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.session.ReportStreams;
import io.holdfast.engine.store.Locator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportStreamsTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "1, 1200, 1200", "3, 1200, 1200", "9000, 1200, 1200", "128000, 120, 1200"})
    void estimatesTheBytesOfShortAndOfAlternatingStreams(int reportCount, int evenLength, int oddLength) {
        ReportStreams streams = new ReportStreams(StateMemory.onHeap(1 << 16));
        long expectedBytes = 0;
        for (int index = 0; index < reportCount; index++) {
            int length = index % 2 == 0 ? evenLength : oddLength;
            streams.appendReport(0, Locator.packLocator(expectedBytes, length));
            expectedBytes += length;
        }

        assertThat(streams.estimateReportBytes(0)).isCloseTo(expectedBytes, withinPercentage(25));
    }
}
