package io.holdfast.cli.operator;

import io.holdfast.cli.CommandException;
import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandResultDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.NodeStatusDecoder;
import io.holdfast.protocol.sbe.ResultPageDecoder;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The event-loop side of {@link OperatorClient}: dials each node on first use, and matches replies to requests. */
final class OperatorLinks implements Agent {
    /** The {@code commandId} of a QueryNode, whose replies carry none and arrive in order. */
    static final long STATUS_COMMAND_ID = 0;

    /** A request whose {@code reply} is already complete, because it timed out, is never sent. */
    record Request(long commandId, DirectBuffer message, CompletableFuture<DirectBuffer> reply) {}

    private final ClusterConfig config;
    private final LinkTransport transport;
    private final Map<NodeId, Peer> peers = new HashMap<>();

    OperatorLinks(ClusterConfig config, Environment environment) {
        this.config = config;
        this.transport = new LinkTransport(environment, NodeId.OPERATOR, config.createCredentials(NodeId.OPERATOR));
    }

    void addRequest(NodeId node, Request request) {
        peers.computeIfAbsent(node, this::dialNode).unsentRequests.add(request);
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs);
        peers.forEach((node, peer) -> peer.sendRequests(node));
        transport.flushLinks();
        return workCount;
    }

    private Peer dialNode(NodeId node) {
        Peer peer = new Peer();
        transport.dial(node, config.getOperatorAddress(node), peer);
        return peer;
    }

    private static void failRequests(Collection<Request> requests, String reason) {
        for (Request request : requests) {
            request.reply().completeExceptionally(new CommandException(CommandException.UNAVAILABLE, reason));
        }
        requests.clear();
    }

    private final class Peer implements LinkHandler {
        private final Deque<Request> unsentRequests = new ArrayDeque<>();
        private final Deque<Request> sentRequests = new ArrayDeque<>();
        private @Nullable Link link;

        void sendRequests(NodeId node) {
            unsentRequests.removeIf(request -> request.reply().isDone());
            if (link == null) {
                transport.getDialFailure(node).ifPresent(reason -> failRequests(unsentRequests, reason));
                return;
            }
            while (!unsentRequests.isEmpty()) {
                DirectBuffer message = unsentRequests.getFirst().message();
                if (!link.offer(message, 0, message.capacity())) {
                    return;
                }
                sentRequests.add(unsentRequests.removeFirst());
            }
        }

        @Override
        public void onLinkOpened(Link openedLink) {
            link = openedLink;
        }

        @Override
        public boolean onMessage(Link source, DirectBuffer buffer, int offset, int length) {
            byte[] bytes = new byte[length];
            buffer.getBytes(offset, bytes);
            DirectBuffer reply = new UnsafeBuffer(bytes);
            MessageHeaderDecoder header = new MessageHeaderDecoder();
            switch (Messages.getTemplateId(reply, 0)) {
                case NodeStatusDecoder.TEMPLATE_ID -> completeRequest(STATUS_COMMAND_ID, reply);
                case CommandResultDecoder.TEMPLATE_ID ->
                    completeRequest(
                            new CommandResultDecoder()
                                    .wrapAndApplyHeader(reply, 0, header)
                                    .commandId(),
                            reply);
                case ResultPageDecoder.TEMPLATE_ID ->
                    completeRequest(
                            new ResultPageDecoder()
                                    .wrapAndApplyHeader(reply, 0, header)
                                    .commandId(),
                            reply);
                default -> source.close("unexpected template ID " + Messages.getTemplateId(reply, 0));
            }
            return true;
        }

        @Override
        public void onLinkClosed(Link closedLink, String reason) {
            link = null;
            failRequests(sentRequests, "the link closed before the reply: " + reason);
        }

        private void completeRequest(long commandId, DirectBuffer reply) {
            for (Iterator<Request> requests = sentRequests.iterator(); requests.hasNext(); ) {
                Request request = requests.next();
                if (request.commandId() == commandId) {
                    requests.remove();
                    request.reply().complete(reply);
                    return;
                }
            }
        }
    }
}
