package io.holdfast.gateway;

import io.holdfast.platform.Clock;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.sbe.LostGatewayEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Watches the links to other gateways, and names the lost ones to the matchers, which may have been down at that time. */
final class PeerLossReporter implements LinkHandler {
    private static final long REPORT_INTERVAL_NS = 50_000_000L;

    private final LinkHandler delegate;
    private final Clock clock;
    private final long timeoutNs;
    private final Map<NodeId, Long> closeTimesNs = new LinkedHashMap<>();
    private final Map<NodeId, Link> matcherLinks = new LinkedHashMap<>();
    private final LostGatewayEncoder report =
            new LostGatewayEncoder().wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder());
    private long reportNs;

    PeerLossReporter(LinkHandler delegate, Clock clock, Duration timeout) {
        this.delegate = delegate;
        this.clock = clock;
        timeoutNs = timeout.toNanos();
        reportNs = clock.getNanoTime();
    }

    /** Counts the silence of {@code peer} from now until its first link. */
    void expectPeer(NodeId peer) {
        closeTimesNs.put(peer, clock.getNanoTime());
    }

    void onMatcherLinkOpened(Link link) {
        matcherLinks.put(link.getPeer(), link);
    }

    void sendDueReports(long nowNs) {
        if (closeTimesNs.isEmpty() || nowNs - reportNs < REPORT_INTERVAL_NS) {
            return;
        }
        reportNs = nowNs;
        closeTimesNs.forEach((peer, closeNs) -> {
            if (nowNs - closeNs >= timeoutNs) {
                report.gatewayIndex(peer.index()).silenceNs(nowNs - closeNs);
                matcherLinks.values().forEach(link -> link.offer(report.buffer(), 0, report.limit()));
            }
        });
    }

    @Override
    public void onLinkOpened(Link link) {
        closeTimesNs.remove(link.getPeer());
        delegate.onLinkOpened(link);
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        return delegate.onMessage(link, buffer, offset, length);
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        closeTimesNs.put(link.getPeer(), clock.getNanoTime());
        delegate.onLinkClosed(link, reason);
    }
}
