package io.holdfast.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.protocol.sbe.BusinessRejectEncoder;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.PendingNoticeEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ResponseBlocksTest {
    private static final long START_NS = 1_800_000_000_000_000_000L;

    private final RandomGenerator random = new SplittableRandom(1);
    private final ResponseBlockWriter writer = new ResponseBlockWriter();

    @Test
    void rebuildsEveryMessageByteForByte() {
        List<ByteBuffer> sentMessages = new ArrayList<>();
        List<ByteBuffer> rebuiltMessages = new ArrayList<>();
        for (int index = 0; index < 20_000; index++) {
            DirectBuffer message = random.nextInt(4) == 0
                    ? encodeNotice(index)
                    : encodeReject(index, drawClOrdId(index), drawAttributes());
            while (!writer.tryAddMessage(message)) {
                rebuiltMessages.addAll(takeMessages());
            }
            sentMessages.add(copyBytes(message));
        }
        rebuiltMessages.addAll(takeMessages());

        assertThat(rebuiltMessages).isEqualTo(sentMessages);
    }

    @Test
    void storesARejectInLessThanHalfOfItsLength() {
        int sentLength = 0;
        for (int index = 0; index < 20; index++) {
            DirectBuffer reject = encodeReject(index, "ORDER-" + (1_000_000 + index), "");
            assertThat(writer.tryAddMessage(reject)).isTrue();
            sentLength += reject.capacity();
        }

        assertThat(writer.getBodyLength()).isLessThan(sentLength / 2);
    }

    @Test
    void leavesASingleMessageAsItIsAlsoAtTheLimitsOfItsFields() {
        DirectBuffer reject = encodeReject(1, "C".repeat(40), "A".repeat(Messages.MAX_ATTRIBUTES_LENGTH));

        assertThat(writer.tryAddMessage(reject)).isTrue();
        assertThat(writer.tryAddMessage(reject)).isFalse();
        assertThat(copyBytes(getBody())).isEqualTo(copyBytes(reject));
    }

    @Test
    void endsABlockAtTheMaximumCount() {
        DirectBuffer reject = encodeReject(1, "A", "");
        for (int count = 0; count < ResponseBlocks.MAX_MESSAGE_COUNT; count++) {
            assertThat(writer.tryAddMessage(reject)).isTrue();
        }

        assertThat(writer.tryAddMessage(reject)).isFalse();
        assertThat(takeMessages()).hasSize(ResponseBlocks.MAX_MESSAGE_COUNT).containsOnly(copyBytes(reject));
    }

    @Test
    void reportsATruncatedBlock() {
        writer.tryAddMessage(encodeReject(1, "A", ""));
        writer.tryAddMessage(encodeReject(2, "B", ""));

        assertThatThrownBy(
                        () -> ResponseBlocks.splitMessages(new UnsafeBuffer(getBody(), 0, writer.getBodyLength() - 1)))
                .hasMessage("message 1 of a ResponseBlock is malformed");
    }

    @Test
    void readsNothingOutsideACorruptBlock() {
        for (int index = 0; index < 10; index++) {
            writer.tryAddMessage(index % 2 == 0 ? encodeNotice(index) : encodeReject(index, "A", "PARTY"));
        }
        ResponseBlockReader reader = new ResponseBlockReader();
        int malformedCount = 0;
        for (int count = 0; count < 20_000; count++) {
            byte[] bytes = copyBytes(getBody()).array();
            bytes[random.nextInt(ResponseBlocks.MESSAGES_OFFSET, bytes.length)] = (byte) random.nextInt();
            reader.wrapBody(new UnsafeBuffer(bytes), 0, bytes.length);
            malformedCount += reader.readMessage(9) == null ? 1 : 0;
        }

        assertThat(malformedCount).isBetween(1, 19_999);
    }

    private DirectBuffer getBody() {
        return new UnsafeBuffer(writer.getBody(), 0, writer.getBodyLength());
    }

    private List<ByteBuffer> takeMessages() {
        DirectBuffer body = getBody();
        assertThat(ResponseBlocks.countMessages(body, 0, body.capacity())).isEqualTo(writer.getMessageCount());
        assertThat(writer.getMessageCount() == 1 || body.capacity() <= ResponseBlocks.MAX_LENGTH)
                .isTrue();
        List<DirectBuffer> messages = ResponseBlocks.splitMessages(body);
        writer.clearBlock();
        return messages.stream().map(ResponseBlocksTest::copyBytes).toList();
    }

    private String drawClOrdId(int index) {
        return switch (random.nextInt(3)) {
            case 0 -> new UUID(random.nextLong(), random.nextLong()).toString();
            case 1 -> "Z".repeat(random.nextInt(Messages.MAX_CL_ORD_ID_LENGTH + 1));
            default -> "ORDER-" + index;
        };
    }

    private String drawAttributes() {
        return random.nextInt(8) == 0 ? "P\0".repeat(random.nextInt(Messages.MAX_ATTRIBUTES_LENGTH / 2 + 1)) : "";
    }

    private DirectBuffer encodeReject(int seqNum, String clOrdId, String attributes) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
        int length = new BusinessRejectEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .refSeqNum(seqNum)
                .transactTimeNs(START_NS)
                .reason(BusinessRejectReason.OVERLOADED)
                .receipt(Receipt.packReceipt(START_NS + seqNum * 1_000_000L, 3))
                .side((byte) ('1' + random.nextInt(2)))
                .price(random.nextLong(9_900, 10_100) * 1_000_000)
                .quantity(random.nextInt(1, 10_000))
                .refMsgType("D")
                .refId(clOrdId)
                .attributes(attributes)
                .origClOrdId("")
                .symbol("US03783310" + random.nextInt(10, 100))
                .limit();
        return new UnsafeBuffer(buffer, 0, length);
    }

    private DirectBuffer encodeNotice(int seqNum) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
        int length = new PendingNoticeEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .seqNum(seqNum)
                .orderId(random.nextLong())
                .clOrdId(drawClOrdId(seqNum))
                .origClOrdId(drawClOrdId(seqNum - 1))
                .symbol("SYM")
                .account(random.nextBoolean() ? "" : "ACCOUNT")
                .attributes(drawAttributes())
                .limit();
        return new UnsafeBuffer(buffer, 0, length);
    }

    private static ByteBuffer copyBytes(DirectBuffer buffer) {
        byte[] bytes = new byte[buffer.capacity()];
        buffer.getBytes(0, bytes);
        return ByteBuffer.wrap(bytes);
    }
}
