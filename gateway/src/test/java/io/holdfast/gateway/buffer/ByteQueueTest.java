package io.holdfast.gateway.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Random;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ByteQueueTest {
    @Test
    void keepsFramesInOrderWhileItGrowsCompactsAndShrinks() {
        Random random = new Random(1);
        ByteQueue queue = new ByteQueue(16);
        ArrayDeque<byte[]> expectedFrames = new ArrayDeque<>();
        for (int step = 0; step < 20_000; step++) {
            int appendPercent = step / 2_000 % 2 == 0 ? 60 : 30;
            if (random.nextInt(100) < appendPercent) {
                byte[] frame = new byte[random.nextInt(300)];
                random.nextBytes(frame);
                queue.appendFrame(new UnsafeBuffer(frame), 0, frame.length);
                expectedFrames.add(frame);
            } else if (!expectedFrames.isEmpty()) {
                byte[] actual = new byte[queue.getBuffer().getInt(queue.getHeadOffset())];
                queue.getBuffer().getBytes(queue.getHeadOffset() + Integer.BYTES, actual);
                queue.consume(Integer.BYTES + actual.length);
                assertThat(actual).isEqualTo(expectedFrames.remove());
            }
            if (step % 100 == 0) {
                queue.shrink();
            }
        }
        assertThat(queue.isEmpty()).isEqualTo(expectedFrames.isEmpty());
    }

    @Test
    void givesBackCapacityOnlyAfterAQuietPeriod() {
        ByteQueue queue = new ByteQueue(16);
        queue.reserve(1 << 20);
        queue.shrink();
        assertThat(queue.getBuffer().capacity()).isEqualTo(1 << 20);
        queue.shrink();
        assertThat(queue.getBuffer().capacity()).isEqualTo(16);
    }
}
