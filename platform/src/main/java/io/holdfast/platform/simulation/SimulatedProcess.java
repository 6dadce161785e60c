package io.holdfast.platform.simulation;

import io.holdfast.platform.Agent;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ListeningSocket;
import io.holdfast.platform.Network;
import io.holdfast.platform.Worker;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** The event loop of one run of a node, from its start to its end. */
final class SimulatedProcess implements Environment, Clock, Network {
    private static final long MAX_IDLE_NS = 10_000_000;
    private static final long MAX_CLOCK_ORIGIN_NS = 1_000_000_000_000L;

    private final Simulator simulator;
    private final SimulatedNode node;
    private final RandomGenerator random;
    private final long clockOriginNs;
    private final Queue<Runnable> callbacks = new ArrayDeque<>();
    private final List<SimulatedWorker> workers = new ArrayList<>();
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    private Agent agent = _ -> 0;
    private long nextIterationNs;
    private boolean isPaused;
    private boolean hasEnded;

    SimulatedProcess(Simulator simulator, SimulatedNode node) {
        this.simulator = simulator;
        this.node = node;
        this.random = simulator.splitRandom();
        this.clockOriginNs = random.nextLong(1, MAX_CLOCK_ORIGIN_NS);
        this.nextIterationNs = simulator.getNowNs();
    }

    @Override
    public Clock getClock() {
        return this;
    }

    @Override
    public Network getNetwork() {
        return this;
    }

    @Override
    public Disk getDisk() {
        return node.getDisk();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public long getMaxHeapBytes() {
        return node.getMaxHeapBytes().orElse(Environment.super.getMaxHeapBytes());
    }

    @Override
    public Worker createWorker(String name) {
        SimulatedWorker worker = new SimulatedWorker(simulator, this, name);
        workers.add(worker);
        return worker;
    }

    @Override
    public void requestWakeUp(long deadlineNs) {
        if (deadlineNs <= getNanoTime()) {
            wakeUp();
        } else {
            nextIterationNs = Math.min(nextIterationNs, deadlineNs - clockOriginNs);
        }
    }

    @Override
    public void stopNode(String reason) {
        if (!hasEnded) {
            node.onProcessStopped(reason);
        }
    }

    @Override
    public long getNanoTime() {
        return clockOriginNs + simulator.getNowNs();
    }

    @Override
    public long getEpochNanos() {
        return node.getEpochNanos();
    }

    @Override
    public ListeningSocket listen(InetSocketAddress address, Function<Connection, ConnectionHandler> acceptor) {
        return simulator.getNetwork().addListener(this, address, acceptor);
    }

    @Override
    public Connection connect(InetSocketAddress address, ConnectionHandler handler) {
        return simulator.getNetwork().openConnection(this, address, handler);
    }

    SimulatedNode getNode() {
        return node;
    }

    void setAgent(Agent agent) {
        this.agent = agent;
    }

    long getNextIterationNs() {
        return isPaused ? Long.MAX_VALUE : node.getCpu().findIterationTimeNs(nextIterationNs);
    }

    /** Queues {@code callback} for the next iteration. */
    void execute(Runnable callback) {
        if (!hasEnded) {
            callbacks.add(callback);
            wakeUp();
        }
    }

    void runIteration() {
        nextIterationNs = simulator.getNowNs() + MAX_IDLE_NS;
        node.getCpu().chargeIteration();
        for (int remaining = callbacks.size(); remaining > 0 && !hasEnded; remaining--) {
            callbacks.remove().run();
        }
        if (!hasEnded && agent.doWork(getNanoTime()) > 0) {
            wakeUp();
        }
    }

    boolean isPaused() {
        return isPaused;
    }

    void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        workers.forEach(SimulatedWorker::scheduleNextTask);
    }

    boolean hasEnded() {
        return hasEnded;
    }

    void markEnded() {
        hasEnded = true;
        workers.forEach(SimulatedWorker::abortHungTask);
    }

    void interruptTasks() {
        workers.forEach(SimulatedWorker::runPartOfNextTask);
    }

    void addConnection(SimulatedConnection connection) {
        connections.add(connection);
    }

    void removeConnection(SimulatedConnection connection) {
        connections.remove(connection);
    }

    void closeConnections() {
        List.copyOf(connections)
                .forEach(node.isPoweredOn() ? SimulatedConnection::close : SimulatedConnection::closeSilently);
    }

    void abandonConnections() {
        List.copyOf(connections).forEach(SimulatedConnection::closeSilently);
    }

    private void wakeUp() {
        long delayNs = simulator.sampleNs(simulator.getOptions().iterationDelay());
        nextIterationNs = Math.min(nextIterationNs, simulator.getNowNs() + delayNs);
    }
}
