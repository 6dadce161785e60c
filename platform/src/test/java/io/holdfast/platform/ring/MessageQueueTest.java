package io.holdfast.platform.ring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class MessageQueueTest {
    @Test
    void agreesWithArrayDequeWhileItGrowsAndCompacts() {
        Random random = new Random(1);
        MessageQueue queue = new MessageQueue();
        Queue<byte[]> expected = new ArrayDeque<>();
        for (int step = 0; step < 20_000 || !expected.isEmpty(); step++) {
            if (expected.isEmpty() || random.nextInt(10) < (step < 20_000 && step / 2000 % 2 == 0 ? 7 : 3)) {
                byte[] message = new byte[random.nextInt(1 << random.nextInt(12))];
                random.nextBytes(message);
                queue.appendMessage(new UnsafeBuffer(message), 0, message.length);
                expected.add(message);
            } else {
                byte[] message = new byte[queue.getFirstLength()];
                queue.getBuffer().getBytes(queue.getFirstOffset(), message);
                queue.removeFirst();
                assertThat(message).isEqualTo(expected.remove());
            }
            assertThat(queue.isEmpty()).isEqualTo(expected.isEmpty());
        }
    }
}
