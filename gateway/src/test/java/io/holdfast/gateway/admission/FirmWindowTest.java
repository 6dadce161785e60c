package io.holdfast.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FirmWindowTest {
    private static final long MILLISECOND_NS = 1_000_000L;
    private static final int MAX_REQUEST_COUNT = 100_000;

    private final VenueLimits limits = new VenueLimits();
    private final FirmWindow window = new FirmWindow(limits);
    private long lastNumber;
    private long nowNs;

    FirmWindowTest() {
        limits.setHistoryOnDisk(true);
    }

    @Test
    void hasNoLimitWhileTheWholeHistoryIsInMemory() {
        limits.setHistoryOnDisk(false);

        assertThat(transmitRound()).isEqualTo(MAX_REQUEST_COUNT);
    }

    @Test
    void growsWithEachRoundAndShrinksOnlyWhileALeaderCommits() {
        assertThat(transmitRound()).isEqualTo(FirmWindow.INITIAL_REQUEST_COUNT);
        assertThat(transmitRound()).isEqualTo(320);

        advanceTime(10_000, /* isCommitting= */ false);
        assertThat(transmitRound()).isEqualTo(1344);

        advanceTime(10_000, /* isCommitting= */ true);
        assertThat(transmitRound()).isEqualTo(FirmWindow.INITIAL_REQUEST_COUNT);
    }

    @Test
    void isSmallOnlyWhileTheFirmCausesManyReads() {
        transmitRound();
        IntStream.range(0, 10).forEach(_ -> window.onHistoryRead(nowNs));
        assertThat(transmitRound()).isEqualTo(320);

        IntStream.range(0, 1000).forEach(_ -> window.onHistoryRead(nowNs));
        assertThat(transmitRound()).isEqualTo(FirmWindow.READING_REQUEST_COUNT);

        advanceTime(300, /* isCommitting= */ true);
        assertThat(transmitRound()).isEqualTo(FirmWindow.INITIAL_REQUEST_COUNT);
    }

    /** Commits all earlier requests, fills the window, and returns its size. */
    private long transmitRound() {
        long committedNumber = lastNumber;
        while (lastNumber - committedNumber < MAX_REQUEST_COUNT && window.pollCapacity(committedNumber, nowNs)) {
            window.onRequestTransmitted(++lastNumber);
        }
        return lastNumber - committedNumber;
    }

    private void advanceTime(long durationMs, boolean isCommitting) {
        nowNs += durationMs * MILLISECOND_NS;
        limits.updateShedding(/* isSupported= */ true, isCommitting ? Long.MAX_VALUE : 0, nowNs);
    }
}
