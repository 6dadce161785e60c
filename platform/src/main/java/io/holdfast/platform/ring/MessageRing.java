package io.holdfast.platform.ring;

import io.holdfast.platform.Environment;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * Carries messages and tasks, in order, from one event loop to another. A write never blocks or fails: what does not fit
 * waits on the producer's side, so each user bounds its own bytes in flight. A long message passes in fragments.
 */
public final class MessageRing {
    /** An absent header or body. */
    public static final DirectBuffer NO_BYTES = new UnsafeBuffer(new byte[0]);

    private static final int FRAGMENT_TYPE = Integer.MAX_VALUE;
    private static final int TASK_TYPE = Integer.MAX_VALUE - 1;

    private final Environment producer;
    private final Environment consumer;
    private final OneToOneRingBuffer ring;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isProducerWaiting = new AtomicBoolean();

    /** The producer's messages that are not yet in the ring, each behind its type. */
    private final MessageQueue overflow = new MessageQueue();

    private int transferredBytes;
    private boolean isWakeUpDue;

    /** {@code capacity} is a power of two. */
    public MessageRing(Environment producer, Environment consumer, int capacity) {
        this.producer = producer;
        this.consumer = consumer;
        ring = new OneToOneRingBuffer(new UnsafeBuffer(BufferUtil.allocateDirectAligned(
                capacity + RingBufferDescriptor.TRAILER_LENGTH, BitUtil.CACHE_LINE_LENGTH)));
    }

    /** Writes all of {@code header} and then the body, as one message. {@code type} is positive. */
    public void writeMessage(int type, DirectBuffer header, DirectBuffer body, int offset, int length) {
        int headerLength = header.capacity();
        int totalLength = headerLength + length;
        int index = overflow.isEmpty() && totalLength <= ring.maxMsgLength() ? ring.tryClaim(type, totalLength) : -1;
        if (index > 0) {
            ring.buffer().putBytes(index, header, 0, headerLength);
            ring.buffer().putBytes(index + headerLength, body, offset, length);
            ring.commit(index);
        } else {
            index = overflow.claimMessage(Integer.BYTES + totalLength);
            overflow.getBuffer().putInt(index, type);
            overflow.getBuffer().putBytes(index + Integer.BYTES, header, 0, headerLength);
            overflow.getBuffer().putBytes(index + Integer.BYTES + headerLength, body, offset, length);
        }
        isWakeUpDue = true;
    }

    /** Runs {@code task} on the consumer, after the earlier messages. It allocates, so it is for rare events. */
    public void writeTask(Runnable task) {
        tasks.add(task);
        writeMessage(TASK_TYPE, NO_BYTES, NO_BYTES, 0, 0);
    }

    /** Makes the next {@link #flush} wake the consumer, for a change that the producer has published beside the ring. */
    public void requestWakeUp() {
        isWakeUpDue = true;
    }

    /** Tells whether a blocked consumer would not yet see all that has been written. */
    public boolean needsFlush() {
        return isWakeUpDue || isFull();
    }

    /** Tells whether messages wait on the producer's side. */
    public boolean isFull() {
        return !overflow.isEmpty();
    }

    /** Wakes the consumer if it has something new. The producer calls it in every iteration. */
    public void flush() {
        if (!overflow.isEmpty()) {
            transferOverflow();
            // The consumer may have emptied the ring before the flag was set, so setting it needs a wake-up too.
            isWakeUpDue |= !overflow.isEmpty() && !isProducerWaiting.getAndSet(true);
        }
        if (isWakeUpDue) {
            isWakeUpDue = false;
            consumer.wakeUp();
        }
    }

    /** Creates the consumer's end. A message's bytes are valid during the call of {@code handler}. */
    public Reader createReader(MessageHandler handler) {
        return new Reader(handler);
    }

    private void transferOverflow() {
        UnsafeBuffer buffer = overflow.getBuffer();
        while (!overflow.isEmpty()) {
            int typeOffset = overflow.getFirstOffset();
            int remainingBytes = overflow.getFirstLength() - Integer.BYTES - transferredBytes;
            int length = Math.min(remainingBytes, ring.maxMsgLength());
            int type = length == remainingBytes ? buffer.getInt(typeOffset) : FRAGMENT_TYPE;
            if (!ring.write(type, buffer, typeOffset + Integer.BYTES + transferredBytes, length)) {
                return;
            }
            isWakeUpDue = true;
            transferredBytes += length;
            if (length == remainingBytes) {
                transferredBytes = 0;
                overflow.removeFirst();
            }
        }
    }

    /** The consumer's end. */
    public final class Reader {
        private final MessageHandler handler;
        private final MessageHandler recordHandler = this::onRecord;
        private final UnsafeBuffer fragments = new UnsafeBuffer(new byte[0]);
        private int fragmentBytes;

        private Reader(MessageHandler handler) {
            this.handler = handler;
        }

        /** Handles all that the ring holds, and returns the count of records. The consumer calls it in every iteration. */
        public int readMessages() {
            // One read stops at the end of the buffer.
            int recordCount = ring.read(recordHandler) + ring.read(recordHandler);
            if (isProducerWaiting.get() && isProducerWaiting.getAndSet(false)) {
                producer.wakeUp();
            }
            return recordCount;
        }

        private void onRecord(int type, MutableDirectBuffer buffer, int offset, int length) {
            if (type == TASK_TYPE) {
                tasks.remove().run();
            } else if (type == FRAGMENT_TYPE) {
                appendFragment(buffer, offset, length);
            } else if (fragmentBytes == 0) {
                handler.onMessage(type, buffer, offset, length);
            } else {
                appendFragment(buffer, offset, length);
                handler.onMessage(type, fragments, 0, fragmentBytes);
                fragmentBytes = 0;
            }
        }

        private void appendFragment(DirectBuffer buffer, int offset, int length) {
            if (fragmentBytes + length > fragments.capacity()) {
                fragments.wrap(Arrays.copyOf(fragments.byteArray(), 2 * (fragmentBytes + length)));
            }
            fragments.putBytes(fragmentBytes, buffer, offset, length);
            fragmentBytes += length;
        }
    }
}
