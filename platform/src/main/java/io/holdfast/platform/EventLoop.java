package io.holdfast.platform;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link Environment}: one thread that polls sockets and workers and then calls an {@link Agent}. Only
 * {@link #execute}, {@link #wakeUp}, {@link #stop} and {@link #stopNode} may be called from other threads while it runs.
 */
public final class EventLoop implements Environment, Executor, AutoCloseable {
    private static final long MAX_IDLE_NS = 10_000_000;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final int MAX_COMMANDS_PER_ITERATION = 64;

    /** Waking the children's threads takes up to milliseconds, so a shared thread outlasts a leader's silence and its election. */
    private static final long SHARED_THREAD_LINGER_NS = 30_000_000;

    /**
     * Idle strategy. See journal/decisions/event-loop.md.
     *
     * @param spinNs how long a busy loop polls without blocking after work and before a requested wake-up. The selector's
     *     timeout counts whole milliseconds, so a wake-up can be late by 1 ms minus this value.
     * @param workerSpinNs how long a busy worker polls its queue before it parks
     */
    public record Options(long spinNs, long workerSpinNs) {
        /** Never spins: for small or oversubscribed machines, and for tools. */
        public static final Options BLOCKING = new Options(0, 0);

        private static final int MIN_CORES_FOR_SPINNING = 8;

        /** Spins only if the machine has cores to spare. */
        public static Options createDefault() {
            boolean hasSpareCores = Runtime.getRuntime().availableProcessors() >= MIN_CORES_FOR_SPINNING;
            return hasSpareCores ? new Options(50_000, 20_000) : BLOCKING;
        }
    }

    private final Options options;
    private final SpinPolicy spinPolicy;
    private final Clock clock = new SystemClock();
    private final RandomGenerator random = new SecureRandom();
    private final @Nullable FileDisk disk;
    private final NioNetwork network;
    private final List<WorkerThread> workers = new ArrayList<>();
    private final Queue<Runnable> commands = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isBlocked = new AtomicBoolean();
    private final AtomicReference<@Nullable RuntimeException> failure;
    private final @Nullable EventLoop parent;
    private final List<EventLoop> children = new ArrayList<>();
    private final AtomicLong lastIterationNs = new AtomicLong();
    private final List<Thread> childThreads = new ArrayList<>();
    private final Map<String, PeakDuration> childPeaks = new LinkedHashMap<>();
    private final LoopLease lease = new LoopLease();
    private final PeakDuration iterationPeak = new PeakDuration();
    private Agent agent = _ -> 0;
    private @Nullable PollPacer pacer;
    private boolean isThreadShared;
    private long recallNs;
    private volatile boolean isSpinning;
    private volatile boolean isWakeUpRequested;
    private volatile boolean isStopRequested;
    private long wakeUpDeadlineNs;

    /** Creates a loop without a data directory. */
    public EventLoop(Options options) {
        this(null, options);
    }

    /** Creates {@code dataDirectory} if it is missing, and locks it until {@link #close}. */
    public EventLoop(@Nullable Path dataDirectory, Options options) {
        this(dataDirectory == null ? null : new FileDisk(dataDirectory), options, null);
    }

    private EventLoop(@Nullable FileDisk disk, Options options, @Nullable EventLoop parent) {
        this.parent = parent;
        this.failure = parent == null ? new AtomicReference<>() : parent.failure;
        this.options = options;
        this.spinPolicy = new SpinPolicy(options.spinNs());
        this.disk = disk;
        this.network = new NioNetwork(this, clock);
        // Seeds the generator now, so that no loop iteration pays for it.
        random.nextLong();
    }

    /**
     * Runs {@code agent} on the calling thread until {@link #stop}, and the child loops on theirs. An exception from
     * any agent propagates.
     *
     * @throws NodeStoppedException after {@link #stopNode} or a failed worker task
     */
    public void run(Agent agent) {
        this.agent = agent;
        childThreads.forEach(Thread::start);
        try {
            runIterations();
        } finally {
            stopChildren();
        }
        RuntimeException exception = failure.get();
        if (exception != null) {
            throw exception;
        }
    }

    /** Returns when the loop that has waited longest, among this one and its children, last ran its agent. Any thread may call it. */
    public long getOldestIterationNs() {
        return children.stream()
                .mapToLong(EventLoop::getOldestIterationNs)
                .reduce(lastIterationNs.getOpaque(), Math::min);
    }

    private void runIterations() {
        long timeoutMs = 0;
        long lastWorkNs = clock.getNanoTime();
        long previousEndNs = lastWorkNs;
        while (!isStopRequested) {
            if (lease.isRequested()) {
                isSpinning = false;
                lease.grantAndWait();
                previousEndNs = clock.getNanoTime();
                timeoutMs = 0;
                continue;
            }
            int workCount = pollEvents(timeoutMs);
            long startNs = clock.getNanoTime();
            workCount += runAgent(startNs) + runLeasedChildren(startNs);
            long nowNs = clock.getNanoTime();
            iterationPeak.recordDuration(nowNs - Math.min(startNs, previousEndNs + timeoutMs * NANOS_PER_MILLI));
            previousEndNs = nowNs;
            if (workCount > 0) {
                lastWorkNs = nowNs;
                spinPolicy.recordWork(nowNs - startNs, nowNs);
                publishSpinning(spinPolicy.getSpinNs() > 0);
            }
            timeoutMs = workCount > 0 || nowNs - lastWorkNs < getSpinAfterWorkNs() ? 0 : computeTimeoutMs(nowNs);
            if (timeoutMs > 0) {
                publishSpinning(false);
                releaseChildren();
            }
        }
    }

    private long getSpinAfterWorkNs() {
        long spinNs = spinPolicy.getSpinNs();
        return spinNs > 0 && !children.isEmpty() && children.getFirst().lease.isLeased()
                ? SHARED_THREAD_LINGER_NS
                : spinNs;
    }

    private int pollEvents(long timeoutMs) {
        wakeUpDeadlineNs = Long.MAX_VALUE;
        return pollNetworkPaced(timeoutMs) + pollWorkers() + runCommands();
    }

    private int runAgent(long nowNs) {
        lastIterationNs.setOpaque(nowNs);
        if (isWakeUpRequested) {
            isWakeUpRequested = false;
        }
        return isStopRequested ? 0 : agent.doWork(nowNs);
    }

    /** A thread can block on one selector only, so it is shared only while it spins. */
    private int runLeasedChildren(long nowNs) {
        for (int i = 0; i < children.size() && isThreadShared && !isSpinning; i++) {
            if (children.get(i).isSpinning) {
                spinPolicy.markBusy(nowNs);
                isSpinning = true;
            }
        }
        boolean needsLeases = isThreadShared && isSpinning;
        int workCount = 0;
        for (int i = 0; i < children.size() && !isStopRequested; i++) {
            EventLoop child = children.get(i);
            if (needsLeases) {
                child.lease.request();
            } else if (!child.lease.isLeased() || nowNs - recallNs >= 0) {
                child.lease.recallOwner();
            }
            if (child.lease.isLeased()) {
                workCount += child.pollEvents(0) + child.runAgent(clock.getNanoTime());
            } else if (needsLeases) {
                // Waiting for the lease counts as work, because blocking would withdraw the request.
                child.wakeUp();
                workCount++;
            }
        }
        return workCount;
    }

    private void releaseChildren() {
        for (int i = 0; i < children.size(); i++) {
            children.get(i).lease.release();
        }
    }

    private void publishSpinning(boolean spins) {
        if (isSpinning != spins) {
            isSpinning = spins;
        }
    }

    /** Trades latency for CPU time while the sockets are busy and the loop may not spin; see {@link PollPacer}. Call it before {@link #run}. */
    public void enablePollPacing() {
        pacer = new PollPacer();
    }

    /** Opens a TCP connection from this loop to itself, and passes each end to {@code acceptor}. It blocks briefly. */
    public void openConnectionPair(Function<Connection, ConnectionHandler> acceptor) {
        network.openConnectionPair(acceptor);
    }

    /**
     * Returns the time of an iteration, without the wait that it has requested, by the name of each loop's thread. This loop has the
     * name {@code ownName}, and its time includes the children that run on its thread.
     */
    public Map<String, PeakDuration> getIterationPeaks(String ownName) {
        Map<String, PeakDuration> peaks = new LinkedHashMap<>(Map.of(ownName, iterationPeak));
        peaks.putAll(childPeaks);
        return peaks;
    }

    /** Makes {@link #run} return after its current iteration. */
    public void stop() {
        isStopRequested = true;
        interruptPoll();
    }

    @Override
    public void execute(Runnable command) {
        commands.add(command);
        interruptPoll();
    }

    /** Closes the sockets, waits for each worker's current task, and releases the data directory. */
    @Override
    public void close() {
        network.close();
        children.forEach(child -> child.network.close());
        children.forEach(EventLoop::close);
        workers.forEach(WorkerThread::close);
        if (disk != null && parent == null) {
            disk.close();
        }
    }

    @Override
    public Clock getClock() {
        return clock;
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    @Override
    public Disk getDisk() {
        if (disk == null) {
            throw new IllegalStateException("this EventLoop was created without a dataDirectory");
        }
        return disk;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public long getMaxHeapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public DescriptorBudget getDescriptorBudget() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? new DescriptorBudget((int) Math.min(Integer.MAX_VALUE, system.getMaxFileDescriptorCount()))
                : DescriptorBudget.UNLIMITED;
    }

    @Override
    public Worker createWorker(String name) {
        WorkerThread worker = new WorkerThread(name, this, options.workerSpinNs());
        workers.add(worker);
        worker.start();
        return worker;
    }

    @Override
    public ChildLoop createLoop(String name) {
        EventLoop child = new EventLoop(disk, options, this);
        children.add(child);
        childPeaks.put(name, child.iterationPeak);
        Thread.Builder builder = Thread.ofPlatform()
                .name(name)
                .daemon()
                .uncaughtExceptionHandler((_, error) -> failNode(
                        error instanceof RuntimeException exception
                                ? exception
                                : new NodeStoppedException("loop " + name + " failed: " + error, error)));
        return new ChildLoop(child, agent -> childThreads.add(builder.unstarted(() -> child.run(agent))));
    }

    @Override
    public void wakeUp() {
        isWakeUpRequested = true;
        interruptPoll();
    }

    @Override
    public void setSpinEnabled(boolean isEnabled) {
        spinPolicy.setEnabled(isEnabled, clock.getNanoTime());
    }

    @Override
    public void setThreadShared(boolean isShared) {
        if (isThreadShared && !isShared) {
            recallNs = clock.getNanoTime() + SHARED_THREAD_LINGER_NS;
        }
        isThreadShared = isShared;
    }

    @Override
    public void requestWakeUp(long deadlineNs) {
        wakeUpDeadlineNs = Math.min(wakeUpDeadlineNs, deadlineNs);
    }

    @Override
    public void stopNode(String reason) {
        failNode(reason, null);
    }

    void failNode(String reason, @Nullable Throwable cause) {
        failNode(new NodeStoppedException(reason, cause));
    }

    private void failNode(RuntimeException exception) {
        failure.compareAndSet(null, exception);
        stop();
        if (parent != null) {
            parent.failNode(exception);
        }
    }

    private void stopChildren() {
        children.forEach(EventLoop::stop);
        releaseChildren();
        try {
            for (Thread thread : childThreads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** After a failure the current iteration still ends normally, but must not reach a socket or start a task. */
    boolean hasFailed() {
        return failure.get() != null;
    }

    /** Interrupts a blocking poll. The caller publishes its work first; a running loop costs it no system call. */
    void interruptPoll() {
        if (isBlocked.get() && isBlocked.compareAndSet(true, false)) {
            network.wakeUp();
        }
    }

    private long computeTimeoutMs(long nowNs) {
        long spinEndNs = nowNs + spinPolicy.getSpinNs();
        if (wakeUpDeadlineNs <= spinEndNs) {
            return 0;
        }
        return Math.ceilDiv(Math.min(wakeUpDeadlineNs - spinEndNs, MAX_IDLE_NS), NANOS_PER_MILLI);
    }

    private int pollNetworkPaced(long timeoutMs) {
        if (pacer == null || spinPolicy.maySpin()) {
            return pollNetwork(timeoutMs);
        }
        LockSupport.parkNanos(pacer.computeDelayNs(clock.getNanoTime()));
        long startNs = clock.getNanoTime();
        int eventCount = pollNetwork(timeoutMs);
        pacer.recordPoll(startNs, eventCount);
        return eventCount;
    }

    private int pollNetwork(long timeoutMs) {
        if (timeoutMs == 0) {
            return network.poll(0);
        }
        // The flag is set before the queues are checked, so a producer either is seen here or sees the flag.
        isBlocked.set(true);
        int eventCount = network.poll(hasPendingWork() ? 0 : timeoutMs);
        isBlocked.set(false);
        return eventCount;
    }

    private boolean hasPendingWork() {
        for (int i = 0; i < workers.size(); i++) {
            if (workers.get(i).hasCompletions()) {
                return true;
            }
        }
        return isWakeUpRequested || isStopRequested || !commands.isEmpty();
    }

    private int pollWorkers() {
        int completionCount = 0;
        for (int i = 0; i < workers.size(); i++) {
            completionCount += workers.get(i).runCompletions();
        }
        return completionCount;
    }

    private int runCommands() {
        int commandCount = 0;
        Runnable command;
        while (commandCount < MAX_COMMANDS_PER_ITERATION && (command = commands.poll()) != null) {
            command.run();
            commandCount++;
        }
        return commandCount;
    }
}
