package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.gateway.broker.OutputQueue;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a broker's inbound timer from expiring while a Heartbeat is held, because neither a majority nor the journal has made
 * its MsgSeqNum durable. It resends the last message, which takes no number, and which the broker's engine drops as a duplicate.
 */
final class KeepAliveSender {
    /** Exceeds a Heartbeat's wait in an outage with a healthy disk. Stock engines disconnect after 1.4 further intervals. */
    private static final long MAX_HEARTBEAT_DELAY_NS = 750_000_000L;

    /** After this long the broker's timer may expire, so that it leaves a gateway which has lost both its disk and its links. */
    private static final long MAX_HOLD_NS = 6_000_000_000L;

    private final OutputQueue queue;
    private final MessageEncoder encoder;
    private final FixMessage message;
    private final long intervalNs;
    private long nextRepeatNs = Long.MIN_VALUE;

    /** {@code message} is scratch space. */
    KeepAliveSender(OutputQueue queue, MessageEncoder encoder, FixMessage message, int heartbeatSeconds) {
        this.queue = queue;
        this.encoder = encoder;
        this.message = message;
        intervalNs = TimeUnit.SECONDS.toNanos(heartbeatSeconds);
    }

    /** Returns true if it has queued a message. No resend may be in progress. */
    boolean repeatMessageIfDue(long nowNs) {
        long delayNs = queue.getHeldNs(nowNs) - intervalNs;
        if (nowNs < nextRepeatNs
                || delayNs < MAX_HEARTBEAT_DELAY_NS
                || delayNs > MAX_HOLD_NS
                || !queue.parseLastMessage(message)
                || message.getMsgType() == MsgTypes.LOGOUT) {
            return false;
        }
        nextRepeatNs = nowNs + intervalNs;
        encoder.writeDuplicate(queue.getResentMessages(), message);
        return true;
    }
}
