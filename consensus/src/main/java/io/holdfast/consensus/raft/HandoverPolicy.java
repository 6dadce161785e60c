package io.holdfast.consensus.raft;

import io.holdfast.consensus.HandoverReason;
import io.holdfast.consensus.LeaderChange;
import io.holdfast.consensus.Membership;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one rule for replacing a leader that still runs: its {@link Cost} exceeds another member's by the margin. The
 * leader compares itself with each follower, and each follower compares the leader with itself. It uses no fixed limit,
 * because a new leader is no cure for a delay that all members share. See journal/decisions/handover-rule.md.
 */
final class HandoverPolicy {
    private static final Logger LOG = LoggerFactory.getLogger(HandoverPolicy.class);

    /** A slow disk looks fast at the start of each write, so its member stays a poor successor for this long. */
    private static final long SLOW_DISK_MEMORY_NS = 500_000_000;

    /** It still lets a hung leader be replaced within a second. */
    private static final long SLOW_SUCCESSOR_MARGIN_NS = 800_000_000;

    /** A link's connect timeout. */
    private static final long MAX_REDIAL_DELAY_NS = 500_000_000;

    private final Replica replica;
    private final RaftConfig.Timing timing;
    private final HandoverMargin margin;
    private final Map<HandoverReason, Long> handoverCounts = new EnumMap<>(HandoverReason.class);
    private final Comparison[] comparisons;
    private boolean isComparisonPending;

    HandoverPolicy(Replica replica, HandoverMargin margin) {
        this.replica = replica;
        this.margin = margin;

        timing = replica.config.timing();
        comparisons = Arrays.stream(replica.peers).map(Comparison::new).toArray(Comparison[]::new);
    }

    void compareCosts(long nowNs) {
        isComparisonPending = false;
        for (Comparison comparison : comparisons) {
            Peer peer = comparison.peer;
            if ((replica.isLeading() || replica.getLeaderIndex() == peer.index) && peer.isHeard(nowNs)) {
                margin.onLeaderPresent(replica.getTerm(), nowNs);
                comparison.update(nowNs);
                isComparisonPending |=
                        comparison.excess.isRunning && !comparison.excess.hasLasted(timing.getStallTimeoutNs(), nowNs);
            } else {
                comparison.reset();
            }
        }
    }

    /** Tells whether a leader has just begun to look too costly, which may be the effect of an outdated Probe. */
    boolean isComparisonPending() {
        return isComparisonPending;
    }

    /** Of this replica and {@code peer}, one leads. Tells whether the other one should. */
    boolean isLeaderTooCostly(Peer peer, long nowNs) {
        // Current costs arrive within the round trip. Followers wait longer, because a handover is the cheaper change.
        long baseNs = timing.getBaseTimeoutNs();
        long roundTripNs = Math.min(peer.roundTrip.getDelayNs(nowNs), baseNs);
        return getComparison(peer).excess.hasLasted(roundTripNs + (replica.isLeading() ? baseNs / 2 : baseNs), nowNs);
    }

    /** Tells whether the leader has been too costly for longer than a handover or an election takes. */
    boolean isReplacementOverdue(long nowNs) {
        boolean isOverdue = false;
        for (Comparison comparison : comparisons) {
            isOverdue |= comparison.excess.hasLasted(timing.getStallTimeoutNs(), nowNs);
        }
        return isOverdue;
    }

    /** Notes that this replica acts on {@link #isLeaderTooCostly}, and returns the reason. */
    HandoverReason recordReplacement(Peer peer, long nowNs) {
        HandoverReason reason = getComparison(peer).findReason(nowNs);
        LOG.info(
                "matcher-{} costs: {}; matcher-{}: {}; round trip {} us; margin {} us",
                replica.config.selfIndex(),
                replica.cost.toString(),
                peer.index,
                peer.cost.toString(),
                peer.roundTrip.getDelayNs(nowNs) / 1000,
                margin.getMarginNs(nowNs) / 1000);
        margin.onLeaderReplaced(reason, nowNs);
        getComparison(peer).reset();
        return reason;
    }

    void onCommitWaitingForCatchUp(long waitNs, long nowNs) {
        margin.onCommitWaitingForCatchUp(waitNs, nowNs);
    }

    void countHandover(HandoverReason reason) {
        handoverCounts.put(reason, getHandoverCount(reason) + 1);
        replica.changeListener.accept(new LeaderChange(replica.getTerm() + 1, reason.getDescription(), null));
    }

    long getHandoverCount(HandoverReason reason) {
        return handoverCounts.getOrDefault(reason, 0L);
    }

    /** Tells whether no member is so much cheaper that this replica would at once hand over to it. */
    boolean isCompetitive(long nowNs) {
        boolean isCompetitive = !replica.diskMonitor.isStalled();
        for (Peer peer : replica.peers) {
            isCompetitive &= !peer.isHeard(nowNs)
                    || !peer.answersProbes
                    || peer.isGated
                    || Cost.computeExcessNs(replica.cost.getTotalNs(), replica.getCostNs(peer, nowNs))
                            <= timing.getBaseTimeoutNs();
        }
        return isCompetitive;
    }

