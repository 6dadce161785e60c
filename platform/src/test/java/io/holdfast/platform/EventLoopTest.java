package io.holdfast.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.platform.simulation.ScriptedPeer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class EventLoopTest {
    private final EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING);
    private final ScriptedPeer client = new ScriptedPeer();
    private final ScriptedPeer server = new ScriptedPeer();

    @AfterEach
    void closeLoop() {
        loop.close();
    }

    static InetSocketAddress findFreeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new InetSocketAddress(socket.getInetAddress(), socket.getLocalPort());
        }
    }

    @Test
    void transfersMoreThanTheSocketBuffersHoldToAnUnresolvedAddress() throws IOException {
        InetSocketAddress address = findFreeAddress();
        byte[] payload = new byte[16 << 20];
        new SplittableRandom(1).nextBytes(payload);
        loop.getNetwork().listen(address, server::attachConnection);
        connectClient(InetSocketAddress.createUnresolved(address.getAddress().getHostAddress(), address.getPort()));
        client.sendBytesAndClose(payload);
        runUntil(server::hasReachedEnd);
        assertThat(server.getReceivedBytes()).isEqualTo(payload);
    }

    @Test
    void readsAfterAHalfClose() throws IOException {
        InetSocketAddress address = findFreeAddress();
        server.sendBytes(new byte[100]);
        loop.getNetwork().listen(address, connection -> {
            server.attachConnection(connection);
            connection.sendEndOfStream();
            return server;
        });
        client.sendBytes(new byte[10]);
        connectClient(address);
        runUntil(server::hasReachedEnd);
        assertThat(client.getReceivedByteCount()).isEqualTo(100);
        assertThat(server.getReceivedByteCount()).isEqualTo(10);
    }

    @Test
    void reportsARefusedConnectionAsEndOfStream() throws IOException {
        connectClient(findFreeAddress());
        assertThat(client.hasReachedEnd()).isFalse();
        runUntil(client::hasReachedEnd);
    }

    @Test
    void namesAnAddressThatIsInUse() throws IOException {
        InetSocketAddress address = findFreeAddress();
        loop.getNetwork().listen(address, server::attachConnection);
        assertThatThrownBy(() -> loop.getNetwork().listen(address, server::attachConnection))
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining(":" + address.getPort());
    }

    @Test
    void runsTasksInOrderAndCompletesThemOnTheLoop() {
        Worker worker = loop.createWorker("test");
        Thread loopThread = Thread.currentThread();
        List<Integer> executed = new ArrayList<>();
        List<Integer> completed = new ArrayList<>();
        List<Integer> expected =
                IntStream.range(0, Worker.MAX_PENDING_TASKS).boxed().toList();
        for (Integer index : expected) {
            worker.submit(new CallbackTask(() -> executed.add(index), () -> {
                assertThat(Thread.currentThread()).isSameAs(loopThread);
                completed.add(index);
            }));
        }
        assertThatThrownBy(() -> worker.submit(new CallbackTask(() -> {}, () -> {})))
                .hasMessageContaining("pending tasks");
        runUntil(() -> completed.size() == expected.size());
        assertThat(executed).isEqualTo(expected).isEqualTo(completed);
    }

    @Test
    void releasesACompletedTask() {
        Worker worker = loop.createWorker("test");
        WeakReference<Worker.Task> completedTask = submitEmptyTask(worker);
        worker.submit(new CallbackTask(() -> {}, loop::stop));
        loop.run(_ -> 0);

        System.gc();

        assertThat(completedTask.get()).isNull();
    }

    @Test
    void stopsTheNodeWhenATaskThrows() {
        loop.createWorker("disk")
                .submit(new CallbackTask(
                        () -> {
                            throw new UncheckedIOException(new IOException("No space left on device"));
                        },
                        () -> {}));
        assertThatThrownBy(() -> loop.run(_ -> 0))
                .isInstanceOf(NodeStoppedException.class)
                .hasMessageContainingAll("worker disk failed", "No space left on device");
    }

    @Test
    void writesNothingAfterStopNode() throws IOException {
        InetSocketAddress address = findFreeAddress();
        loop.getNetwork().listen(address, connection -> {
            loop.stopNode("checksum mismatch");
            assertThat(connection.write(new UnsafeBuffer(new byte[1]), 0, 1)).isEqualTo(-1);
            return server;
        });
        connectClient(address);
        assertThatThrownBy(() -> loop.run(_ -> 0))
                .isInstanceOf(NodeStoppedException.class)
                .hasMessage("checksum mismatch");
    }

    @Test
    void runsCommandsFromOtherThreadsOnTheLoop() {
        List<Thread> threads = new ArrayList<>();
        Thread.ofPlatform().start(() -> loop.execute(() -> threads.add(Thread.currentThread())));
        runUntil(() -> !threads.isEmpty());
        assertThat(threads).containsExactly(Thread.currentThread());
    }

    private static WeakReference<Worker.Task> submitEmptyTask(Worker worker) {
        Worker.Task task = new CallbackTask(() -> {}, () -> {});
        worker.submit(task);
        return new WeakReference<>(task);
    }

    private void connectClient(InetSocketAddress address) {
        client.attachConnection(loop.getNetwork().connect(address, client));
    }

    private void runUntil(BooleanSupplier condition) {
        loop.run(_ -> {
            if (condition.getAsBoolean()) {
                loop.stop();
            }
            return 0;
        });
    }
}
