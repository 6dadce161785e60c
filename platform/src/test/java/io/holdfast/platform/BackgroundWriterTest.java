package io.holdfast.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.ScriptedPeer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The loop's agent always reports work, so the loop spins and the server writes on its worker. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class BackgroundWriterTest {
    private final EventLoop loop = new EventLoop(new EventLoop.Options(1000, 0));
    private final ScriptedPeer client = new ScriptedPeer();
    private final ScriptedPeer server = new ScriptedPeer();
    private final byte[] payload = new byte[16 << 20];
    private Connection clientConnection;
    private Connection serverConnection;
    private int taskCount;

    @BeforeEach
    void connectPeers() throws IOException {
        new SplittableRandom(1).nextBytes(payload);
        InetSocketAddress address = EventLoopTest.findFreeAddress();
        Worker worker = loop.createWorker("writer");
        loop.getNetwork().listen(address, connection -> {
            serverConnection = connection;
            connection.setWriteWorker(task -> {
                taskCount++;
                worker.submit(task);
            });
            return server.attachConnection(connection);
        });
        clientConnection = loop.getNetwork().connect(address, client);
        client.attachConnection(clientConnection);
    }

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    @Test
    void transfersMoreThanTheRingAndTheSocketHoldInOrder() {
        runWhenBusy(() -> server.sendBytes(payload), () -> client.getReceivedByteCount() == payload.length);

        assertThat(client.getReceivedBytes()).isEqualTo(payload);
        assertThat(taskCount).isPositive();
    }

    @Test
    void closesAfterTheAcceptedBytes() {
        byte[] message = Arrays.copyOf(payload, 1000);

        runWhenBusy(() -> server.sendBytesAndClose(message), client::hasReachedEnd);

        assertThat(client.getReceivedBytes()).isEqualTo(message);
        assertThat(taskCount).isOne();
    }

    @Test
    void failsALaterWriteAfterThePeerHasClosed() {
        UnsafeBuffer buffer = new UnsafeBuffer(payload);

        runWhenBusy(
                () -> {
                    serverConnection.setReadEnabled(false);
                    clientConnection.close();
                },
                () -> serverConnection.write(buffer, 0, 1000) < 0);

        assertThat(taskCount).isPositive();
    }

    private void runWhenBusy(Runnable action, BooleanSupplier isDone) {
        loop.run(new Agent() {
            private boolean hasStarted;

            @Override
            public int doWork(long nowNs) {
                if (!hasStarted && serverConnection != null && loop.isSpinning()) {
                    hasStarted = true;
                    action.run();
                }
                if (hasStarted && isDone.getAsBoolean()) {
                    loop.stop();
                }
                return 1;
            }
        });
    }
}
