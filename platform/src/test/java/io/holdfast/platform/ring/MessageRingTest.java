package io.holdfast.platform.ring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.platform.ChildLoop;
import io.holdfast.platform.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs on real threads, because the simulator cannot reorder memory accesses. */
@Timeout(120)
class MessageRingTest {
    private static final int MESSAGE_COUNT = 100_000;
    private static final int MAX_IN_FLIGHT_COUNT = 50;
    private static final int MAX_BODY_LENGTH = 300;
    private static final int MESSAGES_PER_THREAD_CHANGE = 500;
    private static final int TASK_INTERVAL = 7;

    private final UnsafeBuffer pattern = new UnsafeBuffer(new byte[2 * MAX_BODY_LENGTH]);
    private final UnsafeBuffer header = new UnsafeBuffer(new byte[Integer.BYTES]);
    private int sentCount;
    private int returnedCount;

    @ParameterizedTest
    @CsvSource({"1024, 0", "1024, 20000", "65536, 0", "65536, 20000"})
    void echoesMessagesAndTasksInOrder(int capacity, long spinNs) {
        new SplittableRandom(1).nextBytes(pattern.byteArray());
        try (EventLoop loop = new EventLoop(new EventLoop.Options(spinNs, 0))) {
            ChildLoop child = loop.createLoop("echo");
            MessageRing requests = new MessageRing(loop, child.environment(), capacity);
            MessageRing replies = new MessageRing(child.environment(), loop, capacity);
            MessageRing.Reader requestReader = requests.createReader((type, buffer, offset, length) ->
                    replies.writeMessage(type, MessageRing.NO_BYTES, buffer, offset, length));
            MessageRing.Reader replyReader = replies.createReader(this::checkReply);
            child.setAgent(_ -> {
                int recordCount = requestReader.readMessages();
                replies.flush();
                return recordCount;
            });

            loop.run(_ -> {
                loop.setThreadShared(returnedCount / MESSAGES_PER_THREAD_CHANGE % 2 == 1);
                int recordCount = replyReader.readMessages();
                while (sentCount < Math.min(MESSAGE_COUNT, returnedCount + MAX_IN_FLIGHT_COUNT)) {
                    sendRequest(sentCount++, requests, replies);
                }
                requests.flush();
                if (returnedCount == MESSAGE_COUNT) {
                    loop.stop();
                }
                return recordCount;
            });
        }

        assertThat(returnedCount).isEqualTo(MESSAGE_COUNT);
    }

    @Test
    void runsABusyChildLoopOnTheSharedThreadUntilSharingEnds() {
        Thread parentThread = Thread.currentThread();
        List<Boolean> sharingHistory = new ArrayList<>(List.of(false));
        try (EventLoop loop = new EventLoop(new EventLoop.Options(20_000, 0))) {
            loop.setThreadShared(true);
            loop.createLoop("busy").setAgent(_ -> {
                boolean isShared = Thread.currentThread().equals(parentThread);
                if (isShared != sharingHistory.getLast()) {
                    sharingHistory.add(isShared);
                    loop.execute(isShared ? () -> loop.setThreadShared(false) : loop::stop);
                }
                return 1;
            });

            loop.run(_ -> 0);
        }

        assertThat(sharingHistory).containsExactly(false, true, false);
    }

    @Test
    void throwsTheFailureOfAChildLoopFromItsParent() {
        try (EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING)) {
            IllegalStateException failure = new IllegalStateException("the child failed");
            loop.createLoop("healthy").setAgent(_ -> 0);
            loop.createLoop("failing").setAgent(_ -> {
                throw failure;
            });

            assertThatThrownBy(() -> loop.run(_ -> 0)).isSameAs(failure);
        }
    }

    private void sendRequest(int sequence, MessageRing requests, MessageRing replies) {
        if (sequence % TASK_INTERVAL == 0) {
            requests.writeTask(
                    () -> replies.writeTask(() -> assertThat(returnedCount++).isEqualTo(sequence)));
        } else {
            header.putInt(0, sequence);
            requests.writeMessage(sequence, header, pattern, sequence % TASK_INTERVAL, sequence % MAX_BODY_LENGTH);
        }
    }

    private void checkReply(int type, DirectBuffer buffer, int offset, int length) {
        int sequence = returnedCount++;
        assertThat(type).isEqualTo(sequence).isEqualTo(buffer.getInt(offset));
        DirectBuffer body = new UnsafeBuffer(buffer, offset + Integer.BYTES, length - Integer.BYTES);
        assertThat(body).isEqualTo(new UnsafeBuffer(pattern, sequence % TASK_INTERVAL, sequence % MAX_BODY_LENGTH));
    }
}
