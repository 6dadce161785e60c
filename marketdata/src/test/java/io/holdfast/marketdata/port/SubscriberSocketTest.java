package io.holdfast.marketdata.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SubscriberSocketTest {
    private final FakeClock clock = new FakeClock();
    private final FakeConnection connection = new FakeConnection(clock);
    private final SubscriberSocket socket = connection.socket;

    @Test
    void writeTimeoutCountsOnlyTimeInWhichNoByteIsAccepted() {
        socket.queueOutput(new UnsafeBuffer(new byte[1000]));
        runForSeconds(60, () -> connection.writableBytes = 1);
        runForSeconds(9, () -> {});
        assertThat(socket.isOpen()).isTrue();

        runForSeconds(2, () -> {});
        assertThat(socket.findCloseReason()).isEqualTo(CloseReason.SLOW_READER);
    }

    @Test
    void lastOutputSurvivesHeartbeatsUntilTheSubscriberCloses() {
        endOutput();
        connection.readResult = 3;
        runForSeconds(60, socket::onReadable);
        assertThat(connection.isOutputEnded).isTrue();
        assertThat(connection.isClosed).isFalse();

        connection.readResult = -1;
        socket.onReadable();
        assertThat(socket.findCloseReason()).isEqualTo(CloseReason.SNAPSHOT_SENT);
    }

    @Test
    void silentSubscriberIsClosedAfterItsLastOutput() {
        endOutput();
        runForSeconds(15, () -> {});

        assertThat(socket.findCloseReason()).isEqualTo(CloseReason.SNAPSHOT_SENT);
    }

    private void endOutput() {
        connection.writableBytes = 10;
        socket.queueOutput(new UnsafeBuffer(new byte[10]));
        socket.closeAfterOutput(CloseReason.SNAPSHOT_SENT);
    }

    private void runForSeconds(int secondCount, Runnable step) {
        for (int second = 0; second < secondCount; second++) {
            clock.nowNs += TimeUnit.SECONDS.toNanos(1);
            step.run();
            socket.checkTimeouts(clock.nowNs);
            socket.flushOutput();
        }
    }
}
