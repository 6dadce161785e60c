package io.holdfast.platform.simulation;

import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.logging.Logging;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Runs many nodes on the calling thread, in virtual time that jumps from event to event. The same seed and the same
 * calls give the same run. The nodes log nothing, unless {@code -Dholdfast.simulation.log=true} is set.
 */
public final class Simulator {
    /** A uniform random delay. */
    public record Delay(long minNs, long maxNs) {
        long sampleNs(RandomGenerator random) {
            return random.nextLong(minNs, maxNs + 1);
        }
    }

    /**
     * The machines' behaviour without faults.
     *
     * @param networkDelay one-way latency of each write
     * @param taskDelay duration of each worker task
     * @param iterationDelay time from a wake-up, or from an iteration that did work, to the next iteration; positive
     * @param socketBufferBytes bytes that one direction of a connection holds, in flight or unread
     * @param shortTransferProbability chance that a socket read or write moves fewer bytes than it could
     */
    public record Options(
            Delay networkDelay,
            Delay taskDelay,
            Delay iterationDelay,
            int socketBufferBytes,
            double shortTransferProbability) {
        public static final Options DEFAULT = new Options(
                new Delay(30_000, 200_000), new Delay(100_000, 500_000), new Delay(5_000, 50_000), 64 * 1024, 0.03);
    }

    private record Event(long timeNs, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNs != other.timeNs ? Long.compare(timeNs, other.timeNs) : Long.compare(sequence, other.sequence);
        }
    }

    private final boolean isLogEnabled = Boolean.getBoolean("holdfast.simulation.log");
    private final long seed;
    private final Options options;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final List<SimulatedNode> nodes = new ArrayList<>();
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNs;
    private long nextSequence;
    private long traceHash;

    public Simulator(long seed) {
        this(seed, Options.DEFAULT);
    }

    public Simulator(long seed, Options options) {
        this.seed = seed;
        this.options = options;
        this.random = new SplittableRandom(seed);
        this.network = new SimulatedNetwork(this);
    }

    /** Adds a machine with an empty disk. Each {@link SimulatedNode#start} calls {@code agentFactory}. */
    public SimulatedNode addNode(String name, Function<Environment, ? extends Agent> agentFactory) {
        SimulatedNode node = new SimulatedNode(this, name, nodes.size(), agentFactory);
        nodes.add(node);
        return node;
    }

    public List<SimulatedNode> getNodes() {
        return List.copyOf(nodes);
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    /** Returns the virtual time since the start of the run. Each process's clock has an origin of its own. */
    public long getNowNs() {
        return nowNs;
    }

    /** Returns a hash of the time of every step so far. Two runs that diverge have different hashes. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Runs {@code action} outside any node after {@code delayNs}, for example to inject a fault. */
    public void schedule(long delayNs, Runnable action) {
        events.add(new Event(nowNs + delayNs, nextSequence++, action));
    }

    public void runFor(long durationNs) {
        runUntil(() -> false, durationNs);
    }

    /** Runs until {@code condition} holds, which is tested after every step. Returns false after {@code timeoutNs}. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNs) {
        long endNs = Math.addExact(nowNs, timeoutNs);
        return callNodeCode(() -> {
            while (!condition.getAsBoolean()) {
                if (!runStep(endNs)) {
                    nowNs = endNs;
                    return condition.getAsBoolean();
                }
            }
            return true;
        });
    }

    <T> T callNodeCode(Supplier<T> action) {
        return isLogEnabled ? action.get() : Logging.callMuted(action);
    }

    Options getOptions() {
        return options;
    }

    RandomGenerator splitRandom() {
        return random.split();
    }

    long sampleNs(Delay delay) {
        return delay.sampleNs(random);
    }

    /** Loop iterations are rescheduled far more often than they run, so they are scanned and not queued. */
    private boolean runStep(long endNs) {
        long stepNs = events.isEmpty() ? Long.MAX_VALUE : events.peek().timeNs();
        SimulatedNode dueNode = null;
        for (int i = 0; i < nodes.size(); i++) {
            long iterationNs = nodes.get(i).getNextIterationNs();
            if (iterationNs < stepNs) {
                stepNs = iterationNs;
                dueNode = nodes.get(i);
            }
        }
        if (stepNs > endNs) {
            return false;
        }
        nowNs = Math.max(nowNs, stepNs);
        traceHash = traceHash * 1_000_003 + nowNs;
        if (dueNode == null) {
            events.remove().action().run();
        } else {
            runIteration(dueNode);
        }
        return true;
    }

    private void runIteration(SimulatedNode node) {
        try {
            node.runIteration();
        } catch (RuntimeException | AssertionError e) {
            throw new AssertionError(node + " failed at " + nowNs + " ns with seed " + seed + ": " + e, e);
        }
    }
}
