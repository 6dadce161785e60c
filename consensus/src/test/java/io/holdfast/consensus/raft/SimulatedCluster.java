package io.holdfast.consensus.raft;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import io.holdfast.consensus.storage.LogDirectory;
import io.holdfast.platform.Environment;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Replicas on the simulator, with a load generator and a {@link CommitHistory} that checks every applied entry. */
final class SimulatedCluster {
    static final long MS = 1_000_000;

    final Simulator simulator;
    final CommitHistory history = new CommitHistory();
    final SimulatedGateways gateways = new SimulatedGateways(this);
    final int size;

    private final List<InetSocketAddress> addresses;
    private final RaftNode[] nodes;
    private final HashStateMachine[] stateMachines;
    private final boolean[] isFormatted;
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[RaftConfig.Sizes.SMALL.maxEntryLength()]);
    private long loadIntervalNs;

    SimulatedCluster(long seed, int size) {
        this.size = size;
        simulator = new Simulator(seed);
        addresses = IntStream.range(0, size)
                .mapToObj(member -> InetSocketAddress.createUnresolved("matcher-" + member, 1))
                .toList();
        nodes = new RaftNode[size];
        stateMachines = new HashStateMachine[size];
        isFormatted = new boolean[size];
        Arrays.fill(isFormatted, true);
        IntStream.range(0, size)
                .forEach(member ->
                        simulator.addNode("matcher-" + member, environment -> createNode(member, environment)));
        simulator.getNodes().forEach(node -> LogDirectory.format(node.getDisk()));
        generateLoad();
    }

    /** Returns a cluster in which every member has recovered and load is flowing. */
    static SimulatedCluster startLoaded(long seed, int size) {
        SimulatedCluster cluster = new SimulatedCluster(seed, size);
        cluster.simulator.getNodes().forEach(SimulatedNode::start);
        cluster.waitForConvergence();
        cluster.setLoadIntervalNs(MS);
        cluster.runFor(50 * MS);
        return cluster;
    }

    SimulatedNode getNode(int member) {
        return simulator.getNodes().get(member);
    }

    RaftLog getLog(int member) {
        return nodes[member].log;
    }

    HashStateMachine getStateMachine(int member) {
        return stateMachines[member];
    }

    /** Sets the mean time between proposals; 0 stops them. */
    void setLoadIntervalNs(long intervalNs) {
        loadIntervalNs = intervalNs;
    }

    void wipeDisk(int member) {
        getNode(member).getDisk().wipe();
        isFormatted[member] = false;
    }

    boolean isActive(int member) {
        return getNode(member).isRunning() && !getNode(member).isPaused();
    }

    /** Returns the running leader with the highest term, or NO_NODE. */
    int findLeader() {
        int leader = ReplicatedLog.NO_NODE;
        for (int member = 0; member < size; member++) {
            if (nodes[member] != null
                    && getLog(member).getRole() == Role.LEADER
                    && isActive(member)
                    && (leader == ReplicatedLog.NO_NODE
                            || getLog(member).getTerm() > getLog(leader).getTerm())) {
                leader = member;
            }
        }
        return leader;
    }

    /** Returns the member {@code distance} indexes after the leader. */
    int findFollower(int distance) {
        return (findLeader() + distance) % size;
    }

    void runFor(long durationNs) {
        simulator.runFor(durationNs);
    }

    /** Returns the virtual time that passed until {@code condition} held. */
    long waitUntil(String description, BooleanSupplier condition) {
        long startNs = simulator.getNowNs();
        if (!simulator.runUntil(condition, 20_000 * MS)) {
            throw new AssertionError("timeout waiting until " + description + ":" + describeMembers());
        }
        return simulator.getNowNs() - startNs;
    }

    long waitForLeaderOtherThan(int member) {
        return waitUntil("another member leads", () -> findLeader() != ReplicatedLog.NO_NODE && findLeader() != member);
    }

    /** Waits until there is a leader and every running member has recovered and applied all that is committed now. */
    void waitForConvergence() {
        long index = history.getLastIndex();
        waitUntil(
                "all members are current",
                () -> findLeader() != ReplicatedLog.NO_NODE
                        && IntStream.range(0, size)
                                .filter(this::isActive)
                                .mapToObj(this::getLog)
                                .allMatch(log -> log.getRole() != Role.RECOVERING
                                        && log.getAppliedIndex() >= index
                                        && log.getLeaderIndex() == findLeader()));
    }

    /** Starts the load and waits until 20 further entries are applied. */
    void waitForCommits() {
        setLoadIntervalNs(MS);
        long index = history.getLastIndex();
        waitUntil("new entries commit", () -> history.getLastIndex() > index + 20);
    }

    /** Returns the epoch time of a wall clock that was never shifted. */
    long getTrueTimeNs() {
        return SimulatedNode.START_EPOCH_NS + simulator.getNowNs();
    }

    private String describeMembers() {
        StringBuilder text = new StringBuilder();
        for (int member = 0; member < size; member++) {
            text.append("\nmatcher-")
                    .append(member)
                    .append(' ')
                    .append(getNode(member).getStopReason().orElse(""));
            if (getNode(member).isRunning()) {
                RaftLog log = getLog(member);
                text.append("%s term %d leader %d last %d commit %d applied %d snapshot %d: %s"
                        .formatted(
                                log.getRole(),
                                log.getTerm(),
                                log.getLeaderIndex(),
                                log.getLastIndex(),
                                log.getCommitIndex(),
                                log.getAppliedIndex(),
                                log.getSnapshotIndex(),
                                log.findWaitReason()));
            }
        }
        return text.toString();
    }

    private RaftNode createNode(int member, Environment environment) {
        RaftConfig config = new RaftConfig(
                member,
                addresses,
                SimulatedGateways.COUNT,
                isFormatted[member],
                RaftConfig.Timing.DEFAULT,
                RaftConfig.Sizes.SMALL);
        stateMachines[member] = new HashStateMachine(member, history, environment);
        nodes[member] = new RaftNode(config, environment, stateMachines[member]);
        return nodes[member];
    }

    /** Proposes to every member that believes that it leads, so that deposed leaders get conflicting entries. */
    private void generateLoad() {
        RandomGenerator random = simulator.getRandom();
        for (int member = 0; member < size && loadIntervalNs > 0; member++) {
            if (isActive(member) && getLog(member).getRole() == Role.LEADER) {
                RaftLog log = getLog(member);
                int length = 1 + random.nextInt(random.nextInt(10) == 0 ? payload.capacity() : 200);
                long content = random.nextLong();
                getNode(member).execute(() -> {
                    payload.putLong(0, content);
                    log.propose(payload, 0, length);
                });
            }
        }
        simulator.schedule(loadIntervalNs == 0 ? MS : random.nextLong(2 * loadIntervalNs), this::generateLoad);
    }
}
