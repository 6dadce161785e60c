package io.holdfast.platform.simulation;

import io.holdfast.platform.Clock;
import io.holdfast.platform.Worker;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** One run of a node, from its start to its end: its event loops, workers and sockets. */
final class SimulatedProcess implements Clock {
    private static final long MAX_CLOCK_ORIGIN_NS = 1_000_000_000_000L;

    private final Simulator simulator;
    private final SimulatedNode node;
    private final RandomGenerator random;
    private long clockOriginNs;
    private final List<SimulatedLoop> loops = new ArrayList<>();
    private final List<SimulatedWorker> workers = new ArrayList<>();
    private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
    private boolean isPaused;
    private boolean hasEnded;

    SimulatedProcess(Simulator simulator, SimulatedNode node) {
        this.simulator = simulator;
        this.node = node;
        this.random = simulator.splitRandom();
        this.clockOriginNs = random.nextLong(1, MAX_CLOCK_ORIGIN_NS);
        addLoop();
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
    public Optional<HostOrigin> findHostOrigin() {
        return node.findHostOrigin(getNanoTime());
    }

    void advanceNanoTime(long deltaNs) {
        clockOriginNs += deltaNs;
    }

    long toSimulatorTimeNs(long processTimeNs) {
        return processTimeNs - clockOriginNs;
    }

    SimulatedNode getNode() {
        return node;
    }

    RandomGenerator getRandom() {
        return random;
    }

    SimulatedLoop addLoop() {
        loops.add(new SimulatedLoop(simulator, this, loops.size()));
        node.getCpu().ensureCoreCount(loops.size());
        return loops.getLast();
    }

    /** Returns the loops in the order of their creation, so the main loop is the first. */
    List<SimulatedLoop> getLoops() {
        return loops;
    }

    Worker createWorker(SimulatedLoop loop, String name) {
        workers.add(new SimulatedWorker(simulator, loop, name));
        return workers.getLast();
    }

    void stopNode(String reason) {
        if (!hasEnded) {
            node.onProcessStopped(reason);
        }
    }

    long getNextIterationNs() {
        long earliestNs = Long.MAX_VALUE;
        for (int i = 0; i < loops.size() && !isPaused; i++) {
            earliestNs = Math.min(earliestNs, loops.get(i).getNextIterationNs());
        }
        return earliestNs;
    }

    /** Runs the loop that is due first. */
    void runIteration() {
        SimulatedLoop dueLoop = loops.getFirst();
        for (int i = 1; i < loops.size(); i++) {
            if (loops.get(i).getNextIterationNs() < dueLoop.getNextIterationNs()) {
                dueLoop = loops.get(i);
            }
        }
        dueLoop.runIteration();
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
}
