package io.holdfast.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.link.Transport;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.GatewayStatusEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A simulated gateway or operator that dials every matcher, sends what a test tells it and records every message. */
final class ScriptedClient implements Agent, LinkHandler {
    private static final long STATUS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final TestCluster cluster;
    private final NodeId nodeId;
    private final SimulatedNode node;
    private final Link[] links = new Link[TestCluster.MATCHER_COUNT];
    private final int[] closeCounts = new int[TestCluster.MATCHER_COUNT];
    private final Map<List<Integer>, List<DirectBuffer>> messagesBySourceAndTemplate = new HashMap<>();
    private Transport transport;
    private long nextStatusNs = Long.MIN_VALUE;

    ScriptedClient(TestCluster cluster, NodeId nodeId) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        node = cluster.simulator.addNode(nodeId.toString(), this::startProcess);
        node.start();
    }

    SimulatedNode getNode() {
        return node;
    }

    int getCloseCount(int matcherIndex) {
        return closeCounts[matcherIndex];
    }

    void sendMessage(int matcherIndex, DirectBuffer message) {
        cluster.waitUntil(() -> links[matcherIndex] != null);
        node.execute(() -> assertThat(links[matcherIndex].offer(message, 0, message.capacity()))
                .isTrue());
    }

    /** Returns what {@code matcherIndex} has sent of one message type, oldest first. */
    <D> List<D> listMessages(int matcherIndex, Supplier<D> createDecoder) {
        return getMessages(matcherIndex, TestMessages.getTemplateId(createDecoder.get())).stream()
                .map(message -> TestMessages.decodeMessage(createDecoder.get(), message))
                .toList();
    }

    /** Waits until {@code matcherIndex} has sent a message that matches, and returns the first. */
    <D> D waitForMessage(int matcherIndex, D decoder, Predicate<D> isExpected) {
        List<DirectBuffer> messages = getMessages(matcherIndex, TestMessages.getTemplateId(decoder));
        for (int index = 0; ; index++) {
            int requiredCount = index + 1;
            cluster.waitUntil(() -> messages.size() >= requiredCount);
            if (isExpected.test(TestMessages.decodeMessage(decoder, messages.get(index)))) {
                return decoder;
            }
        }
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = transport.doWork(nowNs);
        if (nodeId.kind() == NodeId.Kind.GATEWAY && nowNs >= nextStatusNs) {
            nextStatusNs = nowNs + STATUS_INTERVAL_NS;
            DirectBuffer status =
                    TestMessages.encodeMessage(new GatewayStatusEncoder(), encoder -> encoder.hearsMatcher(Flag.TRUE));
            Arrays.stream(links).filter(Objects::nonNull).forEach(link -> link.offer(status, 0, status.capacity()));
        }
        transport.flushLinks();
        return workCount;
    }

    @Override
    public void onLinkOpened(Link link) {
        links[link.getPeer().index()] = link;
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        getMessages(link.getPeer().index(), Messages.getTemplateId(buffer, offset))
                .add(new UnsafeBuffer(bytes));
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        links[link.getPeer().index()] = null;
        closeCounts[link.getPeer().index()]++;
    }

    List<DirectBuffer> getMessages(int matcherIndex, int templateId) {
        return messagesBySourceAndTemplate.computeIfAbsent(List.of(matcherIndex, templateId), _ -> new ArrayList<>());
    }

    private Agent startProcess(Environment environment) {
        nextStatusNs = environment.getClock().getNanoTime();
        ClusterConfig config = cluster.config.withMaxClusterVersion(cluster.maxClusterVersion);
        transport = new LinkTransport(environment, nodeId, config.createCredentials(nodeId));
        for (int index = 0; index < links.length; index++) {
            transport.dial(NodeId.ofMatcher(index), config.matchers().get(index).getAddress(), this);
        }
        return this;
    }
}
