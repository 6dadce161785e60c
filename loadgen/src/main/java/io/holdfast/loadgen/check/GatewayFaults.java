package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Fault;
import java.util.List;
import java.util.Optional;

/** What the injector of faults knows about one gateway, and brokers cannot observe. Times are on the brokers' clock. */
public interface GatewayFaults {
    /** Maps the addresses of the sessions to their gateways. */
    interface Lookup {
        /** {@code addressIndex} is 0 for the primary and 1 for the backup. */
        GatewayFaults getFaults(String sessionName, int addressIndex);
    }

    /** Both limits are inclusive. */
    record Interval(long startNs, long endNs) {
        public static final Interval ALWAYS = new Interval(Long.MIN_VALUE, Long.MAX_VALUE);

        public boolean overlaps(Interval other) {
            return startNs <= other.endNs && other.startNs <= endNs;
        }
    }

    /** Any node may have been unreachable at any time, and may have lost its disk if {@code allowDiskLoss}. */
    record Unknown(boolean allowDiskLoss) implements GatewayFaults, Lookup {
        @Override
        public GatewayFaults getFaults(String sessionName, int addressIndex) {
            return this;
        }

        @Override
        public boolean mayBeTargetOf(Fault fault) {
            return true;
        }

        @Override
        public boolean mayLoseDisk(Interval interval) {
            return allowDiskLoss;
        }

        @Override
        public boolean mayLoseHeldRequest(Interval writeInterval) {
            return allowDiskLoss;
        }

        @Override
        public Optional<Interval> findReconnectDeadline(Interval connection) {
            return Optional.empty();
        }

        @Override
        public long getMaxClockErrorNs(long endNs) {
            return 0;
        }

        @Override
        public boolean mayLackLeader(Interval interval) {
            return true;
        }

        @Override
        public boolean mayHaveNodeFault(Interval interval) {
            return true;
        }

        @Override
        public boolean mayExceedLostTimeout(Interval interval) {
            return true;
        }

        @Override
        public boolean mayBeUnreachable(Interval interval) {
            return true;
        }

        @Override
        public boolean mayMissCopies(Interval writeInterval, Interval readInterval) {
            return true;
        }
    }

    boolean mayBeTargetOf(Fault fault);

    boolean mayLoseDisk(Interval interval);

    /** Returns whether one of {@code faults} may have hit the gateway during {@code interval}. */
    default boolean mayHaveFault(Interval interval, List<Fault> faults) {
        return faults.stream()
                .filter(this::mayBeTargetOf)
                .anyMatch(fault ->
                        interval.overlaps(new Interval(fault.timeNs(), fault.timeNs() + fault.gatewayOutageNs())));
    }

    /** Returns whether every node that stored a request, which was held during {@code writeInterval}, may have lost it. */
    boolean mayLoseHeldRequest(Interval writeInterval);

    /** Returns when the reconnect timeout ends if a drain or a move ended {@code connection}; empty if none is known. */
    Optional<Interval> findReconnectDeadline(Interval connection);

    /** Returns the largest offset that was injected into the gateway's clock until {@code endNs}. */
    long getMaxClockErrorNs(long endNs);

    /** Returns whether the gateway may have been faulty, or without a healthy majority, during {@code interval}. */
    boolean mayLackLeader(Interval interval);

    /** Returns whether the gateway may have been stopped, paused or on a faulty disk during {@code interval}. */
    boolean mayHaveNodeFault(Interval interval);

    /** Returns whether the gateway's silence may have exceeded gateway_lost_timeout_ms during {@code interval}. */
    boolean mayExceedLostTimeout(Interval interval);

    /** Returns whether the gateway may have been down or cut off from a matcher during {@code interval}. */
    boolean mayBeUnreachable(Interval interval);

    /**
     * Returns false if another node must have stored the gateway's copies during {@code writeInterval}, and was reachable
     * with the same disk throughout {@code readInterval}.
     */
    boolean mayMissCopies(Interval writeInterval, Interval readInterval);
}
