package io.holdfast.simulation;

import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.link.Transport;
import io.holdfast.protocol.Messages;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Forwards the messages between gateway 0 and matcher 0, and delays or rewrites those of chosen templates. */
final class LinkRelay implements Agent, LinkHandler {
    private final Transport gatewayTransport;
    private final Transport matcherTransport;
    private final Map<NodeId.Kind, Link> links = new EnumMap<>(NodeId.Kind.class);
    private final Map<Integer, UnaryOperator<DirectBuffer>> rewriters = new HashMap<>();
    private final List<Message> pendingMessages = new ArrayList<>();
    private Set<Integer> delayedTemplateIds = Set.of();

    private record Message(NodeId.Kind receiver, DirectBuffer bytes) {}

    /** The gateway must dial {@code relayAddress} in place of the matcher's address. */
    LinkRelay(Environment environment, ClusterConfig config, InetSocketAddress relayAddress) {
        gatewayTransport =
                new LinkTransport(environment, NodeId.ofMatcher(0), config.createCredentials(NodeId.ofMatcher(0)));
        gatewayTransport.listen(relayAddress, this);
        matcherTransport =
                new LinkTransport(environment, NodeId.ofGateway(0), config.createCredentials(NodeId.ofGateway(0)));
        matcherTransport.dial(NodeId.ofMatcher(0), config.matchers().getFirst().getAddress(), this);
    }

    /** Keeps back the messages of {@code templateIds}, and forwards all others, including those kept back so far. */
    void setDelayedTemplates(Integer... templateIds) {
        delayedTemplateIds = Set.of(templateIds);
    }

    void setRewriter(int templateId, UnaryOperator<DirectBuffer> rewriter) {
        rewriters.put(templateId, rewriter);
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = gatewayTransport.doWork(nowNs) + matcherTransport.doWork(nowNs);
        pendingMessages.removeIf(this::tryForwardMessage);
        gatewayTransport.flushLinks();
        matcherTransport.flushLinks();
        return workCount;
    }

    @Override
    public void onLinkOpened(Link link) {
        links.put(link.getPeer().kind(), link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        pendingMessages.add(new Message(
                link.getPeer().kind() == NodeId.Kind.MATCHER ? NodeId.Kind.GATEWAY : NodeId.Kind.MATCHER,
                rewriters
                        .getOrDefault(Messages.getTemplateId(buffer, offset), UnaryOperator.identity())
                        .apply(new UnsafeBuffer(bytes))));
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        throw new AssertionError("the link to " + link.getPeer() + " has closed: " + reason);
    }

    private boolean tryForwardMessage(Message message) {
        Link link = links.get(message.receiver());
        return link != null
                && !delayedTemplateIds.contains(Messages.getTemplateId(message.bytes(), 0))
                && link.offer(message.bytes(), 0, message.bytes().capacity());
    }
}
