package io.holdfast.gateway.session;

import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.SubscribeEncoder;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One session's report stream. The matchers store every report, so pausing the stream is all the buffering needed. */
final class ReportSubscription {
    private final UnsafeBuffer buffer =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + SubscribeEncoder.BLOCK_LENGTH]);
    private final SubscribeEncoder encoder = new SubscribeEncoder();
    private final SessionContext context;
    private @Nullable Link source;

    ReportSubscription(SessionContext context, int sessionId, int sessionEpoch) {
        this.context = context;
        encoder.wrapAndApplyHeader(buffer, 0, context.headerEncoder)
                .sessionId(sessionId)
                .sessionEpoch(sessionEpoch);
    }

    boolean isOpen() {
        return source != null;
    }

    /** Asks the leader, if there is one, for the reports from {@code nextReportIndex}. */
    void openAt(long nextReportIndex) {
        Link leaderLink = context.client.getLeaderLink();
        if (leaderLink != null && send(leaderLink, nextReportIndex)) {
            source = leaderLink;
        }
    }

    void close() {
        if (source != null) {
            send(source, 0);
            source = null;
        }
    }

    private boolean send(Link link, long nextReportIndex) {
        encoder.nextReportIndex(nextReportIndex);
        return link.offer(buffer, 0, buffer.capacity());
    }
}
