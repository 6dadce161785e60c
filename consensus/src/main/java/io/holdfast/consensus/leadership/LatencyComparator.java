package io.holdfast.consensus.leadership;

import io.holdfast.consensus.TransferReason;
import io.holdfast.platform.Membership;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rule for replacing a leader that still runs: its {@link LatencyEstimate} exceeds another member's by the hysteresis. The
 * leader compares itself with each follower, and each follower compares the leader with itself. It uses no fixed limit,
 * because a new leader is no cure for a delay that all members share. See journal/decisions/handover-rule.md.
 */
final class LatencyComparator {
    private static final Logger LOG = LoggerFactory.getLogger(LatencyComparator.class);

    /** A slow disk looks fast at the start of each write, so its member stays a poor successor for this long. */
    private static final long SLOW_DISK_MEMORY_NS = 500_000_000;

    /** It still lets a hung leader be replaced within a second. */
    private static final long SLOW_SUCCESSOR_HYSTERESIS_NS = 800_000_000;

    private static final int SATURATED_PERCENT = 85;

    /** A leader also delivers the reports, so a follower that is this busy would be saturated as the leader. */
    private static final int MIN_SHARED_LOAD_PERCENT = 30;

    /** The utilization varies with the commits, and a hung engine has none. */
    private static final long OVERLOAD_MEMORY_NS = 200_000_000;

    /** A link's connect timeout. */
    private static final long MAX_REDIAL_DELAY_NS = 500_000_000;

    private final ReplicaView replica;
    private final LeadershipTiming timing;
    private final Hysteresis hysteresis;
    private final Comparison[] comparisons;
    private boolean isComparisonPending;

    LatencyComparator(ReplicaView replica, Hysteresis hysteresis) {
        this.replica = replica;
        this.hysteresis = hysteresis;

        timing = replica.getTiming();
        comparisons = Arrays.stream(replica.getPeers()).map(Comparison::new).toArray(Comparison[]::new);
    }

    void compareLatencies(long nowNs) {
        isComparisonPending = false;
        for (Comparison comparison : comparisons) {
            MemberView peer = comparison.peer;
            if ((replica.isLeading() || replica.getLeaderIndex() == peer.getIndex()) && peer.isReachable(nowNs)) {
                hysteresis.onLeaderPresent(replica.getTerm(), nowNs);
                comparison.update(nowNs);
                isComparisonPending |=
                        comparison.excess.isRunning && !comparison.excess.hasLasted(timing.getStallTimeoutNs(), nowNs);
            } else {
                comparison.reset();
            }
        }
    }

    /** Tells whether a leader has just begun to look too slow, which may be the effect of an outdated Probe. */
    boolean isComparisonPending() {
        return isComparisonPending;
    }

    /** Of this replica and {@code peer}, one leads. Tells whether the other one should. */
    boolean isLeaderTooSlow(MemberView peer, long nowNs) {
        // Current estimates arrive within the round trip. Followers wait longer, because a transfer is cheaper.
        long baseNs = timing.getBaseTimeoutNs();
        long roundTripNs = Math.min(peer.getRoundTripNs(nowNs), baseNs);
        return getComparison(peer).excess.hasLasted(roundTripNs + (replica.isLeading() ? baseNs / 2 : baseNs), nowNs);
    }

    /** Tells whether the leader has been too slow for longer than a transfer or an election takes. */
    boolean isReplacementOverdue(long nowNs) {
        boolean isOverdue = false;
        for (Comparison comparison : comparisons) {
            isOverdue |= comparison.excess.hasLasted(timing.getStallTimeoutNs(), nowNs);
        }
        return isOverdue;
    }

    /** Notes that this replica acts on {@link #isLeaderTooSlow}, and returns the reason. */
    TransferReason recordReplacement(MemberView peer, long nowNs) {
        TransferReason reason = getComparison(peer).findReason(nowNs);
        LOG.info(
                "matcher-{} costs: {}; matcher-{}: {}; round trip {} us; margin {} us",
                replica.getIndex(),
                replica.getLatency().toString(),
                peer.getIndex(),
                peer.getLatency().toString(),
                peer.getRoundTripNs(nowNs) / 1000,
                hysteresis.getHysteresisNs(nowNs) / 1000);
        hysteresis.onLeaderReplaced(reason, nowNs);
        getComparison(peer).reset();
        return reason;
    }

