package io.holdfast.simulation;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.StateMachine;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.matcher.LogFactory;
import io.holdfast.matcher.MatcherNode;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Transport;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.NodeState;
import java.util.function.UnaryOperator;
import org.agrona.collections.Long2LongHashMap;

/** A machine that runs a {@link MatcherNode} on the Raft log. */
final class MatcherMember extends ClusterMember implements LogFactory {
    private Long2LongHashMap entryHashes;
    private final ApplyCost applyCost;
    private MatcherNode matcher;
    private ReplicatedLog log;
    private ObservedStateMachine stateMachine;

    private UnaryOperator<MatcherOptions> optionsModifier = UnaryOperator.identity();

    MatcherMember(int index, ClusterPlan plan, Simulator simulator, RunReport report, Long2LongHashMap entryHashes) {
        super(NodeId.ofMatcher(index), plan, simulator, report);
        this.entryHashes = entryHashes;
        applyCost = new ApplyCost(simulator, node);
    }

    /** It applies from the next start on. */
    void setOptionsModifier(UnaryOperator<MatcherOptions> modifier) {
        optionsModifier = modifier;
    }

    /** See {@link ApplyCost}. It outlasts a restart. */
    void setApplyCost(double leaderRequestNs) {
        applyCost.setLeaderRequestNs(leaderRequestNs);
    }

    /** Like {@link #setApplyCost}, and a follower is no faster. */
    void setUniformApplyCost(double requestNs) {
        applyCost.setLeaderRequestNs(requestNs);
        applyCost.useLeaderCostInEveryRole();
    }

    ReplicatedLog getLog() {
        return log;
    }

    ObservedStateMachine getStateMachine() {
        return stateMachine;
    }

    boolean isServing() {
        return hasState(NodeState.FOLLOWER) || hasState(NodeState.LEADER);
    }

    /** Declares that this disk holds a history that the cluster has lost, so later processes compare their entries with no other's. */
    void separateHistory() {
        entryHashes = new Long2LongHashMap(0);
    }

    @Override
    public String toString() {
        String waitReason = node.isRunning() ? log.findWaitReason() : null;
        return super.toString() + (waitReason == null ? "" : " (" + waitReason + ")");
    }

    @Override
    Agent createAgent(Environment environment) {
        matcher = new MatcherNode(
                getConfig(), id.index(), environment, optionsModifier.apply(plan.matcherOptions()), this);
        addMetrics(matcher.getMetrics());
        return matcher;
    }

    @Override
    void requestShutdown(Runnable onDone) {
        matcher.requestShutdown(onDone);
    }

    @Override
    public StateMachine decorateReplica(int index, StateMachine replica) {
        replicaModifier.accept(replica);
        stateMachine = new ObservedStateMachine(replica, entryHashes, applyCost);
        return stateMachine;
    }

    @Override
    public ReplicatedLog createLog(
            RaftConfig config, Environment environment, Transport transport, StateMachine target) {
        log = new RaftLog(config, environment, transport, target);
        return log;
    }
}
