package io.holdfast.consensus.raft;

import static io.holdfast.consensus.raft.SimulatedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.sbe.AppendAcceptedEncoder;
import io.holdfast.consensus.sbe.AppendDecoder;
import io.holdfast.consensus.sbe.AppendRejectedEncoder;
import io.holdfast.consensus.sbe.MessageHeaderDecoder;
import io.holdfast.consensus.sbe.MessageHeaderEncoder;
import io.holdfast.platform.NodeId;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The test replaces one follower, and scripts its replies to the leader. */
class ReplicationStreamTest {
    private final SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
    private final int leader = cluster.findLeader();
    private final int follower = cluster.findFollower(1);
    private final RaftLog log = cluster.getLog(leader);
    private final DiscardingLink link = new DiscardingLink(NodeId.ofMatcher(follower));
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[256]);
    private int streamId;
    private long previousIndex;

    /** A follower acknowledges each index once, so entries that it already has would never reopen the window. */
    @Test
    void continuesAfterAnAcknowledgementBeyondItsCursor() {
        cluster.waitUntil("the log exceeds the window", () -> log.getLastIndex() > log.getSnapshotIndex() + 50);
        cluster.setLoadIntervalNs(0);
        cluster.getNode(follower).kill();
        cluster.runFor(20 * MS);
        link.messageObserver = this::recordAppend;
        cluster.getNode(leader).execute(() -> log.onLinkOpened(link));
        cluster.runFor(20 * MS);

        AppendRejectedEncoder rejected =
                new AppendRejectedEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
        sendToLeader(
                rejected.term(log.getTerm()).hintIndex(0).streamId(streamId).limit());
        assertThat(previousIndex).isLessThan(log.getLastIndex() - 1);
        AppendAcceptedEncoder accepted =
                new AppendAcceptedEncoder().wrapAndApplyHeader(message, 0, new MessageHeaderEncoder());
        sendToLeader(accepted.term(log.getTerm())
                .durableIndex(log.getLastIndex() - 1)
                .streamId(streamId)
                .limit());

        assertThat(previousIndex).isEqualTo(log.getLastIndex());
    }

    private void sendToLeader(int length) {
        cluster.getNode(leader).execute(() -> log.onMessage(link, message, 0, length));
        cluster.runFor(100 * MS);
    }

    private void recordAppend(DirectBuffer buffer, int offset) {
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(buffer, offset);
        if (header.templateId() == AppendDecoder.TEMPLATE_ID) {
            AppendDecoder append = new AppendDecoder().wrapAndApplyHeader(buffer, offset, header);
            streamId = append.streamId();
            previousIndex = append.previousIndex();
        }
    }
}
