package io.holdfast.cli.warmup;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.engine.WarmUpRequestGenerator;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.cluster.ClusterListener;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.link.Transport;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReportDeliveryDecoder;
import io.holdfast.protocol.sbe.SubscribeEncoder;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A gateway without brokers: it submits the generator's requests, and subscribes again at each new leader. */
final class WarmUpClient implements Agent, ClusterListener {
    private static final int MAX_IN_FLIGHT_COUNT = 256;
    private static final int REQUESTS_PER_BATCH = 4;

    /** Asking for old reports again makes each new leader run its catch-up. */
    private static final int REPEATED_REPORT_COUNT = 2;

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ReportDeliveryDecoder delivery = new ReportDeliveryDecoder();
    private final WarmUpRequestGenerator generator;
    private final RecordStream records;
    private final ClusterClient client;
    private final Transport transport;
    private final long[] lastReportIndexes;
    private int subscribedLeaderNumber;
    private long reportCount;

    WarmUpClient(ClusterConfig config, Environment environment, RandomGenerator random) {
        List<String> symbols =
                config.instruments().stream().map(InstrumentDefinition::symbol).toList();
        generator = new WarmUpRequestGenerator(symbols, config.sessions().size(), random);
        int matcherCount = config.matchers().size();
        lastReportIndexes = new long[config.sessions().size()];
        records = new RecordStream(environment);
        ClusterClient.Options options =
                new ClusterClient.Options(0, matcherCount, MAX_IN_FLIGHT_COUNT, WarmUpCluster.MAX_BATCH_LENGTH);
        client = new ClusterClient(options, environment, records, this, new GatewayMetrics(environment.getClock()));
        transport = new LinkTransport(environment, NodeId.ofGateway(0), config.createCredentials(NodeId.ofGateway(0)));
        for (int index = 0; index < matcherCount; index++) {
            transport.dial(NodeId.ofMatcher(index), config.matchers().get(index).getAddress(), client);
        }
    }

    long getReportCount() {
        return reportCount;
    }

    long getTerm() {
        return client.getTerm();
    }

    @Override
    public int doWork(long nowNs) {
        records.doWork(nowNs);
        int workCount = transport.doWork(nowNs) + client.doWork(nowNs);
        Link leaderLink = client.getLeaderLink();
        if (leaderLink != null
                && subscribedLeaderNumber != client.getRecipient().getNumber()) {
            subscribedLeaderNumber = client.getRecipient().getNumber();
            subscribeSessions(leaderLink);
        }
        transport.flushLinks();
        return workCount;
    }

    @Override
    public void transmitRequests() {
        for (int count = 0; count < REQUESTS_PER_BATCH && client.hasWindow(); count++) {
            client.submit(message, 0, generator.encodeRequest(message));
        }
    }

    @Override
    public void onMatcherMessage(Link link, DirectBuffer buffer, int offset) {
        if (Messages.getTemplateId(buffer, offset) == ReportDeliveryDecoder.TEMPLATE_ID) {
            int sessionId = delivery.wrapAndApplyHeader(buffer, offset, header).sessionId();
            lastReportIndexes[sessionId] = Math.max(lastReportIndexes[sessionId], delivery.reportIndex());
            reportCount++;
        }
    }

    @Override
    public void onCommittedInDoubt(int sessionId) {}

    @Override
    public void onLocalMessageCommitted(int sessionId, int sessionEpoch) {}

    @Override
    public long getDirectoryVersion() {
        return 0;
    }

    /** After the first leader, every second session relies on the reports that a new leader sends unasked. */
    private void subscribeSessions(Link leaderLink) {
        for (int sessionId = 0; sessionId < lastReportIndexes.length; sessionId++) {
            if (sessionId % 2 == 0 || lastReportIndexes[sessionId] == 0) {
                SubscribeEncoder subscribe = new SubscribeEncoder()
                        .wrapAndApplyHeader(message, 0, new MessageHeaderEncoder())
                        .sessionId(sessionId)
                        .sessionEpoch(WarmUpRequestGenerator.SESSION_EPOCH)
                        .nextReportIndex(Math.max(1, lastReportIndexes[sessionId] + 1 - REPEATED_REPORT_COUNT));
                leaderLink.offer(message, 0, subscribe.limit());
            }
        }
    }
}
