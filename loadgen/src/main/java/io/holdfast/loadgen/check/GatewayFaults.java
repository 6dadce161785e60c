package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Fault;

/** What the injector of faults knows about one gateway, and brokers cannot observe. Times are on the brokers' clock. */
public interface GatewayFaults {
    /** Maps the addresses of the sessions to their gateways. */
    interface Lookup {
        /** {@code addressIndex} is 0 for the primary and 1 for the backup. */
        GatewayFaults getFaults(String sessionName, int addressIndex);
    }

    /** Both limits are inclusive. */
    record Interval(long startNs, long endNs) {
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
        public boolean mayDeferCancels(Interval connection) {
            return false;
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

    /** Returns whether a drain or a move, which defers cancel-on-disconnect, may have ended {@code connection}. */
    boolean mayDeferCancels(Interval connection);

    /** Returns whether the gateway may have been down or cut off from a matcher during {@code interval}. */
    boolean mayBeUnreachable(Interval interval);

    /**
     * Returns false if another node must have stored the gateway's copies during {@code writeInterval}, and was reachable
     * with the same disk throughout {@code readInterval}.
     */
    boolean mayMissCopies(Interval writeInterval, Interval readInterval);
}
