package io.holdfast.control.operator;

import io.holdfast.config.ClusterConfig;
import io.holdfast.control.CommandException;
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
import java.util.concurrent.TimeoutException;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The event-loop side of {@link OperatorClient}: dials each node on first use, and matches replies to requests. */
final class OperatorLinks implements Agent {
    /** The {@code commandId} of a QueryNode, whose replies carry none and arrive in order. */
    static final long STATUS_COMMAND_ID = 0;

    /** Handshakes can use up a timeout on this end alone, so the node must also have been silent for this long. */
    private static final long MIN_SILENCE_NS = 500_000_000;

    /** A request whose {@code reply} is already complete, because it timed out, is never sent. */
    record Request(
            long commandId, DirectBuffer message, CompletableFuture<DirectBuffer> reply, long startNs, long timeoutNs) {
        void checkTimeout(long waitStartNs, long nowNs) {
            if (nowNs - startNs >= timeoutNs
                    && nowNs - waitStartNs >= Math.min(timeoutNs, MIN_SILENCE_NS)
                    && !reply.isDone()) {
                reply.completeExceptionally(new TimeoutException());
            }
        }
    }

    private final ClusterConfig config;
    private final LinkTransport transport;
    private final Map<NodeId, Peer> peers = new HashMap<>();

    /** The loop has read all input that arrived before this time. */
    private long previousIterationNs;

    OperatorLinks(ClusterConfig config, Environment environment) {
        this.config = config;
        this.previousIterationNs = environment.getClock().getNanoTime();
        this.transport = new LinkTransport(environment, NodeId.OPERATOR, config.createCredentials(NodeId.OPERATOR));
    }

    void addRequest(NodeId node, Request request) {
        peers.computeIfAbsent(node, this::dialNode).unsentRequests.add(request);
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs);
        peers.forEach((node, peer) -> peer.checkTimeouts(node, nowNs));
        peers.forEach((node, peer) -> peer.sendRequests(node));
        transport.flushLinks();
        previousIterationNs = nowNs;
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
        private boolean hasJustSent;
        private long lastSendNs;

        void checkTimeouts(NodeId node, long nowNs) {
            if (hasJustSent) {
                hasJustSent = false;
                lastSendNs = nowNs;
            }
            long dialWaitStartNs = transport.sampleDialWaitStartNs(node, nowNs);
            unsentRequests.forEach(request -> request.checkTimeout(dialWaitStartNs, previousIterationNs));
            sentRequests.forEach(request -> request.checkTimeout(lastSendNs, previousIterationNs));
        }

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
                hasJustSent = true;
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
