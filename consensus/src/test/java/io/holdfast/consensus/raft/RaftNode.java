package io.holdfast.consensus.raft;

import io.holdfast.consensus.StateMachine;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.ClusterCredentials;
import io.holdfast.platform.link.LinkTransport;

/** The smallest owner of a {@link RaftLog}: it listens, and runs the transport and the log. */
final class RaftNode implements Agent {
    private static final ClusterCredentials CREDENTIALS = new ClusterCredentials("test", new byte[] {1, 2, 3});

    final RaftLog log;
    private final LinkTransport transport;

    RaftNode(RaftConfig config, Environment environment, StateMachine stateMachine) {
        transport = new LinkTransport(environment, NodeId.ofMatcher(config.selfIndex()), CREDENTIALS);
        log = new RaftLog(config, environment, transport, stateMachine);
        transport.listen(config.matcherAddresses().get(config.selfIndex()), log);
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs) + log.doWork(nowNs);
        transport.flushLinks();
        return workCount;
    }
}
