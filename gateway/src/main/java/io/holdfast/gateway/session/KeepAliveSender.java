package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.gateway.broker.OutputQueue;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a broker's inbound timer from expiring while a Heartbeat is held, because neither a majority nor the journal has made
 * its MsgSeqNum durable. It resends the last message, which takes no number, and which the broker's engine drops as a duplicate.
 * An engine that sends a TestRequest meanwhile may ignore duplicates, so it gets a SequenceReset to the number that it expects.
 */
final class KeepAliveSender {
    /** Exceeds a Heartbeat's wait in an outage with a healthy disk. Stock engines disconnect after 1.4 further intervals. */
    private static final long MAX_HEARTBEAT_DELAY_NS = 750_000_000L;

    /** After this long the broker's timer may expire, so that it leaves a gateway which has lost both its disk and its links. */
    private static final long MAX_HOLD_NS = 6_000_000_000L;

    /** Half a second of the session's timer. Unlike the clock, that does not count a pause of the process. */
    private static final int MIN_STALLED_POLL_COUNT = 10;

    private final OutputQueue queue;
    private final MessageEncoder encoder;
    private final DeliveryTracker delivery;
    private final FixMessage message;
    private final LogonGrant grant;
    private final long intervalNs;
    private long nextRepeatNs = Long.MIN_VALUE;
    private int heldPollCount;

    /** A TestRequest has arrived since the last output, so the broker has read that and asked for any gap. */
    private boolean isBrokerIdle;

    /** The last ResendRequest had an end, so one for the next chunk may follow. */
    private boolean mayRequestNextChunk;

    /** {@code message} is scratch space. */
    KeepAliveSender(
            OutputQueue queue,
            MessageEncoder encoder,
            DeliveryTracker delivery,
            FixMessage message,
            AcceptedLogon logon) {
        grant = logon.grant();
        this.queue = queue;
        this.encoder = encoder;
        this.delivery = delivery;
        this.message = message;
        intervalNs = TimeUnit.SECONDS.toNanos(logon.request().heartbeatSeconds());
    }

    void onBrokerMessage(FixMessage input, long nowNs) {
        if (input.getMsgType() == MsgTypes.RESEND_REQUEST) {
            isBrokerIdle = false;
            mayRequestNextChunk = input.getLong(Tags.END_SEQ_NO) != 0;
        } else if (input.getMsgType() == MsgTypes.TEST_REQUEST && queue.getHeldNs(nowNs) >= intervalNs) {
            isBrokerIdle = true;
            nextRepeatNs = Long.MIN_VALUE;
        }
    }

    /** Returns true if it has queued a message. No resend may be in progress. */
    boolean repeatMessageIfDue(long nowNs) {
        long delayNs = queue.getHeldNs(nowNs) - intervalNs;
        isBrokerIdle &= delayNs >= 0;
        heldPollCount = delayNs >= 0 ? heldPollCount + 1 : 0;
        if (nowNs < nextRepeatNs
                || delayNs < MAX_HEARTBEAT_DELAY_NS
                || delayNs > MAX_HOLD_NS
                || !queue.parseLastMessage(message)
                || message.getMsgType() == MsgTypes.LOGOUT) {
            return false;
        }
        nextRepeatNs = nowNs + intervalNs;
        if (heldPollCount < MIN_STALLED_POLL_COUNT || mayBrokerHaveGap(message)) {
            encoder.writeDuplicate(queue.getResentMessages(), message);
        } else {
            // The messages that a reset has renumbered follow the reply as a resend.
            long lastSeqNum =
                    Math.max(message.getLong(Tags.MSG_SEQ_NUM), grant.replySeqNum() + grant.renumberedCount());
            encoder.writeSequenceReset(queue.getResentMessages(), lastSeqNum);
        }
        return true;
    }

    /** A SequenceReset would make the broker skip its gap. Some engines notice that only at the message after the Logon. */
    private boolean mayBrokerHaveGap(FixMessage lastMessage) {
        return !isBrokerIdle
                || mayRequestNextChunk
                || delivery.hasGap()
                || (lastMessage.getMsgType() == MsgTypes.LOGON && lastMessage.getLong(Tags.MSG_SEQ_NUM) > 1);
    }
}
