package io.holdfast.benchmarks.log;

import io.holdfast.benchmarks.harness.ClusterLayout;
import io.holdfast.benchmarks.harness.EchoClient;
import io.holdfast.platform.Agent;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.link.Transport;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.ControlledMessageHandler.Action;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a link to every replica and follows the leader of the highest term. Like Aeron's client it has a network
 * thread, which it reaches through ring buffers.
 */
final class LogEchoClient implements EchoClient {
    private static final int RING_BYTES = 1 << 20;
    private static final int BATCH_TYPE = 1;
    private static final int LEADER_CHANGE_TYPE = 2;

    private final RingBuffer requests = createRing();
    private final RingBuffer events = createRing();
    private final UnsafeBuffer batchView = new UnsafeBuffer();
    private final EventLoop loop = new EventLoop(new EventLoop.Options(TimeUnit.SECONDS.toNanos(1), 0));
    private final MessageHandler eventHandler;
    private final Thread networkThread;

    LogEchoClient(ClusterLayout layout, Listener listener) {
        eventHandler = (type, buffer, offset, length) -> {
            if (type == BATCH_TYPE) {
                listener.onBatchEchoed(buffer.getLong(offset, ByteOrder.LITTLE_ENDIAN), length / REQUEST_LENGTH);
            } else {
                listener.onLeaderChanged(buffer.getInt(offset));
            }
        };
        networkThread = Thread.ofPlatform().name("echo-client").start(() -> {
            try (loop) {
                loop.run(new NetworkAgent(LogEngine.listAddresses(layout)));
            }
        });
    }

    @Override
    public boolean trySendBatch(ByteBuffer batch, int length) {
        batchView.wrap(batch);
        return requests.write(BATCH_TYPE, batchView, 0, length);
    }

    @Override
    public void pollEvents() {
        events.read(eventHandler);
    }

    @Override
    public void close() {
        loop.stop();
        try {
            networkThread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static RingBuffer createRing() {
        return new OneToOneRingBuffer(
                new UnsafeBuffer(ByteBuffer.allocateDirect(RING_BYTES + RingBufferDescriptor.TRAILER_LENGTH)));
    }

    private final class NetworkAgent implements Agent, LinkHandler, ControlledMessageHandler {
        private final Transport transport = new LinkTransport(loop, NodeId.ofGateway(0), LogEngine.CREDENTIALS);
        private final UnsafeBuffer leaderChange = new UnsafeBuffer(new byte[Integer.BYTES]);
        private @Nullable Link leaderLink;
        private long leaderTerm;

        NetworkAgent(List<InetSocketAddress> addresses) {
            for (int index = 0; index < addresses.size(); index++) {
                transport.dial(NodeId.ofMatcher(index), addresses.get(index), this);
            }
        }

        @Override
        public int doWork(long nowNs) {
            int workCount = transport.doWork(nowNs) + requests.controlledRead(this);
            transport.flushLinks();
            return workCount;
        }

        /** Without a leader a batch is dropped, and the harness resends it after the next leader change. */
        @Override
        public Action onMessage(int type, MutableDirectBuffer buffer, int offset, int length) {
            Link link = leaderLink;
            return link == null || !link.isOpen() || link.offer(buffer, offset, length)
                    ? Action.CONTINUE
                    : Action.ABORT;
        }

        @Override
        public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
            if (length >= REQUEST_LENGTH) {
                return events.write(BATCH_TYPE, buffer, offset, length);
            }
            long term = buffer.getLong(offset);
            if (term < leaderTerm) {
                return true;
            }
            leaderTerm = term;
            leaderLink = link;
            leaderChange.putInt(0, link.getPeer().index());
            return events.write(LEADER_CHANGE_TYPE, leaderChange, 0, Integer.BYTES);
        }

        @Override
        public void onLinkOpened(Link link) {}

        @Override
        public void onLinkClosed(Link link, String reason) {}
    }
}
