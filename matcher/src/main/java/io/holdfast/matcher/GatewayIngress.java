package io.holdfast.matcher;

import static java.util.Objects.requireNonNull;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.matcher.channel.CommandChannel;
import io.holdfast.matcher.replica.KnownGateways;
import io.holdfast.matcher.replica.MessageChecker;
import io.holdfast.platform.Clock;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.GatewayMembershipDecoder;
import io.holdfast.protocol.sbe.GatewayStatusDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.RegisterClientDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import java.util.BitSet;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the gateways' commands and statuses on the I/O loop. Commands go straight to the consensus loop, statuses go to
 * both loops, and the rest goes to the engine loop.
 */
final class GatewayIngress implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayIngress.class);

    /** Longer than the interval between the statuses of a busy gateway. */
    private static final long STATUS_REPEAT_INTERVAL_NS = 12_000_000;

    private final MessageChecker checker = new MessageChecker()
            .allowMessage(RequestBatchDecoder.class)
            .allowMessage(RegisterClientDecoder.class)
            .allowMessage(GatewayMembershipDecoder.class)
            .allowMessage(GatewayStatusDecoder.class);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final RequestBatchDecoder requestBatch = new RequestBatchDecoder();
    private final RegisterClientDecoder registerClient = new RegisterClientDecoder();
    private final GatewayStatusDecoder status = new GatewayStatusDecoder();
    private final CommandChannel consensus;
    private final LinkHandler engine;
    private final Clock clock;
    private final int maxCommandLength;
    private final KnownGateways knownGateways;
    private final Int2ObjectHashMap<LastStatus> lastStatuses = new Int2ObjectHashMap<>();

    GatewayIngress(
            KnownGateways knownGateways,
            int maxEntryLength,
            CommandChannel consensus,
            LinkHandler engine,
            Clock clock) {
        this.consensus = consensus;
        this.engine = engine;
        this.clock = clock;
        maxCommandLength = maxEntryLength - Messages.LENGTH_PREFIX_SIZE;
        this.knownGateways = knownGateways;
    }

    @Override
    public void onLinkOpened(Link link) {
        lastStatuses.put(link.getPeer().index(), new LastStatus());
        engine.onLinkOpened(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        MessageChecker.requireInRange("message length", length, Messages.HEADER_LENGTH, Link.MAX_MESSAGE_LENGTH);
        if (!checker.isAllowed(Messages.getTemplateId(buffer, offset))) {
            return engine.onMessage(link, buffer, offset, length);
        }
        return switch (checker.checkMessage(buffer, offset, length)) {
            case RequestBatchDecoder.TEMPLATE_ID ->
                submitCommand(
                        link,
                        requestBatch.wrapAndApplyHeader(buffer, offset, header).clientId(),
                        buffer,
                        offset,
                        length);
            case RegisterClientDecoder.TEMPLATE_ID ->
                submitCommand(
                        link,
                        registerClient
                                .wrapAndApplyHeader(buffer, offset, header)
                                .clientId(),
                        buffer,
                        offset,
                        length);
            case GatewayMembershipDecoder.TEMPLATE_ID -> {
                // A gateway may add to the witnesses, but only the log and cluster.toml retire one.
                knownGateways.mergeWith(
                        new GatewaySet(GatewaySet.decodeMessage(buffer, offset).idCount(), new BitSet()));
                yield true;
            }
            default -> onStatus(link, buffer, offset, length);
        };
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        consensus.sendLinkClosed(link.getPeer().index());
        engine.onLinkClosed(link, reason);
        LOG.info("the link to {} closed: {}", link.getPeer(), reason);
    }

    private boolean submitCommand(Link link, int clientId, DirectBuffer buffer, int offset, int length) {
        MessageChecker.requireInRange(
                "clientId", clientId, link.getPeer().index(), link.getPeer().index());
        MessageChecker.requireInRange("command length", length, 0, maxCommandLength);
        LastStatus last = requireNonNull(lastStatuses.get(clientId));
        if (last.length > 0 && clock.getNanoTime() - last.forwardedNs > STATUS_REPEAT_INTERVAL_NS) {
            // The next status waits behind commands, so the gateway is neither silent nor unreachable.
            forwardStatus(link, last);
        }
        if (!consensus.hasCapacity()) {
            return false;
        }
        MessageChecker.checkCommand(buffer, offset, length);
        consensus.sendCommand(buffer, offset, length);
        return true;
    }

    private boolean onStatus(Link link, DirectBuffer buffer, int offset, int length) {
        status.wrapAndApplyHeader(buffer, offset, header);
        MessageChecker.requireInRange("directoryVersion", status.directoryVersion(), 0, Long.MAX_VALUE);
        MessageChecker.requireInRange("witnessedTerm", status.witnessedTerm(), 0, ReplicatedLog.MAX_TERM);
        MessageChecker.requireInRange("fenceTerm", status.fenceTerm(), 0, ReplicatedLog.MAX_TERM);
        LastStatus last = requireNonNull(lastStatuses.get(link.getPeer().index()));
        if (length > last.buffer.capacity()) {
            last.buffer.wrap(new byte[length]);
        }
        last.buffer.putBytes(0, buffer, offset, length);
        last.length = length;
        return forwardStatus(link, last);
    }

    private boolean forwardStatus(Link link, LastStatus last) {
        if (!engine.onMessage(link, last.buffer, 0, last.length)) {
            return false;
        }
        last.forwardedNs = clock.getNanoTime();
        consensus.sendGatewayStatus(link.getPeer().index(), last.buffer, 0, last.length);
        return true;
    }

    /** A copy of one link's latest GatewayStatus. */
    private static final class LastStatus {
        private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[0]);
        private int length;
        private long forwardedNs;
    }
}
