package io.holdfast.platform.simulation;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.ListeningSocket;
import io.holdfast.platform.simulation.Simulator.Delay;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * TCP between the nodes. An address belongs to the node that last listened on it; a wildcard address matches the
 * node's name, or else any host. A partition delays packets until it heals, as retransmission does. The
 * {@link LinkConditions} of a packet's source, link and target add up.
 */
public final class SimulatedNetwork {
    private static final Delay RETRANSMISSION_DELAY = new Delay(0, 200_000_000);
    private static final String ANY_HOST = "*";

    private record Endpoint(String host, int port) {}

    private record Listener(SimulatedLoop loop, Function<Connection, ConnectionHandler> acceptor) {
        SimulatedProcess getProcess() {
            return loop.getProcess();
        }
    }

    private final Simulator simulator;
    private final Map<Endpoint, Listener> listeners = new HashMap<>();
    private final LongHashSet blockedDirections = new LongHashSet();
    private final List<Runnable> heldPackets = new ArrayList<>();
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    private final Long2ObjectHashMap<NetworkPath> paths = new Long2ObjectHashMap<>();
    private LinkConditions defaultLinkConditions = LinkConditions.IDEAL;

    SimulatedNetwork(Simulator simulator) {
        this.simulator = simulator;
    }

    /** Replaces the conditions of each direction of every link, including those of nodes that are added later. */
    public void setAllLinkConditions(LinkConditions conditions) {
        defaultLinkConditions = conditions;
        paths.values().forEach(path -> path.setLinkConditions(conditions));
    }

    /** Replaces the conditions of what {@code source} sends to {@code target}. */
    public void setLinkConditions(SimulatedNode source, SimulatedNode target, LinkConditions conditions) {
        getPath(source, target).setLinkConditions(conditions);
    }

    /** Gives what {@code source} sends to {@code target} the conditions of the last {@link #setAllLinkConditions} again. */
    public void resetLinkConditions(SimulatedNode source, SimulatedNode target) {
        setLinkConditions(source, target, defaultLinkConditions);
    }

    /** Replaces the conditions of all that {@code node} sends. Its links share the bandwidth. */
    public void setEgressConditions(SimulatedNode node, LinkConditions conditions) {
        node.getEgress().setConditions(conditions);
    }

    /** Replaces the conditions of all that {@code node} receives. Its links share the bandwidth. */
    public void setIngressConditions(SimulatedNode node, LinkConditions conditions) {
        node.getIngress().setConditions(conditions);
    }

    /** Holds what {@code source} sends to {@code target}. New connections need both directions. */
    public void blockDirection(SimulatedNode source, SimulatedNode target) {
        blockedDirections.add(encodeDirection(source, target));
    }

    public void partition(SimulatedNode first, SimulatedNode second) {
        blockDirection(first, second);
        blockDirection(second, first);
    }

    /** Partitions {@code node} from every other node. */
    public void isolate(SimulatedNode node) {
        simulator.getNodes().stream().filter(other -> !other.equals(node)).forEach(other -> partition(node, other));
    }

    /** Ends a partition between the two nodes, in both directions. */
    public void heal(SimulatedNode first, SimulatedNode second) {
        blockedDirections.remove(encodeDirection(first, second));
        blockedDirections.remove(encodeDirection(second, first));
        retransmitPackets();
    }

    /** Ends every partition. Link conditions stay. */
    public void healAll() {
        blockedDirections.clear();
        retransmitPackets();
    }

    /** Resets the connections between the two nodes at both ends, and drops their unread bytes. */
    public void resetConnections(SimulatedNode first, SimulatedNode second) {
        findConnections(first, second).forEach(SimulatedConnection::reset);
    }

    /** Makes the connections between the two nodes drop every packet from now on. New connections work. */
    public void silenceConnections(SimulatedNode first, SimulatedNode second) {
        findConnections(first, second).forEach(SimulatedConnection::dropPackets);
    }

    /** Flips one random bit in the next write of {@code source} on each of its connections with {@code target}. */
    public void corruptNextWrite(SimulatedNode source, SimulatedNode target) {
        findEnds(source, target).forEach(SimulatedConnection::corruptNextWrite);
    }

    /** Flips the bit at {@code bitOffset} of what {@code source} writes from now on each connection with {@code target}. */
    public void flipBit(SimulatedNode source, SimulatedNode target, long bitOffset) {
        findEnds(source, target).forEach(connection -> connection.flipBit(bitOffset));
    }

