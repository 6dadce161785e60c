package io.holdfast.simulation;

import io.holdfast.config.FeedEntry;
import io.holdfast.config.FeedSubscribers;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.Secret;
import io.holdfast.consensus.learner.LearnerLog;
import io.holdfast.matcher.learner.LearnerNode;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.ClusterVersion;
import java.util.SplittableRandom;
import org.agrona.collections.Long2LongHashMap;

/** A machine that runs a {@link LearnerNode}. */
final class LearnerMember extends ClusterMember {
    static final String FEED_USERNAME = "FEED01";
    static final Secret FEED_PASSWORD = new Secret("0123456789");

    private static final FeedSubscribers SUBSCRIBERS =
            FeedSubscribers.NONE.withSubscriber(FEED_USERNAME, FEED_PASSWORD, new SplittableRandom(1));

    private final Long2LongHashMap entryHashes;
    private LearnerNode learner;

    LearnerMember(
            int learnerId, ClusterPlan plan, Simulator simulator, RunReport report, Long2LongHashMap entryHashes) {
        super(NodeId.ofLearner(learnerId), plan, simulator, report);
        this.entryHashes = entryHashes;
        // A learner holds back no activation, so the operator upgrades it first.
        setMaxClusterVersion(ClusterVersion.LATEST + 1);
    }

    LearnerLog getLog() {
        return learner.getLog();
    }

    FeedEntry getFeed() {
        LearnerConfig config = plan.config().getLearner(id.index());
        return new FeedEntry(
                id.toString(), config.host(), config.fixPort(), config.binaryPort(), FEED_USERNAME, FEED_PASSWORD);
    }

    @Override
    Agent createAgent(Environment environment) {
        learner = new LearnerNode(
                getConfig(), id.index(), environment, plan.matcherOptions(), () -> SUBSCRIBERS, replica -> {
                    replicaModifier.accept(replica);
                    return new ObservedStateMachine(replica, entryHashes, new ApplyCost(simulator, node));
                });
        addMetrics(learner.getMetrics());
        return learner;
    }

    @Override
    public String toString() {
        return super.toString() + " (" + learner.findNote() + ")";
    }

    @Override
    void requestShutdown(Runnable onDone) {
        learner.requestShutdown(onDone);
    }
}
