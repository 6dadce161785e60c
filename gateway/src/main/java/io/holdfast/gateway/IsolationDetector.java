package io.holdfast.gateway;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.Sites;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.platform.Clock;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.LeaderServiceEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.QueryLeaderServiceEncoder;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this gateway is isolated, so that its brokers should use their backup address. It observes the links to the matchers,
 * and handles its own messages on those to other gateways. See journal/decisions/sites.md.
 */
final class IsolationDetector implements LinkHandler {
    private static final long QUERY_INTERVAL_NS = 100_000_000L;
    private static final long REPLY_VALIDITY_NS = 5 * QUERY_INTERVAL_NS;

    /** At the end of a shared outage, the gateways reach the leader one after another. A cause must outlast that. */
    private static final long MAX_CONFIRMATION_TIME_NS = 2_000_000_000L;

    /** The event loop runs at least every 10 ms, so a much longer gap is a pause, in which nothing was observed. */
    private static final long MAX_POLL_GAP_NS = 250_000_000L;

    // Each is a part of the Logout's Text, which has at most 63 characters.
    private static final String SERVED_ELSEWHERE = "isolated from the leader";
    private static final String UNREACHABLE = "isolated from other sites";

    private final NodeId localId;
    private final Sites sites;
    private final int configuredGatewayCount;
    private final long timeoutNs;
    private final long confirmationTimeNs;
    private final ClusterClient client;
    private final Clock clock;
    private final LinkHandler delegate;
    private final Map<NodeId, Link> links = new LinkedHashMap<>();
    private final DirectBuffer query = new QueryLeaderServiceEncoder()
            .wrapAndApplyHeader(createMessageBuffer(), 0, new MessageHeaderEncoder())
            .buffer();
    private final DirectBuffer reply = new LeaderServiceEncoder()
            .wrapAndApplyHeader(createMessageBuffer(), 0, new MessageHeaderEncoder())
            .buffer();
    private boolean hasRemoteGateway;
    private long leaderSeenNs;
    private long polledNs;
    private long replyNs;
    private long causeDurationNs;
    private @Nullable String cause;

    /** {@code delegate} gets the other messages of the gateways' links. */
    IsolationDetector(ClusterConfig config, ClusterClient client, Clock clock, LinkHandler delegate) {
        this.client = client;
        this.clock = clock;
        this.delegate = delegate;
        localId = NodeId.ofGateway(client.getClientId());
        sites = config.createSites();
        configuredGatewayCount = config.gateways().size();
        timeoutNs = config.gatewaySettings().isolationTimeout().toNanos();
        confirmationTimeNs = Math.min(MAX_CONFIRMATION_TIME_NS, timeoutNs / 2);
        leaderSeenNs = clock.getNanoTime();
        polledNs = leaderSeenNs;
        replyNs = leaderSeenNs - REPLY_VALIDITY_NS;
        setGateways(config.getGatewaySet());
    }

    void setGateways(GatewaySet gateways) {
        hasRemoteGateway = gateways.streamMembers().mapToObj(NodeId::ofGateway).anyMatch(this::isRemote);
    }

    /** Returns why this gateway is isolated, or null. Only a leader ends an isolation. */
    @Nullable
    String getCause() {
        return cause;
    }

    void observeLink(Link link) {
        links.put(link.getPeer(), link);
    }

    void pollTimer(long nowNs) {
        if (client.getLeaderLink() != null) {
            leaderSeenNs = nowNs;
            causeDurationNs = 0;
            cause = null;
            return;
        }
        long leaderlessNs = nowNs - leaderSeenNs;
        if (timeoutNs == 0
                || cause != null
                || leaderlessNs < timeoutNs - confirmationTimeNs - REPLY_VALIDITY_NS
                || nowNs - polledNs < QUERY_INTERVAL_NS) {
            return;
        }
        String currentCause = findCause(nowNs);
        causeDurationNs = currentCause == null ? 0 : causeDurationNs + Math.min(nowNs - polledNs, MAX_POLL_GAP_NS);
        polledNs = nowNs;
        if (leaderlessNs >= timeoutNs && causeDurationNs >= confirmationTimeNs) {
            cause = currentCause;
        }
        for (Link link : links.values()) {
            if (link.getPeer().kind() == NodeId.Kind.GATEWAY) {
                link.offer(query, 0, HEADER_LENGTH);
            }
        }
    }

    @Override
    public void onLinkOpened(Link link) {
        observeLink(link);
        delegate.onLinkOpened(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        switch (length < HEADER_LENGTH ? MessageLayout.MALFORMED : Messages.getTemplateId(buffer, offset)) {
            case QueryLeaderServiceEncoder.TEMPLATE_ID -> {
                if (client.getLeaderLink() != null && client.getStallNs() < Deadlines.MIN_OUTAGE_NS) {
                    link.offer(reply, 0, HEADER_LENGTH);
                }
            }
            case LeaderServiceEncoder.TEMPLATE_ID -> replyNs = clock.getNanoTime();
            default -> {
                return delegate.onMessage(link, buffer, offset, length);
            }
        }
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        delegate.onLinkClosed(link, reason);
    }

    private static UnsafeBuffer createMessageBuffer() {
        return new UnsafeBuffer(new byte[HEADER_LENGTH]);
    }

    private @Nullable String findCause(long nowNs) {
        if (nowNs - replyNs < REPLY_VALIDITY_NS) {
            return SERVED_ELSEWHERE;
        }
        boolean reachesRemoteNode = links.values().stream().anyMatch(link -> link.isOpen() && isRemote(link.getPeer()));
        return hasRemoteGateway && !reachesRemoteNode ? UNREACHABLE : null;
    }

    /** A gateway that was added after this process started may be at this site, if that has a name. */
    private boolean isRemote(NodeId node) {
        boolean isUnknown = node.kind() == NodeId.Kind.GATEWAY && node.index() >= configuredGatewayCount;
        return isUnknown ? sites.findName(localId) == null : !sites.areAtSameSite(localId, node);
    }
}
