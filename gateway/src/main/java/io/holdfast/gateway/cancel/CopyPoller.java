package io.holdfast.gateway.cancel;

import io.holdfast.cancel.CommitProgress;
import io.holdfast.cancel.CopyStore;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HeldProgressDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.QueryHeldProgressEncoder;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Asks every node whether it has uncommitted held requests of a gateway, while a Logon or a restarted gateway waits for them. */
final class CopyPoller {
    private static final long QUERY_INTERVAL_NS = 10_000_000L;

    /** A node that is silent for this long counts as unreachable. */
    static final long REPLY_TIMEOUT_NS = 250_000_000L;

    /** A node that commits nothing for this long cannot reach the leader or read its disk. */
    private static final long PROGRESS_TIMEOUT_NS = 1_000_000_000L;

    private final NodeId localId;
    private final int matcherCount;
    private final IntSupplier retiredMatcherSet;
    private final CopyStore store;
    private final Map<NodeId, Link> links = new LinkedHashMap<>();
    private final Int2ObjectHashMap<Poll> pollsByGateway = new Int2ObjectHashMap<>();
    private final ExpandableArrayBuffer message = new ExpandableArrayBuffer();
    private List<NodeId> holderGateways = List.of();

    /** Every matcher and gateway, because any of them may have stored copies as a fallback. */
    private List<NodeId> allNodes = List.of();

    private long nextLossQueryNs;
    private boolean mayHaveEarlierCopies = true;

    private static final class Poll {
        private final Map<NodeId, HolderProgress> holders = new HashMap<>();

        /** By the {@code sinceNs} of each caller. The holders share it, because one may wait for another's requests. */
        private final Map<Long, Long> deadlinesNs = new HashMap<>();

        private final long startNs;
        private long queryNs;

        Poll(long nowNs) {
            startNs = nowNs;
            queryNs = nowNs - QUERY_INTERVAL_NS;
        }

        void addReply(NodeId node, long repliedQueryNs, CommitProgress progress) {
            holders.computeIfAbsent(node, _ -> new HolderProgress()).addReply(repliedQueryNs, progress, queryNs);
        }

        boolean isDoneSince(NodeId node, long sinceNs) {
            HolderProgress holder = holders.get(node);
            return holder != null && holder.isDoneSince(sinceNs);
        }

        boolean hasRecentReply(NodeId node, long nowNs) {
            HolderProgress holder = holders.get(node);
            return holder != null && nowNs - holder.getReplyNs() < REPLY_TIMEOUT_NS;
        }

        boolean hasUncommittedRequests(NodeId node) {
            HolderProgress holder = holders.get(node);
            return holder != null && holder.hasUncommittedRequests();
        }

        boolean hasDeferredCopies(Predicate<BitSet> isAwaited, long nowNs) {
            return holders.values().stream()
                    .anyMatch(holder -> nowNs - holder.getReplyNs() < REPLY_TIMEOUT_NS
                            && isAwaited.test(holder.getDeferredSessionIds()));
        }

        /** Tells whether a node is still committing requests that it may have had at {@code sinceNs}. */
        boolean awaitsCommits(long sinceNs, long nowNs) {
            boolean hasUnfinishedHolder = false;
            for (HolderProgress holder : holders.values()) {
                if (holder.hasUncommittedRequests()
                        && !holder.isDoneSince(sinceNs)
                        && nowNs - holder.getReplyNs() < PROGRESS_TIMEOUT_NS) {
                    hasUnfinishedHolder = true;
                    deadlinesNs.merge(sinceNs, holder.getProgressNs() + PROGRESS_TIMEOUT_NS, Math::max);
                }
            }
            deadlinesNs.values().removeIf(deadlineNs -> nowNs - deadlineNs >= 0);
            return hasUnfinishedHolder && deadlinesNs.containsKey(sinceNs);
        }
    }

    CopyPoller(NodeId localId, int matcherCount, IntSupplier retiredMatcherSet, CopyStore store, long nowNs) {
        nextLossQueryNs = nowNs;
        this.localId = localId;
        this.matcherCount = matcherCount;
        this.retiredMatcherSet = retiredMatcherSet;
        this.store = store;
    }

    /**
     * Tells whether every reachable node has committed the requests of {@code gatewayIndex} that it had at {@code
     * sinceNs}. The caller repeats the call until they have. {@code isAwaited} tells whether it also waits for the deferred
     * copies of a set of session IDs.
     */
    boolean pollNodes(int gatewayIndex, Predicate<BitSet> isAwaited, long sinceNs, long nowNs) {
        Poll poll = getOrStartPoll(gatewayIndex, nowNs);
        if (isDoneSince(gatewayIndex, poll, sinceNs) && !poll.hasDeferredCopies(isAwaited, nowNs)) {
            return true;
        }
        if (nowNs - poll.queryNs >= QUERY_INTERVAL_NS) {
            sendQueries(gatewayIndex, poll, /* areAllCopiesForwarded= */ false, nowNs);
        }
        return !poll.awaitsCommits(sinceNs, nowNs)
                && !poll.hasDeferredCopies(isAwaited, nowNs)
                && nowNs - poll.startNs >= REPLY_TIMEOUT_NS
                && nowNs - sinceNs >= REPLY_TIMEOUT_NS;
    }