    /** Tells whether this replica writes no snapshot, and no member is so much faster that it would at once transfer to it. */
    boolean isCompetitive(long nowNs) {
        boolean isCompetitive = !replica.isDiskStalled() && !replica.isWritingSnapshot();
        for (MemberView peer : replica.getPeers()) {
            isCompetitive &= !peer.isReachable(nowNs)
                    || !peer.answersProbes()
                    || peer.isRecovering()
                    || LatencyEstimate.computeExcessNs(
                                    replica.getLatency().getTotalNs(), replica.getLatencyNs(peer, nowNs))
                            <= timing.getBaseTimeoutNs();
        }
        return isCompetitive;
    }

    private Comparison getComparison(MemberView peer) {
        return comparisons[replica.toPeerSlot(peer.getIndex())];
    }

    /** Compares this replica with one peer, while one of the two leads. */
    private final class Comparison {
        private final MemberView peer;
        private final ConditionTimer excess = new ConditionTimer();
        private final ConditionTimer smallerReach = new ConditionTimer();
        private final ConditionTimer missingLink = new ConditionTimer();
        /** The members that the peer has reached, and this leader has not, since {@link #missingLink} started. */
        private int missingSet;

        private int successorReachCount = Integer.MAX_VALUE;
        private long redialEndNs = Long.MIN_VALUE;
        private long overloadEndNs = Long.MIN_VALUE;
        private long sharedSaturationEndNs = Long.MIN_VALUE;

        Comparison(MemberView peer) {
            this.peer = peer;
        }

        void reset() {
            excess.isRunning = false;
            smallerReach.isRunning = false;
            missingLink.isRunning = false;
            successorReachCount = Integer.MAX_VALUE;
        }

        void update(long nowNs) {
            int sign = replica.isLeading() ? 1 : -1;
            long hysteresisNs = hysteresis.getHysteresisNs(nowNs);
            long reachNs = sign * computeReachPenaltyNs(hysteresisNs, nowNs);
            smallerReach.update(!checkReturningMember(nowNs) && reachNs > 0, nowNs);
            // The links of a starting node open one by one.
            long reachDelayNs = peer.getClientCount() == replica.getClientCount()
                    ? hysteresis.getMemberReachDelayNs(nowNs)
                    : timing.getStallTimeoutNs();
            missingSet = findMissingSet(nowNs) & (missingLink.isRunning ? missingSet : ~0);
            missingLink.update(missingSet != 0, nowNs);
            if (reachNs > 0 && !smallerReach.hasLasted(reachDelayNs, nowNs) && !hasPersistentMissingLink(nowNs)) {
                reachNs = 0;
            }
            long excessNs = sign * computeOwnExcessNs(nowNs);
            // Slow disks explain neither a missing link nor the latency of a leader whose own disk is fast.
            if (reachNs <= 0
                    && Math.min(
                                    replica.getLatency().getSlowDiskSeenNs(),
                                    peer.getLatency().getSlowDiskSeenNs())
                            > nowNs - SLOW_DISK_MEMORY_NS) {
                hysteresisNs = Math.max(hysteresisNs, SLOW_SUCCESSOR_HYSTERESIS_NS);
            }
            if (pollOverload(nowNs) && reachNs <= 0) {
                hysteresisNs = Math.max(hysteresisNs, hysteresis.getMaxHysteresisNs());
            }
            excess.update(excessNs + reachNs > hysteresisNs && !replica.isResuming(nowNs), nowNs);
        }

        /** While both engines are saturated, both get the follower's apply delay, because it would inherit the leader's backlog. */
        private long computeOwnExcessNs(long nowNs) {
            LatencyEstimate own = replica.getLatency();
            if (Math.min(own.getUtilizationPercent(), peer.getLatency().getUtilizationPercent()) >= SATURATED_PERCENT) {
                sharedSaturationEndNs = nowNs + OVERLOAD_MEMORY_NS;
            }
            long ownNs = own.getTotalNs();
            long peerNs = replica.getLatencyNs(peer, nowNs);
            if (nowNs < sharedSaturationEndNs) {
                long sharedNs = replica.isLeading() ? peer.getLatency().getApplyDelayNs() : own.getApplyDelayNs();
                ownNs += sharedNs - own.getApplyDelayNs();
                peerNs += sharedNs - peer.getLatency().getApplyDelayNs();
            }
            return LatencyEstimate.computeExcessNs(ownNs, peerNs);
        }

