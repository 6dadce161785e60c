package io.holdfast.loadgen.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeakTest {
    private final SessionHistory history = new SessionHistory(
            new SessionProfile("S", "F", false, false, false, false, false, false, false), ChunkPool.createOnHeap(), 0);

    @ParameterizedTest
    @CsvSource({"1000, 7", "2000, 5"})
    void refillsAfterTheLastFillOfAnUncross(long secondFillMs, int expectedVisibleQuantity) {
        Event request = history.appendEvent(EventType.NEW_ORDER, 0, new Event());
        request.setMaxFloor(7);
        Peak peak = new Peak(request);

        peak.applyFill(createAuctionFill(28, 1000));
        peak.applyFill(createAuctionFill(2, secondFillMs));

        assertThat(peak.getVisibleQuantity(/* leavesQuantity= */ 100)).isEqualTo(expectedVisibleQuantity);
    }

    private Event createAuctionFill(int quantity, long timeMs) {
        Event fill = history.appendEvent(EventType.EXECUTION_REPORT, 0, new Event());
        fill.setExecType(Codes.TRADE);
        fill.setLastQuantity(quantity);
        fill.setTradeId(fill.getIndex());
        fill.setFillEpochNs(TimeUnit.MILLISECONDS.toNanos(timeMs));
        return fill;
    }
}
