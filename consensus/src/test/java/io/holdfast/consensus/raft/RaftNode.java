package io.holdfast.consensus.raft;

import io.holdfast.consensus.StateMachine;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.ClusterCredentials;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import org.agrona.DirectBuffer;

/** The smallest owner of a {@link RaftLog}: it listens, and runs the transport and the log. */
final class RaftNode implements Agent, LinkHandler {
    static final ClusterCredentials CREDENTIALS = new ClusterCredentials("test", new byte[] {1, 2, 3});

    final RaftLog log;
    private final LinkTransport transport;

    RaftNode(RaftConfig config, Environment environment, StateMachine stateMachine) {
        transport = new LinkTransport(environment, NodeId.ofMatcher(config.selfIndex()), CREDENTIALS);
        log = new RaftLog(config, environment, transport, stateMachine);
        transport.listen(config.matcherAddresses().get(config.selfIndex()), this);
    }

    @Override
    public void onLinkOpened(Link link) {
        getHandler(link).onLinkOpened(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        return getHandler(link).onMessage(link, buffer, offset, length);
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        getHandler(link).onLinkClosed(link, reason);
    }

    private LinkHandler getHandler(Link link) {
        return link.getPeer().kind() == NodeId.Kind.LEARNER ? log.getLearnerHandler() : log;
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs) + log.doWork(nowNs);
        transport.flushLinks();
        return workCount;
    }
}
