package io.holdfast.node.warmup;

import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommandResultDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OperatorCommandEncoder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Asks a simulated leader to commit one command. */
final class WarmUpOperator implements Agent, LinkHandler {
    private final LinkTransport transport;
    private final DirectBuffer message;
    private final Runnable onSuccess;
    private boolean isSent;

    WarmUpOperator(
            Environment environment, ClusterConfig config, NodeId leaderId, DirectBuffer payload, Runnable onSuccess) {
        this.onSuccess = onSuccess;
        OperatorCommandEncoder command = new OperatorCommandEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .commandId(1)
                .putPayload(payload, 0, payload.capacity());
        message = new UnsafeBuffer(command.buffer(), 0, command.limit());
        transport = new LinkTransport(environment, NodeId.OPERATOR, config.createCredentials(NodeId.OPERATOR));
        transport.dial(leaderId, config.getOperatorAddress(leaderId), this);
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs);
        transport.flushLinks();
        return workCount;
    }

    @Override
    public void onLinkOpened(Link link) {
        isSent = isSent || link.offer(message, 0, message.capacity());
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        if (new CommandResultDecoder()
                        .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                        .outcome()
                == CommandOutcome.OK) {
            onSuccess.run();
        }
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {}
}