    /** Tells whether no node that may have copies of this gateway is unreachable. Requires {@link #pollNodes} for this gateway. */
    boolean areAllNodesReplying(long nowNs) {
        Poll poll = getOrStartPoll(localId.index(), nowNs);
        return allNodes.stream().allMatch(node -> isRetired(node) || poll.hasRecentReply(node, nowNs));
    }

    /** Tells whether some node may have uncommitted requests of this gateway's earlier processes. */
    boolean mayHaveEarlierCopies() {
        return mayHaveEarlierCopies;
    }

    /**
     * Tells the leader whether every node has forwarded its copies of this gateway, so that a missing predecessor is lost. Requires
     * a committed journal. The caller repeats the call while {@link #mayHaveEarlierCopies} holds.
     */
    void pollForLostPredecessors(long nowNs) {
        if (nowNs - nextLossQueryNs < 0) {
            return;
        }
        nextLossQueryNs = nowNs + QUERY_INTERVAL_NS;
        // Each query makes the holders repeat their pass, which is of no use while a node has no link.
        List<NodeId> nodes = allNodes.stream().filter(node -> !isRetired(node)).toList();
        if (!nodes.stream().allMatch(this::isLinked)) {
            return;
        }
        Poll poll = getOrStartPoll(localId.index(), nowNs);
        boolean areAllCopiesForwarded =
                nodes.stream().allMatch(node -> poll.isDoneSince(node, nowNs - REPLY_TIMEOUT_NS));
        mayHaveEarlierCopies = !areAllCopiesForwarded || nodes.stream().anyMatch(poll::hasUncommittedRequests);
        sendQueries(localId.index(), poll, areAllCopiesForwarded, nowNs);
    }

    void setGateways(GatewaySet gateways) {
        allNodes = Stream.concat(
                        IntStream.range(0, matcherCount).mapToObj(NodeId::ofMatcher),
                        gateways.streamMembers().mapToObj(NodeId::ofGateway))
                .toList();
    }

    /** Sets the gateways that get the copies of this one. */
    void setHolderGateways(List<NodeId> holderGateways) {
        this.holderGateways = holderGateways;
    }

    @Nullable
    Link findGatewayLink(int gatewayIndex) {
        return links.get(NodeId.ofGateway(gatewayIndex));
    }

    void addLink(Link link) {
        links.put(link.getPeer(), link);
        for (Poll poll : pollsByGateway.values()) {
            HolderProgress holder = poll.holders.get(link.getPeer());
            if (holder != null) {
                holder.clearTarget();
            }
        }
    }

    void onReply(Link link, HeldProgressDecoder reply) {
        Poll poll = pollsByGateway.get(reply.gatewayIndex());
        if (poll != null) {
            byte[] bitmap = new byte[reply.deferredSessionIdsLength()];
            reply.getDeferredSessionIds(bitmap, 0, bitmap.length);
            poll.addReply(
                    link.getPeer(),
                    reply.queryId(),
                    new CommitProgress(reply.progress(), reply.endProgress(), BitSet.valueOf(bitmap)));
        }
    }

    private Poll getOrStartPoll(int gatewayIndex, long nowNs) {
        Poll poll = pollsByGateway.get(gatewayIndex);
        if (poll == null || nowNs - poll.queryNs > REPLY_TIMEOUT_NS) {
            poll = new Poll(nowNs);
            pollsByGateway.put(gatewayIndex, poll);
        }
        return poll;
    }

    private boolean isRetired(NodeId node) {
        return node.kind() == NodeId.Kind.MATCHER
                && (retiredMatcherSet.getAsInt() & Membership.toSet(node.index())) != 0;
    }

    private boolean isLinked(NodeId node) {
        Link link = links.get(node);
        return node.equals(localId) || (link != null && link.isOpen());
    }

    /** A known holder without a link is waited for too, because it or this gateway may just have started. */
    private boolean isDoneSince(int gatewayIndex, Poll poll, long sinceNs) {
        if (gatewayIndex == localId.index()
                && !holderGateways.stream().allMatch(gateway -> poll.isDoneSince(gateway, sinceNs))) {
            return false;
        }
        for (int matcherIndex = 0; matcherIndex < matcherCount; matcherIndex++) {
            NodeId matcher = NodeId.ofMatcher(matcherIndex);
            if (!isRetired(matcher) && !poll.isDoneSince(matcher, sinceNs)) {
                return false;
            }
        }
        return poll.isDoneSince(localId, sinceNs)
                && links.values().stream()
                        .allMatch(link -> !link.isOpen() || poll.isDoneSince(link.getPeer(), sinceNs));
    }

    private void sendQueries(int gatewayIndex, Poll poll, boolean areAllCopiesForwarded, long nowNs) {
        poll.queryNs = nowNs;
        poll.addReply(localId, nowNs, store.expediteCopies(gatewayIndex));
        int length = new QueryHeldProgressEncoder()
                .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                .queryId(nowNs)
                .gatewayIndex(gatewayIndex)
                .areAllCopiesForwarded(Messages.toFlag(areAllCopiesForwarded))
                .limit();
        links.values().forEach(link -> link.offer(message, 0, length));
    }
}
