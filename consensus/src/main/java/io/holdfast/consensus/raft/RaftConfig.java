package io.holdfast.consensus.raft;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.leadership.LeadershipTiming;
import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.platform.Membership;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.IntSupplier;

/**
 * Membership and options of one replica.
 *
 * @param selfIndex this replica's index in {@code matcherAddresses}
 * @param matcherAddresses where each of the 1, 3, 5 or 7 members accepts links
 * @param gatewayCount how many gateways can report to {@link RaftLog#onClientWitness}
 * @param isFormatted whether the data directory was formatted for a new cluster, and not for a replacement member;
 *     a missing log then means loss
 * @param preferredLeaderSet the members at sites with gateways, one of which leads if it can
 * @param retiredSet supplies the retired members. It changes before any message that follows the change on a link.
 */
public record RaftConfig(
        int selfIndex,
        List<InetSocketAddress> matcherAddresses,
        int gatewayCount,
        boolean isFormatted,
        Timing timing,
        Sizes sizes,
        int preferredLeaderSet,
        IntSupplier retiredSet) {
    public RaftConfig {
        matcherAddresses = List.copyOf(matcherAddresses);
        int memberCount = matcherAddresses.size();
        if (!new Membership(memberCount).isMember(selfIndex)) {
            throw new IllegalArgumentException("selfIndex " + selfIndex + " is outside 0.." + (memberCount - 1));
        }
    }

    /** Prefers no member as the leader, and retires none. */
    public RaftConfig(
            int selfIndex,
            List<InetSocketAddress> matcherAddresses,
            int gatewayCount,
            boolean isFormatted,
            Timing timing,
            Sizes sizes) {
        this(
                selfIndex,
                matcherAddresses,
                gatewayCount,
                isFormatted,
                timing,
                sizes,
                /* preferredLeaderSet= */ 0,
                /* retiredSet= */ () -> 0);
    }

    /** Unlike {@link #getMembership}, this has the retired members. */
    public Membership getCurrentMembership() {
        return new Membership(matcherAddresses.size(), retiredSet.getAsInt());
    }

    public Membership getMembership() {
        return new Membership(matcherAddresses.size());
    }

    /**
     * Failure detection. The derived times stop growing with {@code minTimeoutNs} where they can, because a gateway
     * answers in place of a leader after a fixed time.
     *
     * @param minTimeoutNs the silence after which a follower suspects a busy leader on a cluster without jitter
     * @param maxTimeoutNs the limit of the adaptive timeout
     */
    public record Timing(long minTimeoutNs, long maxTimeoutNs) implements LeadershipTiming {
        static final int HEARTBEATS_PER_TIMEOUT = 4;

        /** The heartbeats for a shorter one would take more than a tenth of an idle leader's core. */
        private static final long MIN_BASE_TIMEOUT_NS = 10_000_000;

        public static final Timing DEFAULT = ofMinTimeout(MIN_BASE_TIMEOUT_NS);

        public Timing {
            if (minTimeoutNs < HEARTBEATS_PER_TIMEOUT || maxTimeoutNs < Math.max(minTimeoutNs, MIN_BASE_TIMEOUT_NS)) {
                throw new IllegalArgumentException("expected 0 < minTimeoutNs (" + minTimeoutNs + ") <= maxTimeoutNs ("
                        + maxTimeoutNs + "), and maxTimeoutNs >= " + MIN_BASE_TIMEOUT_NS);
            }
        }

        /** Derives the other values from {@code minTimeoutNs}, which the caller scales by the size of the machine. */
        public static Timing ofMinTimeout(long minTimeoutNs) {
            return new Timing(minTimeoutNs, Math.max(400_000_000, 4 * minTimeoutNs));
        }

        @Override
        public long getBaseTimeoutNs() {
            return Math.max(minTimeoutNs, MIN_BASE_TIMEOUT_NS);
        }

        /** Returns the longest time that a leader sends nothing to a follower. */
        long getHeartbeatIntervalNs(LeaderLoad load) {
            long timeoutNs = switch (load) {
                case IDLE -> getBaseTimeoutNs();
                case BUSY -> Math.max(minTimeoutNs, getBaseTimeoutNs() / 2);
                case HIGH -> minTimeoutNs;
            };
            return timeoutNs / HEARTBEATS_PER_TIMEOUT;
        }

        long getProbeIntervalNs(boolean isBusy) {
            return isBusy ? getBaseTimeoutNs() : Math.max(100_000_000, getBaseTimeoutNs());
        }

        @Override
        public long getStatusIntervalNs() {
            return scaleTime(50_000_000, 1, 3);
        }

        /** Returns the silence after which a member counts as unreachable. */
        long getContactTimeoutNs() {
            return scaleTime(400_000_000, 4, 12);
        }

        @Override
        public long getStallTimeoutNs() {
            return scaleTime(400_000_000, 2, 20);
        }

        /** Returns half of the lag at which a follower surely counts as unhealthy. It covers the age of a Status. */
        long getLagSampleIntervalNs() {
            return scaleTime(250_000_000, 2, 25);
        }

        @Override
        public long getAbsenceTimeoutNs() {
            return scaleTime(1_000_000_000, 4, 50);
        }

        private long scaleTime(long preferredNs, int minTimeoutCount, int maxTimeoutCount) {
            return Math.clamp(preferredNs, minTimeoutCount * getBaseTimeoutNs(), maxTimeoutCount * getBaseTimeoutNs());
        }
    }

    /**
     * Memory and disk limits.
     *
     * @param maxEntryLength the longest entry that {@link RaftLog#propose} accepts
     * @param cacheBytes the size of the in-memory ring of recent entries, a power of two
     * @param segmentBytes the size of one log file, a multiple of 16384
     * @param snapshotThresholdBytes the log growth that starts a snapshot, unless the last one's image is larger
     * @param snapshotBytesPerSecond the rate limit of a snapshot install
     */
    public record Sizes(
            int maxEntryLength,
            int cacheBytes,
            int segmentBytes,
            long snapshotThresholdBytes,
            long snapshotBytesPerSecond) {
        public static final Sizes DEFAULT =
                new Sizes(ReplicatedLog.MAX_ENTRY_LENGTH, 64 << 20, 16 << 20, 512L << 20, 500L << 20);

        /** The least that still uses direct buffers, as production does. */
        public static final Sizes WARM_UP = new Sizes(64 << 10, 1 << 20, 256 << 10, 2 << 20, 200L << 20);

        /** For simulations: every limit is reached after a few hundred entries. */
        public static final Sizes SMALL = new Sizes(8 << 10, 256 << 10, 64 << 10, 256 << 10, 200L << 20);

        public StorageLimits getStorageLimits() {
            return new StorageLimits(maxEntryLength, cacheBytes, segmentBytes);
        }
    }
}
