package io.holdfast.gateway;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.session.Preloader;
import io.holdfast.gateway.session.SessionMove;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.Transport;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.QuarantineReport;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DrainGatewayDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.ListRefusedLogonsDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.MoveSessionDecoder;
import io.holdfast.protocol.sbe.NodeStatusEncoder;
import io.holdfast.protocol.sbe.PreloadSessionDecoder;
import io.holdfast.protocol.sbe.QueryNodeDecoder;
import io.holdfast.protocol.sbe.QueryQuarantineDecoder;
import io.holdfast.protocol.sbe.SetMatcherAddressDecoder;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the operator commands that a gateway handles itself. */
final class OperatorService implements LinkHandler {
    private static final Logger LOG = LoggerFactory.getLogger(OperatorService.class);

    private final ClusterClient client;
    private final LinkHandler matcherHandler;
    private final GatewayMetrics metrics;
    private final FixPort fixPort;
    private final Preloader preloader;
    private final Transport transport;
    private final int matcherCount;
    private final LongSupplier highestExecId;
    private final Supplier<Optional<String>> noteSource;
    private final ExpandableArrayBuffer reply = new ExpandableArrayBuffer();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();

    OperatorService(
            ClusterClient client,
            LinkHandler matcherHandler,
            GatewayMetrics metrics,
            FixPort fixPort,
            Preloader preloader,
            Transport transport,
            int matcherCount,
            LongSupplier highestExecId,
            Supplier<Optional<String>> noteSource) {
        this.client = client;
        this.matcherHandler = matcherHandler;
        this.metrics = metrics;
        this.fixPort = fixPort;
        this.preloader = preloader;
        this.transport = transport;
        this.matcherCount = matcherCount;
        this.highestExecId = highestExecId;
        this.noteSource = noteSource;
    }

    @Override
    public void onLinkOpened(Link link) {}

    @Override
    public void onLinkClosed(Link link, String reason) {}

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        DirectBuffer message = new UnsafeBuffer(buffer, offset, length);
        try {
            int templateId = Messages.getTemplateId(message, 0);
            switch (templateId) {
                case QueryNodeDecoder.TEMPLATE_ID -> sendStatus(link);
                case ListRefusedLogonsDecoder.TEMPLATE_ID -> sendRefusedLogons(link, message);
                case QueryQuarantineDecoder.TEMPLATE_ID -> sendQuarantineReport(link, message);
                case DrainGatewayDecoder.TEMPLATE_ID -> drainGateway(link, message);
                case PreloadSessionDecoder.TEMPLATE_ID -> preloadSession(link, message);
                case MoveSessionDecoder.TEMPLATE_ID -> moveSession(link, message);
                case SetMatcherAddressDecoder.TEMPLATE_ID -> setMatcherAddress(link, message);
                default -> link.close("unexpected message template " + templateId);
            }
        } catch (IndexOutOfBoundsException | IllegalArgumentException | IllegalStateException e) {
            link.close("malformed operator message: " + e.getMessage());
        }
        return true;
    }

    private void sendStatus(Link link) {
        NodeStatusEncoder status = new NodeStatusEncoder()
                .wrapAndApplyHeader(reply, 0, headerEncoder)
                .state(metrics.registry.getNodeState())
                .term(client.getTerm())
                .leaderIndex(client.getLeaderIndex())
                .commitIndex(client.getWitnessedIndex())
                .appliedIndex(client.getWitnessedIndex())
                .sessionCount(fixPort.countSessions())
                .draining(Messages.toFlag(fixPort.isDraining()));
        metrics.encodeStatus(status);
        byte[] note = Optional.ofNullable(fixPort.getIsolationCause())
                .map(cause -> cause + ", so its FIX port is closed")
                .or(noteSource)
                .orElse("")
                .getBytes(StandardCharsets.UTF_8);
        status.maxVersion(ClusterVersion.LATEST)
                .activeVersion(0)
                .durableIndex(0)
                .clockSkewNs(0)
                .putNote(note, 0, note.length);
        link.offer(reply, 0, HEADER_LENGTH + status.encodedLength());
    }

    private void sendRefusedLogons(Link link, DirectBuffer message) {
        ListRefusedLogonsDecoder query = new ListRefusedLogonsDecoder().wrapAndApplyHeader(message, 0, headerDecoder);
        int length = fixPort.getRefusedLogons().encodePage(query, reply);
        OperatorReplies.sendPage(link, query.commandId(), /* nextCursor= */ 0, reply, length);
    }

    private void sendQuarantineReport(Link link, DirectBuffer message) {
        long execId = client.getRegistrationIndex() > 0 ? highestExecId.getAsLong() : QuarantineReport.UNKNOWN_EXEC_ID;
        OperatorReplies.sendItem(
                link,
                new QueryQuarantineDecoder()
                        .wrapAndApplyHeader(message, 0, headerDecoder)
                        .commandId(),
                QuarantineReport.ofGateway(client.getRegistrationIndex(), execId)
                        .encodeMessage());
    }

    private void drainGateway(Link link, DirectBuffer message) {
        DrainGatewayDecoder command = new DrainGatewayDecoder().wrapAndApplyHeader(message, 0, headerDecoder);
        CommandOutcome outcome = CommandOutcome.OK;
        if (command.draining() == Flag.TRUE) {
            fixPort.startDrain(new SessionMove(
                    "The gateway is draining; log on at the backup address", command.reconnectTimeoutS()));
        } else {
            try {
                fixPort.endDrain();
            } catch (UncheckedIOException e) {
                LOG.warn("The gateway stays drained: {}", e.getMessage());
                outcome = CommandOutcome.CONFLICT;
            }
        }
        OperatorReplies.sendResult(link, command.commandId(), outcome);
    }

    private void preloadSession(Link link, DirectBuffer message) {
        PreloadSessionDecoder command = new PreloadSessionDecoder().wrapAndApplyHeader(message, 0, headerDecoder);
        OperatorReplies.sendResult(
                link,
                command.commandId(),
                preloader.requestPreload(command.sessionId()) ? CommandOutcome.OK : CommandOutcome.CONFLICT);
    }

    private void moveSession(Link link, DirectBuffer message) {
        MoveSessionDecoder command = new MoveSessionDecoder().wrapAndApplyHeader(message, 0, headerDecoder);
        boolean isLoggedOn = fixPort.moveSession(
                command.senderCompId(),
                new SessionMove("The session is moving; log on at the primary address", command.reconnectTimeoutS()));
        OperatorReplies.sendResult(
                link, command.commandId(), isLoggedOn ? CommandOutcome.OK : CommandOutcome.NOT_FOUND);
    }

    private void setMatcherAddress(Link link, DirectBuffer message) {
        SetMatcherAddressDecoder command = new SetMatcherAddressDecoder().wrapAndApplyHeader(message, 0, headerDecoder);
        boolean exists = command.matcherIndex() >= 0 && command.matcherIndex() < matcherCount;
        if (exists) {
            InetSocketAddress address = InetSocketAddress.createUnresolved(command.ipAddress(), command.port());
            transport.dial(NodeId.ofMatcher(command.matcherIndex()), address, matcherHandler);
        }
        OperatorReplies.sendResult(link, command.commandId(), exists ? CommandOutcome.OK : CommandOutcome.NOT_FOUND);
    }
}
