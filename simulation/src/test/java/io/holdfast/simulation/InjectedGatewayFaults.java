package io.holdfast.simulation;

import io.holdfast.loadgen.check.GatewayFaults;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.simulation.FaultHistory.StoredData;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Answers the checker's questions about one gateway of a session from the injected faults, never from a node's state.
 *
 * @param otherGateway the gateway at the session's other address
 * @param originNs the start of the run on the brokers' clock
 */
record InjectedGatewayFaults(
        String sessionName,
        GatewayMember gateway,
        GatewayMember otherGateway,
        List<MatcherMember> matchers,
        long originNs)
        implements GatewayFaults {
    /** A node that is linked to the gateway for this time must have all of its copies. */
    private static final long COPY_TIMEOUT_NS = 300 * Durations.MILLISECOND_NS;

    /** Faults within one window of this length count as simultaneous. */
    private static final long WINDOW_NS = 50 * Durations.MILLISECOND_NS;

    @Override
    public boolean mayBeTargetOf(Fault fault) {
        return fault.name().equals(gateway.id.toString());
    }

    @Override
    public boolean mayLoseDisk(Interval interval) {
        return gateway.faults.hasLostData(StoredData.RECORDS, toSimulatorTime(interval));
    }

    @Override
    public boolean mayLoseHeldRequest(Interval writeInterval) {
        Interval write = toSimulatorTime(writeInterval);
        return gateway.faults.listLossTimesNs(StoredData.HELD_REQUESTS).stream()
                .filter(lossNs -> lossNs >= write.startNs())
                .anyMatch(lossNs -> streamCopyIntervals(write, lossNs)
                        .allMatch(copy ->
                                streamHolders(copy, Long.MAX_VALUE).findAny().isEmpty()));
    }

    @Override
    public Optional<Interval> findReconnectDeadline(Interval connection) {
        return gateway.faults.listDrains(sessionName, toSimulatorTime(connection)).stream()
                .map(drain -> new Interval(
                        originNs + drain.interval().startNs() + drain.reconnectTimeoutNs(),
                        connection.endNs() + drain.reconnectTimeoutNs()))
                .reduce((first, second) -> new Interval(
                        Math.min(first.startNs(), second.startNs()), Math.max(first.endNs(), second.endNs())));
    }

    @Override
    public long getMaxClockErrorNs(long endNs) {
        return gateway.faults.getMaxClockErrorNs(toSimulatorTime(endNs));
    }

    @Override
    public boolean mayLackLeader(Interval interval) {
        return streamWindows(toSimulatorTime(interval)).anyMatch(window -> !hasHealthyMajority(window));
    }

    @Override
    public boolean mayHaveNodeFault(Interval interval) {
        return gateway.faults.hasNodeFault(toSimulatorTime(interval));
    }

    @Override
    public boolean mayExceedLostTimeout(Interval interval) {
        long timeoutNs =
                gateway.getConfig().matcherSettings().gatewayLostTimeout().toNanos();
        return streamWindows(toSimulatorTime(interval))
                .anyMatch(last -> streamWindows(new Interval(last.endNs() - timeoutNs, last.startNs()))
                        .noneMatch(window -> isReachable(gateway, window)));
    }

    @Override
    public boolean mayBeUnreachable(Interval interval) {
        return !isReachable(gateway, toSimulatorTime(interval));
    }

    @Override
    public boolean mayMissCopies(Interval writeInterval, Interval readInterval) {
        Interval write = toSimulatorTime(writeInterval);
        Interval read = toSimulatorTime(readInterval);
        return streamHolders(write, read.endNs()).noneMatch(holder -> isReachable(holder, read));
    }

    /** A drain's Logout may wait through an outage, so a drain need only overlap {@code connection}, not its {@code end}. */
    boolean mayEndConnection(Interval connection, Interval end, List<Fault> faults) {
        return gateway.faults.hasNodeFault(toSimulatorTime(end))
                || !gateway.faults
                        .listDrains(sessionName, toSimulatorTime(connection))
                        .isEmpty()
                || mayHaveFault(end, faults)
                || mayBeIsolated(toSimulatorTime(end));
    }

    /** An outage alone isolates no gateway: it must also be cut off from a matcher, or miss the other gateway. */
    private boolean mayBeIsolated(Interval end) {
        return !otherGateway.equals(gateway)
                && gateway.hasReachedIsolationTimeout(end)
                && (otherGateway.faults.hasNodeFault(end)
                        || streamPossibleHolders().anyMatch(peer -> gateway.faults.hasLinkFault(peer.faults, end)));
    }

    /** Returns {@code write}, and each later interval before {@code endNs} in which the gateway could send its copies. */
    private Stream<Interval> streamCopyIntervals(Interval write, long endNs) {
        return Stream.concat(
                Stream.of(write),
                LongStream.iterate(
                                write.endNs(),
                                startNs -> startNs + COPY_TIMEOUT_NS < endNs,
                                startNs -> startNs + COPY_TIMEOUT_NS)
                        .mapToObj(startNs -> new Interval(startNs, startNs + COPY_TIMEOUT_NS))
                        .filter(interval -> !gateway.faults.hasNodeFault(interval)));
    }

    /** Returns the nodes that must have stored the copies during {@code write}, and kept them until {@code endNs}. */
    private Stream<ClusterMember> streamHolders(Interval write, long endNs) {
        return streamPossibleHolders()
                .filter(holder -> !holder.faults.hasNodeFault(write)
                        && !holder.faults.hasLinkFault(gateway.faults, write)
                        && !holder.faults.hasLostData(StoredData.COPIES, new Interval(write.startNs(), endNs)));
    }

    private Stream<ClusterMember> streamPossibleHolders() {
        return Stream.<ClusterMember>concat(matchers.stream(), Stream.of(otherGateway))
                .filter(holder -> !holder.equals(gateway));
    }

    private boolean hasHealthyMajority(Interval window) {
        List<FaultHistory> healthyMatchers = matchers.stream()
                .map(matcher -> matcher.faults)
                .filter(faults -> !faults.hasNodeFault(window) && !faults.hasSlowdown(window))
                .toList();
        return !gateway.faults.hasNodeFault(window)
                && hasClique(gateway.faults, healthyMatchers, matchers.size() / 2 + 1, window);
    }

    /** Returns whether {@code peerCount} of {@code peers} had no link fault with {@code node} or with each other. */
    private static boolean hasClique(FaultHistory node, List<FaultHistory> peers, int peerCount, Interval window) {
        List<FaultHistory> linkedPeers = peers.stream()
                .filter(peer -> !peer.equals(node) && !peer.hasLinkFault(node, window))
                .toList();
        return peerCount == 0
                || linkedPeers.stream().anyMatch(peer -> hasClique(peer, linkedPeers, peerCount - 1, window));
    }

    private static Stream<Interval> streamWindows(Interval interval) {
        return LongStream.iterate(
                        interval.startNs(), startNs -> startNs <= interval.endNs(), startNs -> startNs + WINDOW_NS)
                .mapToObj(startNs -> new Interval(startNs, Math.min(startNs + WINDOW_NS, interval.endNs())));
    }

    private boolean isReachable(ClusterMember member, Interval interval) {
        return !member.faults.hasNodeFault(interval)
                && matchers.stream().noneMatch(matcher -> member.faults.hasLinkFault(matcher.faults, interval));
    }

    private Interval toSimulatorTime(Interval interval) {
        return new Interval(toSimulatorTime(interval.startNs()), toSimulatorTime(interval.endNs()));
    }

    private long toSimulatorTime(long timeNs) {
        return timeNs == Long.MIN_VALUE || timeNs == Long.MAX_VALUE ? timeNs : timeNs - originNs;
    }
}