        /** Tells whether the leader's backlog comes from a load that would saturate the other member too. */
        private boolean pollOverload(long nowNs) {
            LatencyEstimate leader = replica.isLeading() ? replica.getLatency() : peer.getLatency();
            LatencyEstimate follower = replica.isLeading() ? peer.getLatency() : replica.getLatency();
            if (leader.getUtilizationPercent() >= SATURATED_PERCENT
                    && follower.getUtilizationPercent() >= MIN_SHARED_LOAD_PERCENT) {
                overloadEndNs = nowNs + OVERLOAD_MEMORY_NS;
            }
            return nowNs < overloadEndNs;
        }

        /** Tells whether the successor has just gained a member, whose link to the leader may still be redialled. */
        private boolean checkReturningMember(long nowNs) {
            int reachCount = replica.isLeading() ? peer.getReachedMemberCount() : replica.countReachedMembers(nowNs);
            if (reachCount > successorReachCount) {
                redialEndNs = nowNs + MAX_REDIAL_DELAY_NS;
            }
            successorReachCount = reachCount;
            return nowNs < redialEndNs && peer.getClientCount() == replica.getClientCount();
        }

        /** Returns the members that the peer reaches and this leader does not. Neither end may have a stalled disk. */
        private int findMissingSet(long nowNs) {
            if (!replica.isLeading() || peer.isDiskStalled()) {
                return 0;
            }
            int memberSet = 0;
            for (MemberView member : replica.getPeers()) {
                boolean isMissing = !member.isReachable(nowNs)
                        || (!member.reachesThisReplica()
                                && (member.getReachableSet() & Membership.toSet(peer.getIndex())) != 0);
                memberSet |= isMissing && !member.isDiskStalled() ? Membership.toSet(member.getIndex()) : 0;
            }
            return memberSet & peer.getReachableSet() & ~Membership.toSet(peer.getIndex());
        }

        /** Each stall of a third member changes both counts and restarts {@link #smallerReach}, but not this timer. */
        private boolean hasPersistentMissingLink(long nowNs) {
            return missingLink.hasLasted(MAX_REDIAL_DELAY_NS + hysteresis.getMemberReachDelayNs(nowNs), nowNs);
        }

        TransferReason findReason(long nowNs) {
            if (smallerReach.hasLasted(timing.getStallTimeoutNs(), nowNs)
                    || (hasPersistentMissingLink(nowNs)
                            && peer.getReachedMemberCount() > replica.countReachedMembers(nowNs))) {
                return peer.getClientCount() == replica.getClientCount()
                        ? TransferReason.MEMBER_REACH
                        : TransferReason.GATEWAY_REACH;
            }
            if (replica.isLeading()) {
                return replica.getLatency().findLargestExcess(peer.getLatency());
            }
            return replica.getLatencyNs(peer, nowNs) > peer.getLatency().getTotalNs()
                    ? TransferReason.MAJORITY_DELAY
                    : peer.getLatency().findLargestExcess(replica.getLatency());
        }

        /** Returns what this replica's missing links add to its latency, beyond the peer's. A gateway outweighs every hysteresis. */
        private long computeReachPenaltyNs(long hysteresisNs, long nowNs) {
            int gatewaySign = Integer.compare(peer.getClientCount(), replica.getClientCount());
            int memberSign = peer.answersProbes()
                    ? Integer.compare(peer.getReachedMemberCount(), replica.countReachedMembers(nowNs))
                    : 0;
            return gatewaySign == 0
                    ? memberSign * (hysteresisNs + timing.getBaseTimeoutNs())
                    : gatewaySign * (hysteresis.getMaxHysteresisNs() + timing.getBaseTimeoutNs());
        }
    }

    /** Measures for how long a condition has held without a break. */
    private static final class ConditionTimer {
        private boolean isRunning;
        private long startNs;

        void update(boolean holds, long nowNs) {
            startNs = isRunning ? startNs : nowNs;
            isRunning = holds;
        }

        boolean hasLasted(long durationNs, long nowNs) {
            return isRunning && nowNs - startNs >= durationNs;
        }
    }
}
