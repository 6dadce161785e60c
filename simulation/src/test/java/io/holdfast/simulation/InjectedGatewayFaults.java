package io.holdfast.simulation;

import io.holdfast.loadgen.check.GatewayFaults;
import io.holdfast.loadgen.history.Fault;
import java.util.List;
import java.util.stream.Stream;

/**
 * Answers the checker's questions about one gateway of a session from the injected faults, never from a node's state.
 *
 * @param otherGateway the gateway at the session's other address
 * @param originNs the start of the run on the brokers' clock
 */
record InjectedGatewayFaults(
        GatewayMember gateway, GatewayMember otherGateway, List<MatcherMember> matchers, long originNs)
        implements GatewayFaults {
    @Override
    public boolean mayBeTargetOf(Fault fault) {
        return fault.name().equals(gateway.id.toString());
    }

    @Override
    public boolean mayLoseDisk(Interval interval) {
        return gateway.faults.hasLostDisk(toSimulatorTime(interval));
    }

    @Override
    public boolean mayDeferCancels(Interval connection) {
        return gateway.faults.hasDrain(toSimulatorTime(connection));
    }

    @Override
    public boolean mayBeUnreachable(Interval interval) {
        return !isReachable(gateway, toSimulatorTime(interval));
    }

    @Override
    public boolean mayMissCopies(Interval writeInterval, Interval readInterval) {
        Interval write = toSimulatorTime(writeInterval);
        Interval read = toSimulatorTime(readInterval);
        return Stream.<ClusterMember>concat(matchers.stream(), Stream.of(otherGateway))
                .noneMatch(holder -> !holder.equals(gateway)
                        && !holder.faults.hasNodeFault(write)
                        && !holder.faults.hasLinkFault(gateway.faults, write)
                        && !holder.faults.hasLostDisk(new Interval(write.startNs(), read.endNs()))
                        && isReachable(holder, read));
    }

    /** Returns whether a fault or a drain of the gateway overlaps {@code connection}. */
    boolean mayEndConnection(Interval connection, List<Fault> faults) {
        return gateway.faults.hasNodeFault(toSimulatorTime(connection))
                || gateway.faults.hasDrain(toSimulatorTime(connection))
                || faults.stream()
                        .filter(this::mayBeTargetOf)
                        .anyMatch(fault -> connection.overlaps(
                                new Interval(fault.timeNs(), fault.timeNs() + fault.gatewayOutageNs())));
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
