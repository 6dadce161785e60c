package io.holdfast.gateway.session;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.cluster.Recipient;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SubscribeEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One session's report stream. The matchers store every report, so pausing the stream is all the buffering needed. A
 * new leader sends new reports unasked, so a failover waits only for the sessions that have missed one.
 */
final class ReportSubscription {
    private static final int NO_LEADER = -1;

    private final UnsafeBuffer buffer =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + SubscribeEncoder.BLOCK_LENGTH]);
    private final SubscribeEncoder encoder = new SubscribeEncoder();
    private final Recipient recipient;

    private boolean open;
    private int informedLeaderNumber = NO_LEADER;

    ReportSubscription(ClusterClient client, int sessionId, int sessionEpoch) {
        recipient = client.getRecipient();
        encoder.wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sessionId(sessionId)
                .sessionEpoch(sessionEpoch);
    }

    boolean isOpen() {
        return open;
    }

    void openAt(long nextReportIndex) {
        open = true;
        informedLeaderNumber = NO_LEADER;
        informLeader(nextReportIndex);
    }

    void close() {
        open = false;
        informedLeaderNumber = NO_LEADER;
        informLeader(0);
    }

    /** Tells the current leader where the stream stands, unless it has been told. */
    void informLeader(long nextReportIndex) {
        Link leaderLink = recipient.getLink();
        if (leaderLink != null && informedLeaderNumber != recipient.getNumber()) {
            encoder.nextReportIndex(open ? nextReportIndex : 0);
            if (leaderLink.offer(buffer, 0, buffer.capacity())) {
                informedLeaderNumber = recipient.getNumber();
            }
        }
    }
}
