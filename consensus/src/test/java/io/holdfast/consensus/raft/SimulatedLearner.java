package io.holdfast.consensus.raft;

import io.holdfast.consensus.learner.LearnerLog;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.simulation.SimulatedNode;
import java.net.InetSocketAddress;

/** A running learner beside a {@link SimulatedCluster}, whose history checks every entry that it applies. */
final class SimulatedLearner {
    final SimulatedNode node;
    LearnerLog log;
    Clock clock;

    private final SimulatedCluster cluster;

    SimulatedLearner(SimulatedCluster cluster) {
        this.cluster = cluster;
        node = cluster.simulator.addNode("learner-0", this::createAgent);
        node.start();
    }

    void waitUntilCurrent() {
        long index = cluster.history.getLastIndex();
        cluster.waitUntil(
                "the learner has applied entry " + index,
                () -> log.getAppliedIndex() >= index
                        && log.getCurrentAsOfNs() != LearnerLog.NEVER
                        && log.getDamage() == null);
    }

    long getAgeNs() {
        return Math.subtractExact(clock.getNanoTime(), log.getCurrentAsOfNs());
    }

    private Agent createAgent(Environment environment) {
        clock = environment.getClock();
        RaftConfig.Sizes sizes = RaftConfig.Sizes.SMALL;
        log = new LearnerLog(
                new LearnerLog.Config(
                        0,
                        new Membership(cluster.size),
                        /* isFormatted= */ false,
                        sizes.getStorageLimits(),
                        sizes.snapshotThresholdBytes(),
                        sizes.snapshotBytesPerSecond()),
                environment,
                new HashStateMachine(cluster.size, cluster.history, environment));
        LinkTransport transport = new LinkTransport(environment, NodeId.ofLearner(0), RaftNode.CREDENTIALS);
        for (int member = 0; member < cluster.size; member++) {
            transport.dial(NodeId.ofMatcher(member), InetSocketAddress.createUnresolved("matcher-" + member, 1), log);
        }
        return nowNs -> {
            int workCount = transport.doWork(nowNs) + log.doWork(nowNs);
            transport.flushLinks();
            return workCount;
        };
    }
}
