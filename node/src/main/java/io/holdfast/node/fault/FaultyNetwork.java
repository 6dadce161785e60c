package io.holdfast.node.fault;

import io.holdfast.platform.Agent;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ListeningSocket;
import io.holdfast.platform.Network;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Applies the current {@link NetworkFaults} to a node's connections, inside its process. Without a fault it adds no
 * copy, thread or system call, so unlike a {@code Relay} it can stay in the path during a measurement.
 */
final class FaultyNetwork implements Network, Agent {
    private static final long POLL_INTERVAL_NS = 1_000_000;

    /** Bandwidth that was unused for this long is still available, because a blocking loop wakes up late. */
    private static final long MAX_BURST_NS = 2 * POLL_INTERVAL_NS;

    private final Environment environment;
    private final Supplier<NetworkFaults> faults;

    /** The connections with queued output or suspended input, in round-robin order. */
    private final SequencedSet<FaultyConnection> pendingConnections = new LinkedHashSet<>();

    /** Shared by the loops of a node, as its network interface is. */
    private final AtomicLong nextSendNs;

    FaultyNetwork(Environment environment, Supplier<NetworkFaults> faults) {
        this(environment, faults, new AtomicLong(environment.getClock().getNanoTime()));
    }

    private FaultyNetwork(Environment environment, Supplier<NetworkFaults> faults, AtomicLong nextSendNs) {
        this.environment = environment;
        this.faults = faults;
        this.nextSendNs = nextSendNs;
    }

    @Override
    public ListeningSocket listen(InetSocketAddress address, Function<Connection, ConnectionHandler> acceptor) {
        return environment.getNetwork().listen(address, socket -> {
            FaultyConnection connection = new FaultyConnection(this, NetworkFaults.NO_PORT);
            connection.setSocket(socket);
            connection.setHandler(acceptor.apply(connection));
            return connection;
        });
    }

    @Override
    public Connection connect(InetSocketAddress address, ConnectionHandler handler) {
        FaultyConnection connection = new FaultyConnection(this, address.getPort());
        connection.setHandler(handler);
        connection.setSocket(environment.getNetwork().connect(address, connection));
        return connection;
    }

    /** Sends the queued packets that are due, one per connection in turn, and resumes input that is no longer blocked. */
    @Override
    public int doWork(long nowNs) {
        int packetCount = 0;
        for (int idleCount = 0; idleCount < pendingConnections.size() && nextSendNs.get() <= nowNs; ) {
            FaultyConnection connection = pendingConnections.removeFirst();
            connection.resumeInputIfUnblocked();
            int byteCount = connection.sendDuePacket(nowNs);
            if (connection.isPending()) {
                pendingConnections.add(connection);
                idleCount++;
            }
            if (byteCount > 0) {
                consumeBandwidth(byteCount, nowNs);
                packetCount++;
                idleCount = 0;
            }
        }
        if (!pendingConnections.isEmpty()) {
            environment.requestWakeUp(nowNs + POLL_INTERVAL_NS);
        }
        return packetCount;
    }

    /** Creates the network of another event loop of the same node. */
    FaultyNetwork createForLoop(Environment loop) {
        return new FaultyNetwork(loop, faults, nextSendNs);
    }

    /** Adds the work of this network to {@code agent}. */
    Agent decorateAgent(Agent agent) {
        return nowNs -> agent.doWork(nowNs) + doWork(getNowNs());
    }

    Network getTargetNetwork() {
        return environment.getNetwork();
    }

    NetworkFaults getFaults() {
        return faults.get();
    }

    long getNowNs() {
        return environment.getClock().getNanoTime();
    }

    void addPendingConnection(FaultyConnection connection) {
        pendingConnections.add(connection);
    }

    private void consumeBandwidth(int byteCount, long nowNs) {
        long bitsPerSecond = getFaults().sendBitsPerSecond();
        if (bitsPerSecond != NetworkFaults.UNLIMITED) {
            long durationNs = TimeUnit.SECONDS.toNanos((long) byteCount * Byte.SIZE) / bitsPerSecond;
            nextSendNs.updateAndGet(timeNs -> Math.max(timeNs, nowNs - MAX_BURST_NS) + durationNs);
        }
    }
}
