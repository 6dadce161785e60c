package io.holdfast.node.warmup;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/** Echoes messages over a loopback connection, because a simulated cluster runs neither the event loop nor the JDK's sockets. */
final class SocketWarmUp {
    /** Above the invocation count at which the JIT's last tier compiles a method. */
    static final int READ_COUNT = 40_000;

    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(30);

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[200]);
    private int readCount;

    private SocketWarmUp() {}

    /** Runs on the calling thread, and returns the count of reads. */
    static int runWarmUp(BooleanSupplier isCancelled) {
        return new SocketWarmUp().echoMessages(isCancelled);
    }

    private int echoMessages(BooleanSupplier isCancelled) {
        try (EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING)) {
            long endNs = loop.getClock().getNanoTime() + TIMEOUT_NS;
            loop.openConnectionPair(this::startEcho);
            loop.run(nowNs -> {
                if (readCount >= READ_COUNT || nowNs >= endNs || isCancelled.getAsBoolean()) {
                    loop.stop();
                }
                return 0;
            });
        }
        return readCount;
    }

    private ConnectionHandler startEcho(Connection connection) {
        connection.write(message, 0, message.capacity());
        return new ConnectionHandler() {
            @Override
            public void onReadable() {
                int length = connection.read(message, 0, message.capacity());
                if (length > 0) {
                    readCount++;
                    connection.write(message, 0, length);
                }
            }

            @Override
            public void onWritable() {}
        };
    }
}
