package io.holdfast.testbed.bench;

import io.holdfast.control.operator.Requests;
import io.holdfast.node.fault.MachineFaults;
import io.holdfast.node.fault.NetworkFaults;
import io.holdfast.node.local.Signal;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import io.holdfast.testbed.chaos.FaultFiles;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Starts and ends each {@link LeaderFault} on a running cluster. */
final class LeaderFaultInjector {
    private static final Duration STEP_TIME = Duration.ofMillis(300);
    private static final List<Duration> RISING_DELAYS =
            Stream.of(2, 5, 10, 20, 50, 100, 200).map(Duration::ofMillis).toList();

    /** When a rising delay first exceeds the default failure timeout of 10 ms. */
    static final Duration RISE_TIME = STEP_TIME.multipliedBy(3);

    private static final List<Duration> SUDDEN_DELAY = List.of(Duration.ofMillis(50));
    private static final Duration DISTANT_DELAY = Duration.ofMillis(30);

    /** Gives 300 Mbit/s at 150,000 requests/s. */
    private static final long CAPPED_BITS_PER_REQUEST = 2_000;

    private final TemporaryCluster cluster;
    private final FaultFiles faultFiles;
    private final int rate;

    LeaderFaultInjector(TemporaryCluster cluster, FaultFiles faultFiles, int rate) {
        this.cluster = cluster;
        this.faultFiles = faultFiles;
        this.rate = rate;
    }

    /** Delays all that {@code matcher} sends, and returns the action that ends the delay. */
    Runnable makeDistant(NodeId matcher) {
        return setNetworkFaults(List.of(matcher), NetworkFaults.ofSendDelay(DISTANT_DELAY), _ -> {});
    }

    /**
     * Starts {@code fault}, and returns the action that ends it. After a kill, that action only waits for the exit.
     *
     * @param matcher the leader, or for {@link LeaderFault#DISTANT_LEADER} the matcher that is to lead
     * @param onStart runs when the fault starts, and takes that time
     */
    Runnable startFault(LeaderFault fault, NodeId matcher, Consumer<Instant> onStart) {
        ProcessHandle process = cluster.getProcess(matcher);
        // The first signal links a native call. CONT does that before the start, and a running process ignores it.
        Signal.CONT.sendTo(process);
        int gatewayCount = cluster.listGateways().size();
        return switch (fault) {
            case KILL -> {
                onStart.accept(Instant.now());
                Signal.KILL.sendTo(process);
                yield () -> cluster.getNodes().killNode(matcher);
            }
            case PAUSE -> {
                onStart.accept(Instant.now());
                Signal.STOP.sendTo(process);
                yield () -> Signal.CONT.sendTo(process);
            }
            case CPU_SHORTAGE -> {
                onStart.accept(Instant.now());
                yield new CpuThrottle(process)::close;
            }
            case DISTANT_LEADER -> {
                requestTransfer(matcher, onStart);
                yield () -> {};
            }
            case PARTITION -> setNetworkFaults(List.of(matcher), NetworkFaults.ISOLATED, onStart);
            case SEND_BLOCKED -> setNetworkFaults(List.of(matcher), NetworkFaults.SEND_BLOCKED, onStart);
            case RECEIVE_BLOCKED -> setNetworkFaults(List.of(matcher), NetworkFaults.RECEIVE_BLOCKED, onStart);
            case BANDWIDTH_CAP ->
                setNetworkFaults(List.of(matcher), NetworkFaults.ofBandwidth(CAPPED_BITS_PER_REQUEST * rate), onStart);
            case ALL_GATEWAYS -> blockGateways(gatewayCount, matcher, onStart);
            case SOME_GATEWAYS -> blockGateways(Math.ceilDiv(gatewayCount, 4), matcher, onStart);
            case SUDDEN_DELAY -> raiseDelay(matcher, SUDDEN_DELAY, LeaderFaultInjector::createSendDelay, onStart);
            case RISING_DELAY -> raiseDelay(matcher, RISING_DELAYS, LeaderFaultInjector::createSendDelay, onStart);
            case SUDDEN_SYNC_DELAY -> raiseDelay(matcher, SUDDEN_DELAY, MachineFaults.NONE::withSyncDelay, onStart);
            case RISING_SYNC_DELAY -> raiseDelay(matcher, RISING_DELAYS, MachineFaults.NONE::withSyncDelay, onStart);
        };
    }

    private static MachineFaults createSendDelay(Duration delay) {
        return MachineFaults.NONE.withNetwork(NetworkFaults.ofSendDelay(delay));
    }

    /** Does not wait for {@code target} to lead, because it may hand over again before a status query sees it. */
    private void requestTransfer(NodeId target, Consumer<Instant> onStart) {
        NodeId leader = cluster.getNodes().getClient().findLeader();
        onStart.accept(Instant.now());
        if (!leader.equals(target)) {
            cluster.getNodes()
                    .getClient()
                    .sendCommand(
                            leader, Requests.createTransferLeadership(target.index()), "the transfer of leadership");
        }
    }

    /** A matcher cannot tell who opened a connection, so the gateways block their ends. */
    private Runnable blockGateways(int gatewayCount, NodeId matcher, Consumer<Instant> onStart) {
        int port =
                cluster.getNodes().getConfig().matchers().get(matcher.index()).port();
        return setNetworkFaults(
                cluster.listGateways().subList(0, gatewayCount), NetworkFaults.ofBlockedPort(port), onStart);
    }

    private Runnable raiseDelay(
            NodeId matcher,
            List<Duration> delays,
            Function<Duration, MachineFaults> faultFactory,
            Consumer<Instant> onStart) {
        Runnable repair = setFaults(List.of(matcher), faultFactory.apply(delays.getFirst()), onStart);
        for (Duration delay : delays.subList(1, delays.size())) {
            faultFiles.replaceFaultsAt(Instant.now().plus(STEP_TIME), List.of(matcher), faultFactory.apply(delay));
        }
        return repair;
    }

    private Runnable setNetworkFaults(List<NodeId> nodes, NetworkFaults faults, Consumer<Instant> onStart) {
        return setFaults(nodes, MachineFaults.NONE.withNetwork(faults), onStart);
    }

    private Runnable setFaults(List<NodeId> nodes, MachineFaults faults, Consumer<Instant> onStart) {
        onStart.accept(faultFiles.replaceFaults(nodes, faults));
        return () -> faultFiles.replaceFaults(nodes, MachineFaults.NONE);
    }
}
