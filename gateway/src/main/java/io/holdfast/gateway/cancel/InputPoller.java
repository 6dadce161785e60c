package io.holdfast.gateway.cancel;

import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.QueryUnansweredInputEncoder;
import io.holdfast.protocol.sbe.UnansweredInputDecoder;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Makes a Logon wait until the gateway of the session's last connection has responded to that connection's requests. A gateway
 * without a leader learns of no handover, and a cancel has no copy before its pending notice.
 */
final class InputPoller {

    private final CopyPoller copyPoller;
    private final Int2ObjectHashMap<Poll> pollsBySession = new Int2ObjectHashMap<>();
    private final QueryUnansweredInputEncoder query = new QueryUnansweredInputEncoder()
            .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder());

    private static final class Poll {
        private final int gatewayIndex;
        private final long logonNs;
        private long copiesSinceNs;
        private long deadlineNs;
        private boolean isDone;

        Poll(int gatewayIndex, long logonNs, long nowNs) {
            this.gatewayIndex = gatewayIndex;
            this.logonNs = logonNs;
            copiesSinceNs = logonNs;
            deadlineNs = nowNs + CopyPoller.REPLY_TIMEOUT_NS;
        }
    }

    InputPoller(CopyPoller copyPoller) {
        this.copyPoller = copyPoller;
    }

    /** Returns true once that gateway is done or unreachable, and the reachable copies that existed then are committed. */
    boolean pollNodes(int sessionId, int gatewayIndex, long logonNs, long nowNs) {
        Poll poll = pollsBySession.get(sessionId);
        if (poll == null || poll.logonNs != logonNs || poll.gatewayIndex != gatewayIndex) {
            poll = new Poll(gatewayIndex, logonNs, nowNs);
            pollsBySession.put(sessionId, poll);
        }
        Link link = copyPoller.findGatewayLink(gatewayIndex);
        boolean awaitsGateway = false;
        if (!poll.isDone && link != null && link.isOpen()) {
            query.queryId(logonNs)
                    .sessionId(sessionId)
                    .mustDisconnect(Messages.toFlag(nowNs - logonNs >= Deadlines.UNANSWERED_INPUT_TIMEOUT_NS));
            link.offer(query.buffer(), 0, query.limit());
            awaitsGateway = nowNs - poll.deadlineNs < 0;
        }
        return copyPoller.pollNodes(gatewayIndex, sessionIds -> sessionIds.get(sessionId), poll.copiesSinceNs, nowNs)
                && !awaitsGateway;
    }

    void onReply(Link link, UnansweredInputDecoder reply, long nowNs) {
        Poll poll = pollsBySession.get(reply.sessionId());
        if (poll != null
                && !poll.isDone
                && poll.logonNs == reply.queryId()
                && poll.gatewayIndex == link.getPeer().index()) {
            poll.isDone = reply.exists() != Flag.TRUE;
            // A query with this time may have preceded the copies.
            poll.copiesSinceNs = nowNs + 1;
            poll.deadlineNs = nowNs + CopyPoller.REPLY_TIMEOUT_NS;
        }
    }
}
