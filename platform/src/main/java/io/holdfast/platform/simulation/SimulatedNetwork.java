package io.holdfast.platform.simulation;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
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
import org.agrona.collections.LongHashSet;

/**
 * TCP between the nodes. An address belongs to the node that last listened on it; a wildcard address matches the
 * node's name, or else any host. A partition delays packets until it heals, as retransmission does.
 */
public final class SimulatedNetwork {
    private static final Delay RETRANSMISSION_DELAY = new Delay(0, 200_000_000);
    private static final String ANY_HOST = "*";

    private record Endpoint(String host, int port) {}

    private record Listener(SimulatedProcess process, Function<Connection, ConnectionHandler> acceptor) {}

    private final Simulator simulator;
    private final Map<Endpoint, Listener> listeners = new HashMap<>();
    private final LongHashSet blockedDirections = new LongHashSet();
    private final List<Runnable> heldPackets = new ArrayList<>();
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();

    SimulatedNetwork(Simulator simulator) {
        this.simulator = simulator;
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

    void addListener(
            SimulatedProcess process, InetSocketAddress address, Function<Connection, ConnectionHandler> acceptor) {
        boolean isWildcard = address.getHostString().equals("0.0.0.0")
                || (!address.isUnresolved() && address.getAddress().isAnyLocalAddress());
        Listener listener = new Listener(process, acceptor);
        Endpoint endpoint =
                new Endpoint(isWildcard ? process.getNode().getName() : address.getHostString(), address.getPort());
        Listener previous = listeners.get(endpoint);
        if (previous != null && !previous.process().hasEnded()) {
            throw new UncheckedIOException(new BindException("address " + address + " is already in use"));
        }
        listeners.put(endpoint, listener);
        if (isWildcard) {
            listeners.put(new Endpoint(ANY_HOST, address.getPort()), listener);
        }
    }

    Connection openConnection(SimulatedProcess process, InetSocketAddress address, ConnectionHandler handler) {
        SimulatedConnection client = createConnection(process, address.getHostString());
        client.setHandler(handler);
        Endpoint endpoint = new Endpoint(address.getHostString(), address.getPort());
        simulator.schedule(sampleLatencyNs(), () -> deliverConnectRequest(client, endpoint));
        return client;
    }

    /** Runs {@code delivery} after the latency, or after the partition between the two nodes has healed. */
    void sendPacket(SimulatedNode source, SimulatedNode target, Runnable delivery) {
        simulator.schedule(sampleLatencyNs(), () -> deliverPacket(source, target, delivery));
    }

    void removeConnection(SimulatedConnection connection) {
        connections.remove(connection);
    }

    private static long encodeDirection(SimulatedNode source, SimulatedNode target) {
        return (long) source.getIndex() << Integer.SIZE | target.getIndex();
    }

    private boolean isBlocked(SimulatedNode source, SimulatedNode target) {
        return !blockedDirections.isEmpty() && blockedDirections.contains(encodeDirection(source, target));
    }

    private long sampleLatencyNs() {
        return simulator.sampleNs(simulator.getOptions().networkDelay());
    }

    private SimulatedConnection createConnection(SimulatedProcess process, String remoteHost) {
        SimulatedConnection connection = new SimulatedConnection(simulator, process, remoteHost);
        connections.add(connection);
        process.addConnection(connection);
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
        Listener listener = listeners.getOrDefault(endpoint, listeners.get(new Endpoint(ANY_HOST, endpoint.port())));
        if (listener == null) {
            client.reset();
            return;
        }
        SimulatedNode source = client.getNode();
        SimulatedNode target = listener.process().getNode();
        if (isBlocked(source, target) || isBlocked(target, source) || !target.isPoweredOn()) {
            simulator.schedule(RETRANSMISSION_DELAY.maxNs(), () -> deliverConnectRequest(client, endpoint));
        } else if (listener.process().hasEnded()) {
            sendPacket(listener.process().getNode(), client.getNode(), client::reset);
        } else {
            SimulatedConnection server = createConnection(listener.process(), source.getName());
            server.acceptClient(client);
            listener.process()
                    .execute(() -> server.setHandler(listener.acceptor().apply(server)));
        }
    }
}
