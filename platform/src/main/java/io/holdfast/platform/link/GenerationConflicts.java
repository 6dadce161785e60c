package io.holdfast.platform.link;

import io.holdfast.platform.Environment;
import io.holdfast.platform.Generations;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the matchers that this one excludes, and whose generations exclude this one too. Each side has then given the
 * other up, so only a quorum of the other side stops a matcher: at once if that has replaced or retired it, and otherwise
 * if its own side is no quorum. See journal/decisions/recovery-terms.md.
 */
final class GenerationConflicts {
    private static final Logger LOG = LoggerFactory.getLogger(GenerationConflicts.class);

    /** How long the other matchers of this side may take to link after a common restart. */
    private static final long QUORUM_TIMEOUT_NS = 5_000_000_000L;

    private final Environment environment;
    private final NodeId localId;
    private final int matcherCount;
    private int acceptedSet;
    private int conflictingSet;
    /** The members of {@link #conflictingSet} that know this matcher as replaced or retired. */
    private int replacingSet;

    private long deadlineNs = Long.MAX_VALUE;

    GenerationConflicts(Environment environment, NodeId localId, int matcherCount) {
        this.environment = environment;
        this.localId = localId;
        this.matcherCount = matcherCount;
    }

    void onPeerAccepted(NodeId matcher) {
        acceptedSet |= Membership.toSet(matcher.index());
        conflictingSet &= ~Membership.toSet(matcher.index());
        replacingSet &= conflictingSet;
    }

    void onPeerExcluded(NodeId matcher, Generations own, Generations presented) {
        if (!presented.isReplaced(localId, own) && !presented.hasMissedRecovery(localId, own)) {
            return;
        }
        int previousSet = conflictingSet;
        conflictingSet |= Membership.toSet(matcher.index());
        replacingSet |= presented.isReplaced(localId, own) ? Membership.toSet(matcher.index()) : 0;
        if (conflictingSet != previousSet) {
            LOG.warn("{}. They do not link: stop the side that must not trade", describeConflict());
        }
        Membership membership = new Membership(matcherCount);
        if (!membership.isQuorum(conflictingSet)) {
            return;
        }
        long nowNs = environment.getClock().getNanoTime();
        deadlineNs = Math.min(deadlineNs, nowNs + QUORUM_TIMEOUT_NS);
        if (membership.isQuorum(replacingSet)
                || (nowNs >= deadlineNs && !membership.isQuorum(acceptedSet | Membership.toSet(localId.index())))) {
            environment.stopNode(
                    describeConflict() + ". Keep its data directory, which may hold the only copy of accepted orders");
        }
    }

    private String describeConflict() {
        return "the cluster of " + Membership.formatSet(conflictingSet) + " has fenced " + localId
                + ", whose own cluster has fenced that one, because a `holdfast force-recovery` lacked a replacement or a retirement";
    }
}
