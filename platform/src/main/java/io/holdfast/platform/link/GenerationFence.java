package io.holdfast.platform.link;

import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Generations;
import io.holdfast.platform.NodeId;

/** This node's current {@link Generations}, shared by the event loops that have links. It stops a matcher that they exclude. */
public final class GenerationFence {
    /** The first cluster version whose nodes exchange generations. */
    public static final int FIRST_VERSION = 5;

    private final Environment environment;
    private final NodeId localId;
    private final Runnable changeListener;
    private volatile Generations generations;
    private volatile int retiredSet;
    private volatile boolean isBound;

    /** {@code changeListener} runs on the loop of {@code environment}. */
    GenerationFence(
            Environment environment,
            NodeId localId,
            Generations generations,
            boolean isBound,
            Runnable changeListener) {
        this.environment = environment;
        this.localId = localId;
        this.generations = generations;
        retiredSet = generations.findRetiredSet();
        this.isBound = isBound;
        this.changeListener = changeListener;
    }

    Generations getGenerations() {
        return generations;
    }

    int getRetiredSet() {
        return retiredSet;
    }

    /** Until the node knows its cluster it merges nothing from a peer, which may belong to another one. */
    boolean isBound() {
        return isBound;
    }

    /** A data directory that joins a cluster holds nothing from before that cluster's forced recoveries. */
    synchronized boolean bindToCluster(Generations cluster) {
        isBound = true;
        return setGenerations(generations
                .mergeWith(cluster)
                .withRecovery(cluster.recovery())
                .raiseSurvivedRecovery(cluster.recovery()));
    }

    /** Returns false if this node stops. */
    synchronized boolean mergeFromMatcher(Generations peerGenerations) {
        return setGenerations(generations.mergeWith(peerGenerations));
    }

    /** Returns false if this node stops. */
    synchronized boolean mergeFromOperator(Generations requested) {
        return setGenerations(generations.mergeWith(requested).raiseSurvivedRecovery(requested.survivedRecovery()));
    }

    private boolean setGenerations(Generations updated) {
        if (updated.isReplaced(localId, generations)) {
            environment.stopNode(DataDirectory.describeReplacement(localId, generations, updated));
            return false;
        }
        if (updated.hasMissedRecovery(localId, updated)) {
            environment.stopNode(
                    "`holdfast force-recovery` has fenced " + localId
                            + ": the cluster recovered without this disk. Keep a copy of the data directory and start on an empty one");
            return false;
        }
        if (!updated.equals(generations)) {
            generations = updated;
            retiredSet = updated.findRetiredSet();
            environment.execute(changeListener);
        }
        return true;
    }
}
