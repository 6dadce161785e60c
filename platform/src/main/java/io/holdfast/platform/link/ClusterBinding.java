package io.holdfast.platform.link;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FormatIds;
import io.holdfast.platform.Generations;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.Worker;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps apart the nodes of clusters that were formatted with the same configuration. A formatted or empty data directory
 * is bound, once, to the first majority of matchers whose {@link FormatIds} agree. From then on it also keeps out
 * the matchers that the {@link Generations} exclude. See journal/decisions/format-ids.md.
 */
public final class ClusterBinding implements PeerFilter {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterBinding.class);

    /** How long a gateway without IDs waits for one that still has those which every matcher has lost. */
    private static final long ADOPTION_TIMEOUT_NS = 3_000_000_000L;

    private final Environment environment;
    private final DataDirectory directory;
    private final NodeId nodeId;
    private final Worker worker;

    /** What each matcher, this one included, last presented. */
    private final FormatIds[] matcherIds;

    private final Generations[] matcherGenerations;
    private final GenerationFence fence;
    private final GenerationConflicts conflicts;
    private final List<Runnable> durabilityCallbacks = new ArrayList<>();
    private Generations durableGenerations;
    private FormatIds ids;
    private FormatIds durableIds;

    /** Until the directory is bound: its own IDs and those of the matchers that it has accepted. */
    private FormatIds provisionalIds;

    private boolean isServing;
    private long adoptionDeadlineNs = Long.MAX_VALUE;
    private boolean isWriting;
    private Runnable invalidationListener = () -> {};

    /** {@code directory} must be open. From now on only this object's worker uses it. */
    public ClusterBinding(Environment environment, DataDirectory directory, NodeId nodeId) {
        this.environment = environment;
        this.directory = directory;
        this.nodeId = nodeId;
        worker = environment.createWorker("identity-file");
        ids = directory.getFormatIds();
        durableIds = ids;
        provisionalIds = ids;
        matcherIds = new FormatIds[ids.values().size()];
        Arrays.setAll(matcherIds, index -> nodeId.equals(NodeId.ofMatcher(index)) ? ids : FormatIds.NONE);
        matcherGenerations = new Generations[matcherIds.length];
        Arrays.fill(matcherGenerations, Generations.INITIAL);
        durableGenerations = directory.getGenerations();
        fence = new GenerationFence(environment, nodeId, durableGenerations, ids.coversMajority(), this::storeIdentity);
        conflicts = new GenerationConflicts(environment, nodeId, matcherIds.length);
    }

    @Override
    public Optional<GenerationFence> findFence() {
        return Optional.of(fence);
    }

    /** Any loop may call it. */
    public Generations getGenerations() {
        return fence.getGenerations();
    }

    /** Returns the member set of the retired matchers. Any loop may call it. */
    public int getRetiredSet() {
        return fence.getRetiredSet();
    }

    /**
     * Merges an operator's generations. Any loop may call it. {@code onStored} runs on this object's loop, once they
     * are durable.
     */
    public void raiseGenerations(Generations requested, Runnable onStored) {
        environment.execute(() -> {
            if (fence.mergeFromOperator(requested)) {
                durabilityCallbacks.add(onStored);
                storeIdentity();
            }
        });
    }

    @Override
    public FormatIds getFormatIds() {
        return ids;
    }

    @Override
    public void setInvalidationListener(Runnable listener) {
        invalidationListener = listener;
    }

    @Override
    public Verdict checkPeer(NodeId peer, FormatIds peerIds, Generations peerGenerations) {
        if (isMatcher(peer) && peer.index() < matcherIds.length) {
            matcherIds[peer.index()] = peerIds;
            // An empty directory may have been part of a forced recovery of another cluster.
            matcherGenerations[peer.index()] = peerIds.isUnknown() ? peerGenerations.withRecovery(0) : peerGenerations;
        }
        if (isServing && ids.isUnknown() && peer.kind() == NodeId.Kind.GATEWAY) {
            adoptOrGenerateIds(peerIds);
        }
        if (!ids.coversMajority()) {
            ids = findMajorityIds();
            if (ids.conflictsWith(provisionalIds)) {
                invalidationListener.run();
            }
        }
        if (!ids.coversMajority()) {
            return isFenced(peer, peerIds, peerGenerations) ? Verdict.OUTDATED : checkProvisionally(peer, peerIds);
        }
        boolean isForeign = ids.conflictsWith(peerIds);
        storeIds(isForeign ? ids : ids.mergeWith(peerIds));
        if (isForeign) {
            stopIfMajorityIsForeign();
            return Verdict.REFUSE;
        }
        if (isMatcher(peer) && peer.index() < matcherIds.length) {
            if (isExcluded(peer.index(), getGenerations())) {
                conflicts.onPeerExcluded(peer, getGenerations(), matcherGenerations[peer.index()]);
                return Verdict.OUTDATED;
            }
            // A matcher does not believe a gateway's generations, so a gateway is no witness for one that lacks them.
            if (!isMatcher(nodeId) && !peerGenerations.covers(getGenerations())) {
                return Verdict.OUTDATED;
            }
            conflicts.onPeerAccepted(peer);
        }
        // No log entry may be durable before the binding is. A gateway must serve even while its disk fails.
        return (durableIds.coversMajority() && areGenerationsDurable()) || !isMatcher(nodeId)
                ? Verdict.ACCEPT
                : Verdict.RETRY;
    }

    private boolean isFenced(NodeId peer, FormatIds peerIds, Generations peerGenerations) {
        return getGenerations().isReplaced(peer, peerGenerations)
                || (peerIds.coversMajority() && getGenerations().hasMissedRecovery(peer, peerGenerations));
    }

    /** Tells whether a node that holds {@code own} takes nothing from what a matcher last presented. */
    private boolean isExcluded(int matcherIndex, Generations own) {
        NodeId matcher = NodeId.ofMatcher(matcherIndex);
        Generations presented = matcherGenerations[matcherIndex];
        return own.isReplaced(matcher, presented)
                || (matcherIds[matcherIndex].coversMajority() && own.hasMissedRecovery(matcher, presented))
                || own.conflictsWithRecoveryOf(presented);
    }

    private boolean areGenerationsDurable() {
        return durableGenerations.equals(getGenerations());
    }

    /** Binds a matcher that serves although no majority had an ID, as after a forced recovery. */
    public void bindToAcceptedMatchers() {
        isServing = true;
        if (!ids.coversMajority() && provisionalIds.coversMajority()) {
            storeIds(provisionalIds);
        } else if (ids.isUnknown() && !provisionalIds.isUnknown()) {
            // A restored or formatted matcher has begun another cluster, to which no gateway's earlier data belongs.
            generateOwnId();
        }
    }

    /** No matcher's identity has survived, so this is a new cluster unless a gateway's has. */
    private void adoptOrGenerateIds(FormatIds gatewayIds) {
        long nowNs = environment.getClock().getNanoTime();
        adoptionDeadlineNs = Math.min(adoptionDeadlineNs, nowNs + ADOPTION_TIMEOUT_NS);
        if (gatewayIds.coversMajority()) {
            storeIds(gatewayIds);
        } else if (nowNs >= adoptionDeadlineNs) {
            generateOwnId();
        }
    }

    private void generateOwnId() {
        long formatId = FormatIds.generateId(environment.getRandom());
        storeIds(FormatIds.ofFormattedNode(matcherIds.length, nodeId, formatId));
        matcherIds[nodeId.index()] = ids;
        invalidationListener.run();
    }

    /** Replacements link to a surviving minority, so that they can tell the operator what is lost, and be forced. */
    private Verdict checkProvisionally(NodeId peer, FormatIds peerIds) {
        if (nodeId.kind() == NodeId.Kind.GATEWAY && peer.kind() == NodeId.Kind.GATEWAY) {
            // Gateways exchange only copies of held requests, whose random logonId no other cluster knows.
            return Verdict.ACCEPT;
        }
        if (!isMatcher(nodeId) || !isMatcher(peer)) {
            return Verdict.RETRY;
        }
        if (provisionalIds.conflictsWith(peerIds)) {
            return Verdict.REFUSE;
        }
        provisionalIds = provisionalIds.mergeWith(peerIds);
        return Verdict.ACCEPT;
    }

    /** Returns the merged IDs of a majority of matchers that agree, or else {@link #ids}. */
    private FormatIds findMajorityIds() {
        for (FormatIds candidate : matcherIds) {
            FormatIds merged = FormatIds.ofUnknown(matcherIds.length).mergeWith(candidate);
            int agreeingCount = 0;
            for (FormatIds other : matcherIds) {
                if (!other.isUnknown() && !merged.conflictsWith(other)) {
                    merged = merged.mergeWith(other);
                    agreeingCount++;
                }
            }
            if (agreeingCount >= Membership.getQuorumSize(matcherIds.length)) {
                return merged;
            }
        }
        return ids;
    }

    private void stopIfMajorityIsForeign() {
        if (Arrays.stream(matcherIds).filter(ids::conflictsWith).count()
                >= Membership.getQuorumSize(matcherIds.length)) {
            environment.stopNode("the data directory of " + nodeId + " is from another `holdfast format` than those of "
                    + "a majority of the matchers. To join their cluster, move it aside and start on an empty one");
        }
    }

    private void storeIds(FormatIds newIds) {
        ids = newIds;
        // A replacement that stops because of an outdated cluster.toml stays unbound, and so needs no new directory.
        if (!ids.coversMajority() || mergeMatcherGenerations()) {
            storeIdentity();
        }
    }

    /** Returns false if this node stops. */
    private boolean mergeMatcherGenerations() {
        Generations merged = isServing ? getGenerations() : Generations.INITIAL;
        // An unbound directory may have been part of a forced recovery of another cluster.
        Generations own = fence.isBound() || isServing
                ? getGenerations()
                : new Generations(getGenerations().matchers(), /* recovery= */ 0, /* survivedRecovery= */ 0);
        // The latest forced recovery is first, because it excludes the matchers that missed it.
        List<Integer> indexes = IntStream.range(0, matcherIds.length)
                .boxed()
                .sorted(Comparator.comparingLong(index -> -matcherGenerations[index].recovery()))
                .toList();
        for (int index : indexes) {
            if (!ids.conflictsWith(matcherIds[index]) && !isExcluded(index, own.mergeWith(merged))) {
                merged = merged.mergeWith(matcherGenerations[index]);
            }
        }
        return fence.isBound() ? fence.mergeFromMatcher(merged) : fence.bindToCluster(merged);
    }

    /** A failed write is repeated at the next handshake. */
    private void storeIdentity() {
        if (areGenerationsDurable()) {
            durabilityCallbacks.forEach(Runnable::run);
            durabilityCallbacks.clear();
        }
        FormatIds newIds = ids;
        Generations newGenerations = getGenerations();
        if (isWriting || (newIds.equals(durableIds) && newGenerations.equals(durableGenerations))) {
            return;
        }
        isWriting = true;
        AtomicBoolean isDurable = new AtomicBoolean();
        worker.submit(new CallbackTask(() -> isDurable.set(tryWriteIdentity(newIds, newGenerations)), () -> {
            isWriting = false;
            if (isDurable.get()) {
                durableIds = newIds;
                durableGenerations = newGenerations;
                storeIdentity();
            }
        }));
    }

    private boolean tryWriteIdentity(FormatIds newIds, Generations newGenerations) {
        try {
            directory.updateIdentity(newIds, newGenerations);
            return true;
        } catch (UncheckedIOException e) {
            LOG.warn("the file {} was not updated: {}", DataDirectory.IDENTITY_FILE, e.getMessage());
            return false;
        }
    }

    private static boolean isMatcher(NodeId node) {
        return node.kind() == NodeId.Kind.MATCHER;
    }
}
