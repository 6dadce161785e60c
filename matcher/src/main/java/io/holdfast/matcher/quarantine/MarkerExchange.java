package io.holdfast.matcher.quarantine;

import io.holdfast.matcher.replica.MessageChecker;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.QuarantineReport;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.QuarantineStateDecoder;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Passes the markers on, on the loop of the log. They precede every later vote, entry and snapshot on a link, so a replica knows
 * each marker of a peer before it follows that peer or is elected by it.
 */
public final class MarkerExchange {
    private final MessageChecker checker = new MessageChecker().allowMessage(QuarantineStateDecoder.class);
    private final List<Link> links = new ArrayList<>();
    private final Environment logLoop;
    private volatile List<FailedRequest> markers;
    private volatile long appliedIndex;
    private volatile long[] peerAppliedIndexes;

    MarkerExchange(Environment logLoop, int matcherCount, List<FailedRequest> markers) {
        this.logLoop = logLoop;
        this.markers = markers;
        peerAppliedIndexes = new long[matcherCount];
    }

    /** Returns a handler of links between replicas that passes all but this class's messages to {@code handler}. */
    public LinkHandler observeLinks(LinkHandler handler) {
        return new LinkHandler() {
            @Override
            public void onLinkOpened(Link link) {
                links.add(link);
                if (!markers.isEmpty()) {
                    sendReport(link, /* blockedIndex= */ 0);
                }
                handler.onLinkOpened(link);
            }

            @Override
            public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
                if (!isReport(buffer, offset, length)) {
                    return handler.onMessage(link, buffer, offset, length);
                }
                checker.checkMessage(buffer, offset, length);
                onReport(link, QuarantineReport.decodeMessage(buffer, offset));
                return true;
            }

            @Override
            public void onLinkClosed(Link link, String reason) {
                links.remove(link);
                handler.onLinkClosed(link, reason);
            }
        };
    }

    /** The list only grows. Any loop may call it, like the following methods. */
    List<FailedRequest> getMarkers() {
        return markers;
    }

    /** Adds a marker that an operator has decided. */
    void publishMarker(FailedRequest marker) {
        if (addMarkers(List.of(marker))) {
            queryPeers(/* blockedIndex= */ 0);
        }
    }

    void setAppliedIndex(long index) {
        appliedIndex = index;
    }

    /** Sends the markers, and unless {@code blockedIndex} is 0 asks the peers how far they have applied the log. */
    void queryPeers(long blockedIndex) {
        logLoop.execute(() -> broadcastReport(blockedIndex));
    }

    /** Returns the matchers that have applied {@code index}. A later {@link #getMarkers} includes all of theirs. */
    int getPassedSet(long index) {
        long[] indexes = peerAppliedIndexes;
        int passedSet = 0;
        for (int member = 0; member < indexes.length; member++) {
            passedSet |= indexes[member] >= index ? Membership.toSet(member) : 0;
        }
        return passedSet;
    }

    static List<FailedRequest> mergeMarkers(List<FailedRequest> markers, List<FailedRequest> additions) {
        return Stream.concat(
                        markers.stream(),
                        additions.stream().filter(addition -> markers.stream().noneMatch(addition::isSameRequest)))
                .toList();
    }

    private void onReport(Link link, QuarantineReport report) {
        if (link.getPeer().kind() == NodeId.Kind.MATCHER) {
            if (addMarkers(report.listMarkers())) {
                broadcastReport(/* blockedIndex= */ 0);
            }
            long[] indexes = peerAppliedIndexes.clone();
            indexes[link.getPeer().index()] = report.appliedIndex();
            peerAppliedIndexes = indexes;
        }
        if (report.blockedIndex() > 0) {
            sendReport(link, /* blockedIndex= */ 0);
        }
    }

    /** Returns whether any of them is new. */
    private synchronized boolean addMarkers(List<FailedRequest> additions) {
        int knownCount = markers.size();
        markers = mergeMarkers(markers, additions);
        return markers.size() > knownCount;
    }

    private void broadcastReport(long blockedIndex) {
        List.copyOf(links).forEach(link -> sendReport(link, blockedIndex));
    }

    private void sendReport(Link link, long blockedIndex) {
        byte[] message =
                QuarantineReport.ofReplica(appliedIndex, blockedIndex, markers).encodeMessage();
        if (!link.offer(new UnsafeBuffer(message), 0, message.length)) {
            link.close("the send buffer is full");
        }
    }

    private static boolean isReport(DirectBuffer buffer, int offset, int length) {
        return length >= Messages.HEADER_LENGTH
                && Messages.getTemplateId(buffer, offset) == QuarantineStateDecoder.TEMPLATE_ID
                && buffer.getChar(offset + MessageHeaderDecoder.schemaIdEncodingOffset(), ByteOrder.LITTLE_ENDIAN)
                        == MessageHeaderDecoder.SCHEMA_ID;
    }
}
