package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.sbe.AppendAcceptedEncoder;
import io.holdfast.consensus.sbe.AppendEncoder;
import io.holdfast.consensus.sbe.AppendRejectedEncoder;
import io.holdfast.consensus.sbe.ChunkEncoder;
import io.holdfast.consensus.sbe.ChunkRequestEncoder;
import io.holdfast.consensus.sbe.HandoverEncoder;
import io.holdfast.consensus.sbe.MessageHeaderEncoder;
import io.holdfast.consensus.sbe.RepairRequestEncoder;
import io.holdfast.consensus.sbe.RepairResponseEncoder;
import io.holdfast.consensus.sbe.SnapshotOfferEncoder;
import io.holdfast.consensus.sbe.SnapshotRefusalEncoder;
import io.holdfast.consensus.sbe.SnapshotRequestEncoder;
import io.holdfast.consensus.sbe.StatusEncoder;
import io.holdfast.consensus.sbe.VoteGrantedEncoder;
import io.holdfast.consensus.sbe.VoteRequestEncoder;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.logging.Logging;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Feeds a replica damaged copies of every message type. It may close the link, but must not throw. */
class MessageFuzzTest {
    private static final int[] BLOCK_LENGTHS = {
        StatusEncoder.BLOCK_LENGTH, AppendEncoder.BLOCK_LENGTH, AppendAcceptedEncoder.BLOCK_LENGTH,
        AppendRejectedEncoder.BLOCK_LENGTH, VoteRequestEncoder.BLOCK_LENGTH, VoteGrantedEncoder.BLOCK_LENGTH,
        HandoverEncoder.BLOCK_LENGTH, SnapshotRequestEncoder.BLOCK_LENGTH, SnapshotOfferEncoder.BLOCK_LENGTH,
        SnapshotRefusalEncoder.BLOCK_LENGTH, ChunkRequestEncoder.BLOCK_LENGTH, ChunkEncoder.BLOCK_LENGTH,
        RepairRequestEncoder.BLOCK_LENGTH, RepairResponseEncoder.BLOCK_LENGTH
    };
    private static final int[] TEMPLATE_IDS = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 15, 16};

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void toleratesMalformedMessages(long seed) {
        SimulatedCluster cluster = SimulatedCluster.startLoaded(seed, 3);
        int target = cluster.findFollower((int) seed % 2);
        RaftLog log = cluster.getLog(target);
        DiscardingLink link = new DiscardingLink(NodeId.ofMatcher((target + 1) % 3));

        int closeCount = Logging.callMuted(() -> sendMessages(log, link, new SplittableRandom(seed)));

        assertThat(closeCount).isBetween(1000, 19_000);
    }

    /** Returns how many times {@code log} closed the link. */
    private static int sendMessages(RaftLog log, DiscardingLink link, RandomGenerator random) {
        log.onLinkOpened(link);
        for (int i = 0; i < 20_000; i++) {
            UnsafeBuffer message = createMessage(random, log.getTerm(), log.getLastIndex());
            int closeCount = link.closeCount;
            log.onMessage(link, message, 0, message.capacity());
            if (link.closeCount > closeCount) {
                log.onLinkOpened(link);
            }
        }
        return link.closeCount;
    }

    private static UnsafeBuffer createMessage(RandomGenerator random, long term, long lastIndex) {
        int typeIndex = random.nextInt(BLOCK_LENGTHS.length);
        int blockLength = BLOCK_LENGTHS[typeIndex];
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
        long[] values = {0, 1, -1, term, term, lastIndex, lastIndex + 1, Long.MIN_VALUE, random.nextInt(1000)};
        for (int offset = 0; offset < buffer.capacity(); offset += Long.BYTES) {
            buffer.putLong(offset, values[random.nextInt(values.length)]);
        }
        new MessageHeaderEncoder()
                .wrap(buffer, 0)
                .blockLength(blockLength)
                .templateId(TEMPLATE_IDS[typeIndex])
                .schemaId(MessageHeaderEncoder.SCHEMA_ID)
                .version(MessageHeaderEncoder.SCHEMA_VERSION);
        int length = random.nextBoolean() ? MessageHeaderEncoder.ENCODED_LENGTH + blockLength : random.nextInt(256);
        if (random.nextInt(4) == 0) {
            buffer.putByte(random.nextInt(64), (byte) random.nextInt());
        }
        return new UnsafeBuffer(Arrays.copyOf(buffer.byteArray(), length));
    }
}