    ListeningSocket addListener(
            SimulatedLoop loop, InetSocketAddress address, Function<Connection, ConnectionHandler> acceptor) {
        boolean isWildcard = address.getHostString().equals("0.0.0.0")
                || (!address.isUnresolved() && address.getAddress().isAnyLocalAddress());
        Listener listener = new Listener(loop, acceptor);
        Endpoint endpoint = new Endpoint(
                isWildcard ? loop.getProcess().getNode().getName() : address.getHostString(), address.getPort());
        Listener previous = listeners.get(endpoint);
        if (previous != null && !previous.getProcess().hasEnded()) {
            throw new UncheckedIOException(new BindException("address " + address + " is already in use"));
        }
        listeners.put(endpoint, listener);
        if (isWildcard) {
            listeners.put(new Endpoint(ANY_HOST, address.getPort()), listener);
        }
        return () -> {
            listeners.remove(endpoint, listener);
            listeners.remove(new Endpoint(ANY_HOST, address.getPort()), listener);
        };
    }

    Connection openConnection(SimulatedLoop loop, InetSocketAddress address, ConnectionHandler handler) {
        SimulatedConnection client = createConnection(loop, address.getHostString());
        client.setHandler(handler);
        Endpoint endpoint = new Endpoint(address.getHostString(), address.getPort());
        Listener listener = findListener(endpoint);
        NetworkPath path = listener == null
                ? null
                : getPath(loop.getProcess().getNode(), listener.getProcess().getNode());
        long delayNs = path == null || path.isIdeal() ? sampleLatencyNs() : path.getDelayNs();
        simulator.schedule(delayNs, () -> deliverConnectRequest(client, endpoint));
        return client;
    }

    /** Runs {@code delivery} after the latency, or after the partition between the two nodes has healed. */
    void sendPacket(SimulatedNode source, SimulatedNode target, Runnable delivery) {
        getPath(source, target).sendPacket(0, 0, delivery);
    }

    NetworkPath getPath(SimulatedNode source, SimulatedNode target) {
        return paths.computeIfAbsent(encodeDirection(source, target), (long _) -> createPath(source, target));
    }

    void removeConnection(SimulatedConnection connection) {
        connections.remove(connection);
    }

    private static long encodeDirection(SimulatedNode source, SimulatedNode target) {
        return (long) source.getIndex() << Integer.SIZE | target.getIndex();
    }

    private NetworkPath createPath(SimulatedNode source, SimulatedNode target) {
        NetworkPath path = new NetworkPath(
                simulator,
                source.getEgress(),
                target.getIngress(),
                delivery -> simulator.schedule(sampleLatencyNs(), () -> deliverPacket(source, target, delivery)));
        path.setLinkConditions(defaultLinkConditions);
        return path;
    }

    private @Nullable Listener findListener(Endpoint endpoint) {
        return listeners.getOrDefault(endpoint, listeners.get(new Endpoint(ANY_HOST, endpoint.port())));
    }

    private boolean isBlocked(SimulatedNode source, SimulatedNode target) {
        return !blockedDirections.isEmpty() && blockedDirections.contains(encodeDirection(source, target));
    }

    private long sampleLatencyNs() {
        return simulator.sampleNs(simulator.getOptions().networkDelay());
    }

    private SimulatedConnection createConnection(SimulatedLoop loop, String remoteHost) {
        SimulatedConnection connection = new SimulatedConnection(simulator, loop, remoteHost);
        connections.add(connection);
        loop.getProcess().addConnection(connection);
        return connection;
    }

    private Stream<SimulatedConnection> findEnds(SimulatedNode source, SimulatedNode target) {
        return connections.stream().filter(connection -> connection.hasRoute(source, target));
    }

    private List<SimulatedConnection> findConnections(SimulatedNode first, SimulatedNode second) {
        return connections.stream()
                .filter(connection -> connection.hasRoute(first, second) || connection.hasRoute(second, first))
                .toList();
    }

    private void deliverPacket(SimulatedNode source, SimulatedNode target, Runnable delivery) {
        if (isBlocked(source, target)) {
            heldPackets.add(() -> deliverPacket(source, target, delivery));
        } else {
            delivery.run();
        }
    }

    private void retransmitPackets() {
        heldPackets.forEach(packet -> simulator.schedule(simulator.sampleNs(RETRANSMISSION_DELAY), packet));
        heldPackets.clear();
    }

    private void deliverConnectRequest(SimulatedConnection client, Endpoint endpoint) {
        if (client.isClosed()) {
            return;
        }
        Listener listener = findListener(endpoint);
        if (listener == null) {
            client.reset();
            return;
        }
        SimulatedNode source = client.getNode();
        SimulatedNode target = listener.getProcess().getNode();
        if (isBlocked(source, target) || isBlocked(target, source) || !target.isPoweredOn()) {
            simulator.schedule(RETRANSMISSION_DELAY.maxNs(), () -> deliverConnectRequest(client, endpoint));
        } else if (listener.getProcess().hasEnded()) {
            sendPacket(listener.getProcess().getNode(), client.getNode(), client::reset);
        } else {
            SimulatedConnection server = createConnection(listener.loop(), source.getName());
            server.acceptClient(client);
            listener.loop().execute(() -> server.setHandler(listener.acceptor().apply(server)));
        }
    }
}
