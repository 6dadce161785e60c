package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps session messages unnumbered and in order while the broker may have a gap, so that other messages can precede them. A request
 * whose Reject does not fit, or outlasts the connection, gets a BusinessMessageReject instead.
 */
final class DeferredAnswers {
    private static final int MAX_QUEUED_BYTES = 2 * 1024 * 1024;

    /** Bounds the answers for which the gateway's buffer budget has no room. */
    private static final int MAX_UNRESERVED_BYTES = 64 * 1024;

    private static final int OVERHEAD_BYTES = 256;

    private final SessionHost host;
    private final ArrayDeque<Answer> answers = new ArrayDeque<>(0);
    private int queuedBytes;
    private int reservedBytes;
    private boolean hasOutputEnded;

    private record Answer(
            int msgType,
            int byteCount,
            Consumer<FixWriter> bodyWriter,
            @Nullable DirectBuffer businessReject) {}

    DeferredAnswers(SessionHost host) {
        this.host = host;
    }

    /**
     * @param rejected null if no BusinessMessageReject may replace the Reject
     * @param copiedBytes the length of the input that {@code bodyWriter} retains
     */
    void sendOrDeferReject(@Nullable FixMessage rejected, int copiedBytes, Consumer<FixWriter> bodyWriter) {
        if (!host.mayBrokerHaveGap() && !hasOutputEnded) {
            sendAll();
            sendMessage(MsgTypes.REJECT, bodyWriter);
            return;
        }
        DirectBuffer businessReject = rejected == null ? null : host.encodeBusinessReject(rejected);
        if (isFull() || hasOutputEnded) {
            sendBusinessReject(businessReject);
        } else {
            deferAnswer(MsgTypes.REJECT, copiedBytes, bodyWriter, businessReject);
        }
    }

    /** The Heartbeat follows the deferred Rejects, unless it does not fit. */
    void sendOrDeferHeartbeat(int copiedBytes, Consumer<FixWriter> bodyWriter) {
        sendAllIfDue();
        if (answers.isEmpty() || isFull()) {
            sendMessage(MsgTypes.HEARTBEAT, bodyWriter);
        } else {
            deferAnswer(MsgTypes.HEARTBEAT, copiedBytes, bodyWriter, /* businessReject= */ null);
        }
    }

    boolean isEmpty() {
        return answers.isEmpty();
    }

    /** The broker reads nothing after the Logout, and a resend would gap-fill a Reject. */
    void onOutputEnded() {
        hasOutputEnded = true;
    }

    void replaceWithBusinessRejects() {
        while (!answers.isEmpty()) {
            Answer answer = answers.remove();
            releaseBytes(answer);
            sendBusinessReject(answer.businessReject());
        }
    }

    void sendAllIfDue() {
        if (!answers.isEmpty() && !host.mayBrokerHaveGap()) {
            sendAll();
        }
    }

    void sendAll() {
        while (!answers.isEmpty()) {
            sendAnswer(answers.remove());
        }
    }

    /** Keeps the Rejects, in their order. */
    void sendHeartbeats() {
        for (int remainingCount = answers.size(); remainingCount > 0; remainingCount--) {
            Answer answer = answers.remove();
            if (answer.msgType() == MsgTypes.HEARTBEAT) {
                sendAnswer(answer);
            } else {
                answers.add(answer);
            }
        }
    }

    private boolean isFull() {
        return queuedBytes >= MAX_QUEUED_BYTES || queuedBytes - reservedBytes >= MAX_UNRESERVED_BYTES;
    }

    private void deferAnswer(
            int msgType, int copiedBytes, Consumer<FixWriter> bodyWriter, @Nullable DirectBuffer businessReject) {
        int byteCount = OVERHEAD_BYTES + copiedBytes + (businessReject == null ? 0 : businessReject.capacity());
        answers.add(new Answer(msgType, byteCount, bodyWriter, businessReject));
        queuedBytes += byteCount;
        if (host.tryReserveSpareBytes(byteCount)) {
            reservedBytes += byteCount;
        }
    }

    private void releaseBytes(Answer answer) {
        queuedBytes -= answer.byteCount();
        if (reservedBytes > queuedBytes) {
            host.releaseBytes(reservedBytes - queuedBytes);
            reservedBytes = queuedBytes;
        }
    }

    private void sendAnswer(Answer answer) {
        releaseBytes(answer);
        sendMessage(answer.msgType(), answer.bodyWriter());
    }

    private void sendMessage(int msgType, Consumer<FixWriter> bodyWriter) {
        bodyWriter.accept(host.beginMessage(msgType));
        host.sendMessage();
    }

    private void sendBusinessReject(@Nullable DirectBuffer businessReject) {
        if (businessReject != null) {
            host.sendBusinessReject(businessReject);
        }
    }
}
