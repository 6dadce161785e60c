package io.holdfast.gateway.session;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.cluster.Recipient;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SubscribeEncoder;
import java.util.BitSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One session's report stream. The matchers store every report, so pausing the stream is all the buffering needed. A
 * new leader sends new reports unasked, so a failover waits only for the sessions that have missed one.
 */
final class ReportSubscription {
    private static final int NO_LEADER = -1;

    /** The replica is selected again at this interval, because it may lag or drop the stream. */
    private static final long REPLICA_INTERVAL_NS = Deadlines.SLOW_ELECTION_NS;

    private final UnsafeBuffer buffer =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + SubscribeEncoder.BLOCK_LENGTH]);
    private final SubscribeEncoder encoder = new SubscribeEncoder();
    private final BitSet triedReplicas = new BitSet();
    private final ClusterClient client;
    private final Recipient recipient;

    private boolean open;
    private boolean wasPaused;
    private int informedLeaderNumber = NO_LEADER;
    private @Nullable Link replicaLink;
    private long replicaIntervalIndex;
    private int replicaIndex;
    private long selectionReportIndex;

    ReportSubscription(ClusterClient client, int sessionId, int sessionEpoch) {
        this.client = client;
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
        wasPaused = true;
        informedLeaderNumber = NO_LEADER;
        informLeader(0);
    }

    /** Tells the current leader where the stream stands, unless it has been told. */
    void informLeader(long nextReportIndex) {
        updateReplicaStream(nextReportIndex);
        Link leaderLink = recipient.getLink();
        if (leaderLink != null
                && informedLeaderNumber != recipient.getNumber()
                && trySubscribe(leaderLink, open ? nextReportIndex : 0)) {
            informedLeaderNumber = recipient.getNumber();
        }
    }

    /** A request that was committed during a pause gets no notice, so in an outage its report must come from any replica. */
    private void updateReplicaStream(long nextReportIndex) {
        long intervalIndex = open && wasPaused ? client.getLeaderlessNs() / REPLICA_INTERVAL_NS : 0;
        if (replicaLink != null
                && intervalIndex != replicaIntervalIndex
                && (!replicaLink.isOpen() || trySubscribe(replicaLink, 0))) {
            replicaLink = null;
            // That replica may have become the leader.
            informedLeaderNumber = NO_LEADER;
        }
        if (replicaLink == null && intervalIndex > 0) {
            Link link = selectReplica(nextReportIndex);
            if (link != null && trySubscribe(link, nextReportIndex)) {
                replicaLink = link;
                replicaIntervalIndex = intervalIndex;
            }
        }
    }

    /** Keeps a replica that has sent reports, and otherwise tries each one once. Other sessions share the client's rotation. */
    private @Nullable Link selectReplica(long nextReportIndex) {
        boolean hasAdvanced = nextReportIndex != selectionReportIndex;
        Link link = client.selectReplica(candidate -> hasAdvanced
                ? candidate.getPeer().index() != replicaIndex
                : triedReplicas.get(candidate.getPeer().index()));
        if (link == null) {
            triedReplicas.clear();
            link = client.selectReplica(_ -> false);
        }
        if (link != null) {
            replicaIndex = link.getPeer().index();
            triedReplicas.set(replicaIndex);
            selectionReportIndex = nextReportIndex;
        }
        return link;
    }

    /** A {@code nextReportIndex} of 0 ends the stream. */
    private boolean trySubscribe(Link link, long nextReportIndex) {
        encoder.nextReportIndex(nextReportIndex);
        return link.offer(buffer, 0, buffer.capacity());
    }
}
