package io.holdfast.platform.simulation;

import io.holdfast.platform.Agent;
import io.holdfast.platform.ChildLoop;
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
import java.util.Queue;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One event loop of a {@link SimulatedProcess}. Each wake-up takes a random time, so the seed decides the interleaving. */
final class SimulatedLoop implements Environment, Network {
    private static final long MAX_IDLE_NS = 10_000_000;

    private final Simulator simulator;
    private final SimulatedProcess process;
    private final SimulatedNode node;
    private final int index;
    private final Queue<Runnable> callbacks = new ArrayDeque<>();
    private Agent agent = _ -> 0;
    private long nextIterationNs;
    private long pauseEndNs;

    SimulatedLoop(Simulator simulator, SimulatedProcess process, int index) {
        this.simulator = simulator;
        this.process = process;
        this.index = index;
        node = process.getNode();
        nextIterationNs = simulator.getNowNs();
    }

    @Override
    public Clock getClock() {
        return process;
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
        return process.getRandom();
    }

    @Override
    public long getMaxHeapBytes() {
        return node.getMaxHeapBytes().orElse(Environment.super.getMaxHeapBytes());
    }

    @Override
    public Worker createWorker(String name) {
        return process.createWorker(this, name);
    }

    @Override
    public ChildLoop createLoop(String name) {
        SimulatedLoop loop = process.addLoop();
        return new ChildLoop(loop, loop::setAgent);
    }

    @Override
    public void execute(Runnable callback) {
        if (!process.hasEnded()) {
            callbacks.add(callback);
            wakeUp();
        }
    }

    @Override
    public void wakeUp() {
        long delayNs = simulator.sampleNs(simulator.getOptions().iterationDelay());
        nextIterationNs = Math.min(nextIterationNs, simulator.getNowNs() + delayNs);
    }

    @Override
    public void requestWakeUp(long deadlineNs) {
        if (deadlineNs <= process.getNanoTime()) {
            wakeUp();
        } else {
            nextIterationNs = Math.min(nextIterationNs, process.toSimulatorTimeNs(deadlineNs));
        }
    }

    @Override
    public void stopNode(String reason) {
        process.stopNode(reason);
    }

    @Override
    public ListeningSocket listen(InetSocketAddress address, Function<Connection, ConnectionHandler> acceptor) {
        return simulator.getNetwork().addListener(this, address, acceptor);
    }

    @Override
    public Connection connect(InetSocketAddress address, ConnectionHandler handler) {
        return simulator.getNetwork().openConnection(this, address, handler);
    }

    SimulatedProcess getProcess() {
        return process;
    }

    void setAgent(Agent agent) {
        this.agent = agent;
    }

    void extendPause(long endNs) {
        pauseEndNs = Math.max(pauseEndNs, endNs);
    }

    void endPause() {
        pauseEndNs = 0;
    }

    long getNextIterationNs() {
        return node.getCpu().findIterationTimeNs(index, Math.max(nextIterationNs, pauseEndNs));
    }

    void runIteration() {
        nextIterationNs = simulator.getNowNs() + MAX_IDLE_NS;
        node.getCpu().startIteration(index);
        for (int remaining = callbacks.size(); remaining > 0 && !process.hasEnded(); remaining--) {
            callbacks.remove().run();
        }
        if (!process.hasEnded() && agent.doWork(process.getNanoTime()) > 0) {
            wakeUp();
        }
        node.getCpu().finishIteration();
    }
}
