package io.holdfast.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.gateway.fixture.SbeMessages;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.NoOperationDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class InFlightRequestsTest {
    private static final int MAX_COUNT = 256;
    private static final int MAX_BATCH_LENGTH = 1024;
    private static final UnsafeBuffer ORDER = SbeMessages.encodeMessage(
            new OrderRequestEncoder(),
            order -> order.sessionId(7)
                    .receipt(Receipt.packReceipt(SimulatedNode.START_EPOCH_NS, 0))
                    .clOrdId("X"));

    private final InFlightRequests requests = new InFlightRequests(MAX_COUNT, MAX_BATCH_LENGTH);
    private final RecordingLink link = new RecordingLink();

    @Test
    void sendsEachRequestOnceInBatchesOfLimitedLength() {
        addOrders(100);

        assertThat(requests.sendBatches(link)).isEqualTo(100);
        assertThat(requests.sendBatches(link)).isZero();
        assertThat(link.numbers).isEqualTo(listRange(1, 100));
    }

    @Test
    void keepsWhatTheLinkRefuses() {
        addOrders(3);
        link.isOpen = false;
        assertThat(requests.sendBatches(link)).isZero();

        link.isOpen = true;
        requests.sendBatches(link);

        assertThat(link.numbers).isEqualTo(listRange(1, 3));
    }

    @Test
    void resendsTheUncommittedRequestsInSlicesAfterARewind() {
        addOrders(210);
        requests.sendBatches(new RecordingLink());
        requests.commitThrough(10);

        requests.rewindTransmission();

        for (int slice = 0; slice < 10; slice++) {
            assertThat(requests.sendBatches(link)).isEqualTo(20);
        }
        assertThat(link.numbers).isEqualTo(listRange(11, 210));
    }

    @Test
    void marksRequestThatWaitedBehindTheSlicesOfAnEarlierRewind() {
        addOrders(100);
        requests.sendBatches(new RecordingLink());
        requests.rewindTransmission();
        addOrders(1);
        requests.sendBatches(new RecordingLink());

        requests.rewindTransmission();
        requests.commitThrough(100);
        requests.sendBatches(link);

        assertThat(SbeMessages.decodeMessages(link.items, OrderRequestDecoder::new))
                .extracting(order -> Receipt.isResubmitted(order.receipt()))
                .containsExactly(true);
    }

    @Test
    void resendsExpiredAndAbandonedRequestsUnderTheirNumbers() {
        addOrders(3);
        requests.sendBatches(new RecordingLink());
        requests.expireRequest(1);
        requests.abandonRequest(2);

        requests.rewindTransmission();
        requests.sendBatches(link);

        assertThat(link.numbers).isEqualTo(listRange(1, 3));
        assertThat(Messages.getTemplateId(link.items.get(1), 0)).isEqualTo(NoOperationDecoder.TEMPLATE_ID);
        assertThat(SbeMessages.decodeMessages(link.items, OrderRequestDecoder::new))
                .extracting(OrderRequestDecoder::refusal)
                .containsExactly(Reason.EXPIRED, Reason.NONE);
    }

    @Test
    void reusesTheSlotsOfCommittedRequests() {
        for (int round = 1; round <= 3; round++) {
            addOrders(MAX_COUNT - 1);
            assertThat(requests.hasCapacity(Integer.MAX_VALUE, 0)).isTrue();
            assertThat(requests.hasCapacity(Integer.MAX_VALUE, 1)).isFalse();
            assertThat(requests.hasCapacity(MAX_BATCH_LENGTH, 0)).isFalse();
            assertThat(requests.getOrderSessionId(requests.getLastNumber())).isEqualTo(7);
            requests.sendBatches(link);
            requests.commitThrough(requests.getLastNumber());
        }

        assertThat(link.numbers).isEqualTo(listRange(1, 3 * (MAX_COUNT - 1)));
    }

    @Test
    void refusesToTouchASlotThatHoldsAnotherRequest() {
        addOrders(MAX_COUNT);
        assertThatThrownBy(() -> addOrders(1)).hasMessageContaining("exceeds the limit");
        requests.commitThrough(5);
        requests.abandonRequest(6);

        assertThatThrownBy(() -> requests.expireRequest(5)).hasMessageContaining("not in flight");
        assertThatThrownBy(() -> requests.expireRequest(6)).hasMessageContaining("no order request");
        assertThatThrownBy(() -> requests.abandonRequest(MAX_COUNT + 1)).hasMessageContaining("not in flight");
        assertThatThrownBy(() -> requests.commitThrough(MAX_COUNT + 1)).hasMessageContaining("not in flight");
    }

    private void addOrders(int count) {
        for (int index = 0; index < count; index++) {
            requests.add(ORDER, 0, ORDER.capacity(), 0);
        }
    }

    private static List<Long> listRange(int first, int last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    private static final class RecordingLink implements Link {
        private final List<Long> numbers = new ArrayList<>();
        private final List<UnsafeBuffer> items = new ArrayList<>();
        private boolean isOpen = true;

        @Override
        public boolean offer(DirectBuffer buffer, int offset, int length) {
            assertThat(length).isLessThanOrEqualTo(MAX_BATCH_LENGTH);
            RequestBatchDecoder batch =
                    new RequestBatchDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
            UnsafeBuffer payload = new UnsafeBuffer();
            batch.wrapRequests(payload);
            List<UnsafeBuffer> batchItems = isOpen ? Messages.splitItems(payload) : List.of();
            items.addAll(batchItems);
            LongStream.range(0, batchItems.size()).forEach(index -> numbers.add(batch.firstRequestNumber() + index));
            return isOpen;
        }

        @Override
        public boolean offer(
                DirectBuffer header,
                int headerOffset,
                int headerLength,
                DirectBuffer body,
                int bodyOffset,
                int bodyLength) {
            UnsafeBuffer message = new UnsafeBuffer(new byte[headerLength + bodyLength]);
            message.putBytes(0, header, headerOffset, headerLength);
            message.putBytes(headerLength, body, bodyOffset, bodyLength);
            return offer(message, 0, message.capacity());
        }

        @Override
        public NodeId getPeer() {
            return NodeId.ofMatcher(0);
        }

        @Override
        public boolean isOpen() {
            return isOpen;
        }

        @Override
        public int getQueuedBytes() {
            return 0;
        }

        @Override
        public void flush() {}

        @Override
        public void close(String reason) {
            isOpen = false;
        }
    }
}
