package io.holdfast.testbed.driver;

import io.holdfast.config.ClusterConfig;
import io.holdfast.gateway.GatewayNode;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.cluster.ClusterListener;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.loadgen.workload.OrderRequestGenerator;
import io.holdfast.platform.Agent;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.ClusterBinding;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.link.Transport;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportDeliveryDecoder;
import io.holdfast.protocol.sbe.SessionDefinitionDecoder;
import io.holdfast.protocol.sbe.SubscribeEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Takes the place of one gateway: it logs its sessions on, submits their requests and receives their reports. */
final class GatewayDriver implements Agent, ClusterListener {
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ReportDeliveryDecoder delivery = new ReportDeliveryDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private final SessionDefinitionDecoder definition = new SessionDefinitionDecoder();
    private final GatewayLoad load;
    private final int[] sessionIds;
    private final long[] lastReportIndexes;
    private final RecordStream records;
    private final ClusterClient client;
    private final Transport transport;
    private long directoryVersion;
    private int definedSessionCount;
    private int logonCount;
    private int recipientNumber;
    private int subscribedCount;

    GatewayDriver(ClusterConfig config, NodeId nodeId, Environment environment, GatewayLoad load) {
        this.load = load;
        sessionIds = load.getSessionIds();
        lastReportIndexes = new long[config.sessions().size()];
        DataDirectory dataDirectory = config.getDataDirectory(environment.getDisk(), nodeId);
        dataDirectory.open(() -> {});
        records = new RecordStream(environment);
        int matcherCount = config.matchers().size();
        ClusterClient.Options options = new ClusterClient.Options(
                nodeId.index(), matcherCount, GatewayNode.DEFAULT_MAX_IN_FLIGHT_COUNT, Messages.MAX_BATCH_LENGTH);
        client = new ClusterClient(options, environment, records, this, new GatewayMetrics(environment.getClock()));
        transport = new LinkTransport(
                environment,
                nodeId,
                config.createCredentials(nodeId),
                LinkTransport.Options.DEFAULT,
                new ClusterBinding(environment, dataDirectory, nodeId));
        for (int index = 0; index < matcherCount; index++) {
            transport.dial(NodeId.ofMatcher(index), config.matchers().get(index).getAddress(), client);
        }
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs);
        records.doWork(nowNs);
        // The leader would otherwise wait for held cancels for ever after a stall, and grant no window for requests.
        client.setMayHaveCancels(/* mayHaveCancels= */ false, /* hasSettlingSessions= */ false);
        workCount += client.doWork(nowNs);
        subscribeSessions();
        transport.flushLinks();
        load.updatePhase(client, nowNs);
        return workCount;
    }

    @Override
    public void transmitRequests() {
        if (definedSessionCount < lastReportIndexes.length) {
            return;
        }
        while (logonCount < sessionIds.length && client.hasWindow()) {
            // Zero is the value of every field that is not set.
            message.setMemory(0, message.capacity(), (byte) 0);
            LogonEncoder logon = new LogonEncoder()
                    .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                    .sessionId(sessionIds[logonCount++])
                    .logonId(RefusalSubmitter.LOGON_ID)
                    .inboundSeqNum(1);
            client.submit(message, 0, logon.limit());
        }
        load.submitDueRequests(client, lastReportIndexes);
    }

    @Override
    public void onMatcherMessage(Link link, DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        if (templateId == ReportDeliveryDecoder.TEMPLATE_ID) {
            int sessionId = delivery.wrapAndApplyHeader(buffer, offset, header).sessionId();
            // Around a leader change, the protocol allows repeats, and gaps that the next Subscribe fills.
            if (delivery.reportIndex() == lastReportIndexes[sessionId] + 1) {
                lastReportIndexes[sessionId]++;
                int reportOffset = delivery.limit() + ReportDeliveryDecoder.reportHeaderLength();
                load.onReport(report.wrapAndApplyHeader(buffer, reportOffset, header));
            }
        } else if (templateId == SessionDefinitionDecoder.TEMPLATE_ID) {
            definition.wrapAndApplyHeader(buffer, offset, header);
            directoryVersion = Math.max(directoryVersion, definition.version());
            definedSessionCount = Math.max(definedSessionCount, definition.sessionId() + 1);
        }
    }

    @Override
    public void onCommittedInDoubt(int sessionId) {}

    @Override
    public void onLocalMessagesCommitted(int sessionId, int sessionEpoch, int messageCount) {}

    @Override
    public long getDirectoryVersion() {
        return directoryVersion;
    }

    private void subscribeSessions() {
        Link link = client.getRecipient().getLink();
        if (link == null) {
            return;
        }
        if (recipientNumber != client.getRecipient().getNumber()) {
            recipientNumber = client.getRecipient().getNumber();
            subscribedCount = 0;
        }
        for (; subscribedCount < logonCount; subscribedCount++) {
            int sessionId = sessionIds[subscribedCount];
            SubscribeEncoder subscribe = new SubscribeEncoder()
                    .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                    .sessionId(sessionId)
                    .sessionEpoch(OrderRequestGenerator.SESSION_EPOCH)
                    .nextReportIndex(lastReportIndexes[sessionId] + 1);
            if (!link.offer(message, 0, subscribe.limit())) {
                return;
            }
        }
    }
}
