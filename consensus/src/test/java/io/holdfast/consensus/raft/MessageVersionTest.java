package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.sbe.AppendEncoder;
import io.holdfast.consensus.sbe.EntryHeaderEncoder;
import io.holdfast.consensus.sbe.MessageHeaderEncoder;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.logging.Logging;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** In a rolling upgrade, a member receives the messages of the next release. */
class MessageVersionTest {
    private static final int NEXT_VERSION = MessageHeaderEncoder.SCHEMA_VERSION + 1;
    private static final int NEW_FIELD_LENGTH = 12;
    private static final int UNKNOWN_TEMPLATE_ID = 999;

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[256]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final DiscardingLink link = new DiscardingLink(NodeId.ofMatcher(1));
    private final AppendEncoder append = new AppendEncoder().wrapAndApplyHeader(message, 0, header);
    private final RaftLog log;

    MessageVersionTest() {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(1, 3);
        cluster.setLoadIntervalNs(0);
        cluster.runFor(20 * SimulatedCluster.MS);
        log = cluster.getLog(0);
        log.onLinkOpened(link);
    }

    @Test
    void storesEntriesThatFollowUnknownFields() {
        long lastIndex = log.getLastIndex();
        long term = log.getTerm() + 1;
        append.term(term).previousIndex(lastIndex).previousTerm(log.getCommitTerm());
        header.version(NEXT_VERSION).blockLength(AppendEncoder.BLOCK_LENGTH + NEW_FIELD_LENGTH);
        message.setMemory(append.limit(), NEW_FIELD_LENGTH, (byte) -1);
        int entryOffset = append.limit() + NEW_FIELD_LENGTH;
        new EntryHeaderEncoder().wrap(message, entryOffset).index(lastIndex + 1).term(term);

        receiveMessage(entryOffset + EntryHeaderEncoder.ENCODED_LENGTH);

        assertThat(log.getLastIndex()).isEqualTo(lastIndex + 1);
    }

    @Test
    void skipsUnknownMessageOnlyOfLaterVersion() {
        header.templateId(UNKNOWN_TEMPLATE_ID).version(NEXT_VERSION);
        receiveMessage(append.limit());
        assertThat(link.closeCount).isZero();

        header.version(MessageHeaderEncoder.SCHEMA_VERSION);
        receiveMessage(append.limit());
        assertThat(link.closeCount).isOne();
    }

    @Test
    void refusesVersionOne() {
        header.version(1);

        receiveMessage(append.term(1).limit());

        assertThat(link.closeCount).isOne();
    }

    private void receiveMessage(int length) {
        assertThat(Logging.callMuted(() -> log.onMessage(link, message, 0, length)))
                .isTrue();
    }
}
