package io.holdfast.matcher.delivery;

import io.holdfast.matcher.channel.LogProxy;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.MessageChecker;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.sbe.CommitHeldCopiesDecoder;
import io.holdfast.protocol.sbe.FetchOpenOrdersDecoder;
import io.holdfast.protocol.sbe.FetchResendDecoder;
import io.holdfast.protocol.sbe.GatewayStatusDecoder;
import io.holdfast.protocol.sbe.HeldCopiesDecoder;
import io.holdfast.protocol.sbe.LostGatewayDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.QueryHeldProgressDecoder;
import io.holdfast.protocol.sbe.QuerySessionDecoder;
import io.holdfast.protocol.sbe.SubscribeDecoder;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;

/** Checks and dispatches the messages from gateways that reach the engine loop, which are all but their commands. */
public final class GatewayInput implements LinkHandler {
    /** Bounds the tables that are indexed by a gateway's sessionId, which a lagging replica cannot yet validate. */
    private static final int MAX_SESSION_ID = (1 << 20) - 1;

    private final MessageChecker checker = new MessageChecker()
            .allowMessage(GatewayStatusDecoder.class)
            .allowMessage(LostGatewayDecoder.class)
            .allowMessage(SubscribeDecoder.class)
            .allowMessage(HeldCopiesDecoder.class)
            .allowMessage(CommitHeldCopiesDecoder.class)
            .allowMessage(QueryHeldProgressDecoder.class)
            .allowMessage(QuerySessionDecoder.class)
            .allowMessage(FetchResendDecoder.class)
            .allowMessage(FetchOpenOrdersDecoder.class);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final GatewayStatusDecoder gatewayStatus = new GatewayStatusDecoder();
    private final SubscribeDecoder subscribe = new SubscribeDecoder();
    private final QuerySessionDecoder querySession = new QuerySessionDecoder();
    private final GatewayOutput output;
    private final LogProxy log;
    private final GatewayLiveness liveness;
    private final LinkHandler heldCopies;
    private final BooleanSupplier isServing;
    private boolean hasHeardGateway;

    public GatewayInput(
            GatewayOutput output,
            LogProxy log,
            GatewayLiveness liveness,
            LinkHandler heldCopies,
            BooleanSupplier isServing) {
        this.output = output;
        this.log = log;
        this.liveness = liveness;
        this.heldCopies = heldCopies;
        this.isServing = isServing;
    }

    /** Ignores the messages to a recovering matcher, whose disk may be older than what their gateway knows. */
    public boolean hasHeardGateway() {
        return hasHeardGateway;
    }

    @Override
    public void onLinkOpened(Link link) {
        output.addGateway(link, new CommitAnnouncer(link, log), this::isGatewayReachable);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        GatewayLink gateway = getGateway(link);
        liveness.recordMessage(gateway.clientId);
        hasHeardGateway = hasHeardGateway || isServing.getAsBoolean();
        int templateId = checker.checkMessage(buffer, offset, length);
        switch (templateId) {
            case GatewayStatusDecoder.TEMPLATE_ID -> onGatewayStatus(gateway, buffer, offset);
            case LostGatewayDecoder.TEMPLATE_ID -> {
                LostGatewayDecoder lost = new LostGatewayDecoder().wrapAndApplyHeader(buffer, offset, header);
                liveness.recordLossReport(lost.gatewayIndex(), lost.silenceNs());
            }
            case SubscribeDecoder.TEMPLATE_ID -> onSubscribe(gateway, buffer, offset);
            case QuerySessionDecoder.TEMPLATE_ID -> {
                querySession.wrapAndApplyHeader(buffer, offset, header);
                gateway.requestSessionState(requireSessionId(querySession.sessionId()));
            }
            case FetchResendDecoder.TEMPLATE_ID, FetchOpenOrdersDecoder.TEMPLATE_ID ->
                output.getFetchServer().addFetch(gateway, MessageChecker.copyMessage(buffer, offset, length));
            case HeldCopiesDecoder.TEMPLATE_ID,
                    CommitHeldCopiesDecoder.TEMPLATE_ID,
                    QueryHeldProgressDecoder.TEMPLATE_ID -> {
                return heldCopies.onMessage(link, buffer, offset, length);
            }
            default -> throw new IllegalStateException("templateId " + templateId + " is allowed but not handled");
        }
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        GatewayLink gateway = getGateway(link);
        output.removeGateway(gateway);
        liveness.onLinkClosed(gateway.clientId);
    }

    /** The echo leaves from this loop, so that the gateway's round trip includes a stalled engine. */
    private void onGatewayStatus(GatewayLink gateway, DirectBuffer buffer, int offset) {
        gatewayStatus.wrapAndApplyHeader(buffer, offset, header);
        gateway.raiseDirectoryVersion(gatewayStatus.directoryVersion());
        liveness.recordStatus(gateway.clientId, gatewayStatus);
        output.onExcessCount(gateway, gatewayStatus.excessCount());
        gateway.requestEcho(gatewayStatus.sentTimeNs());
    }

    private void onSubscribe(GatewayLink gateway, DirectBuffer buffer, int offset) {
        long nextReportIndex =
                subscribe.wrapAndApplyHeader(buffer, offset, header).nextReportIndex();
        MessageChecker.requireInRange("nextReportIndex", nextReportIndex, 0, Long.MAX_VALUE);
        if (nextReportIndex != Subscription.ENDED) {
            MessageChecker.requireInRange("sessionEpoch", subscribe.sessionEpoch(), 1, Integer.MAX_VALUE);
        }
        output.subscribe(gateway, requireSessionId(subscribe.sessionId()), subscribe.sessionEpoch(), nextReportIndex);
    }

    private boolean isGatewayReachable(int clientId) {
        return output.findGateway(clientId) != null && liveness.isReachable(clientId);
    }

    private GatewayLink getGateway(Link link) {
        return Objects.requireNonNull(output.findGateway(link.getPeer().index()));
    }

    private static int requireSessionId(int sessionId) {
        MessageChecker.requireInRange("sessionId", sessionId, 0, MAX_SESSION_ID);
        return sessionId;
    }
}