    private Comparison getComparison(Peer peer) {
        return comparisons[replica.toPeerSlot(peer.index)];
    }

    /** Compares this replica with one peer, while one of the two leads. */
    private final class Comparison {
        private final Peer peer;
        private final ConditionTimer excess = new ConditionTimer();
        private final ConditionTimer smallerReach = new ConditionTimer();
        private final ConditionTimer missingLink = new ConditionTimer();
        /** The members that the peer has reached, and this leader has not, since {@link #missingLink} started. */
        private int missingSet;

        private int successorReachCount = Integer.MAX_VALUE;
        private long redialEndNs = Long.MIN_VALUE;

        Comparison(Peer peer) {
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
            long marginNs = margin.getMarginNs(nowNs);
            long reachNs = sign * computeReachCostNs(marginNs, nowNs);
            smallerReach.update(!checkReturningMember(nowNs) && reachNs > 0, nowNs);
            // The links of a starting node open one by one.
            long reachDelayNs = peer.clientCount == replica.clientCount
                    ? margin.getMemberReachDelayNs(nowNs)
                    : timing.getStallTimeoutNs();
            missingSet = findMissingSet(nowNs) & (missingLink.isRunning ? missingSet : ~0);
            missingLink.update(missingSet != 0, nowNs);
            if (reachNs > 0 && !smallerReach.hasLasted(reachDelayNs, nowNs) && !hasPersistentMissingLink(nowNs)) {
                reachNs = 0;
            }
            long excessNs = sign * Cost.computeExcessNs(replica.cost.getTotalNs(), replica.getCostNs(peer, nowNs));
            // Slow disks explain neither a missing link nor the cost of a leader whose own disk is fast.
            if (reachNs <= 0
                    && Math.min(replica.cost.slowDiskSeenNs, peer.cost.slowDiskSeenNs) > nowNs - SLOW_DISK_MEMORY_NS) {
                marginNs = Math.max(marginNs, SLOW_SUCCESSOR_MARGIN_NS);
            }
            excess.update(excessNs + reachNs > marginNs && !replica.detector.isResuming(nowNs), nowNs);
        }

        /** Tells whether the successor has just gained a member, whose link to the leader may still be redialled. */
        private boolean checkReturningMember(long nowNs) {
            int reachCount = replica.isLeading() ? peer.reachedMemberCount : replica.countReachedMembers(nowNs);
            if (reachCount > successorReachCount) {
                redialEndNs = nowNs + MAX_REDIAL_DELAY_NS;
            }
            successorReachCount = reachCount;
            return nowNs < redialEndNs && peer.clientCount == replica.clientCount;
        }

        /** Returns the members that the peer reaches and this leader does not. Neither end may have a stalled disk. */
        private int findMissingSet(long nowNs) {
            if (!replica.isLeading() || peer.isDiskStalled) {
                return 0;
            }
            int memberSet = 0;
            for (Peer member : replica.peers) {
                boolean isMissing = !member.isHeard(nowNs)
                        || (!member.hearsThisReplica && (member.heardSet & Membership.toSet(peer.index)) != 0);
                memberSet |= isMissing && !member.isDiskStalled ? Membership.toSet(member.index) : 0;
            }
            return memberSet & peer.heardSet & ~Membership.toSet(peer.index);
        }

        /** Each stall of a third member changes both counts and restarts {@link #smallerReach}, but not this timer. */
        private boolean hasPersistentMissingLink(long nowNs) {
            return missingLink.hasLasted(MAX_REDIAL_DELAY_NS + margin.getMemberReachDelayNs(nowNs), nowNs);
        }

        HandoverReason findReason(long nowNs) {
            if (smallerReach.hasLasted(timing.getStallTimeoutNs(), nowNs)
                    || (hasPersistentMissingLink(nowNs)
                            && peer.reachedMemberCount > replica.countReachedMembers(nowNs))) {
                return peer.clientCount == replica.clientCount
                        ? HandoverReason.MEMBER_REACH
                        : HandoverReason.GATEWAY_REACH;
            }
            if (replica.isLeading()) {
                return replica.cost.findLargestExcess(peer.cost);
            }
            return replica.getCostNs(peer, nowNs) > peer.cost.getTotalNs()
                    ? HandoverReason.MAJORITY_DELAY
                    : peer.cost.findLargestExcess(replica.cost);
        }

        /** Returns what this replica's missing links cost beyond the peer's. A gateway outweighs every margin. */
        private long computeReachCostNs(long marginNs, long nowNs) {
            int gatewaySign = Integer.compare(peer.clientCount, replica.clientCount);
            int memberSign = peer.answersProbes
                    ? Integer.compare(peer.reachedMemberCount, replica.countReachedMembers(nowNs))
                    : 0;
            return gatewaySign == 0
                    ? memberSign * (marginNs + timing.getBaseTimeoutNs())
                    : gatewaySign * (margin.getMaxMarginNs() + timing.getBaseTimeoutNs());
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
