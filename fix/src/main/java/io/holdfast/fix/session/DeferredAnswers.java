package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Keeps session messages unnumbered and in order while the broker may have a gap, so that other messages can precede them. */
final class DeferredAnswers {
    private static final int MAX_QUEUED_BYTES = 1024 * 1024;

    /** Bounds the answers for which the gateway's buffer budget has no room. */
    private static final int MAX_UNRESERVED_BYTES = 64 * 1024;

    private static final int OVERHEAD_BYTES = 256;

    private final SessionHost host;
    private final ArrayDeque<Answer> answers = new ArrayDeque<>(0);
    private int queuedBytes;
    private int reservedBytes;

    private record Answer(int msgType, int byteCount, Consumer<FixWriter> bodyWriter) {}

    DeferredAnswers(SessionHost host) {
        this.host = host;
    }

    boolean isEmpty() {
        return answers.isEmpty();
    }

    boolean isFull() {
        return queuedBytes >= MAX_QUEUED_BYTES || queuedBytes - reservedBytes >= MAX_UNRESERVED_BYTES;
    }

    /** {@code copiedBytes} is the length of the input that {@code bodyWriter} retains. */
    void sendOrDefer(int msgType, int copiedBytes, Consumer<FixWriter> bodyWriter) {
        int byteCount = OVERHEAD_BYTES + copiedBytes;
        answers.add(new Answer(msgType, byteCount, bodyWriter));
        queuedBytes += byteCount;
        sendAllIfDue();
        if (!isEmpty() && host.tryReserveBytes(byteCount)) {
            reservedBytes += byteCount;
        }
    }

    void sendAllIfDue() {
        if (!isEmpty() && !host.mayBrokerHaveGap()) {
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

    private void sendAnswer(Answer answer) {
        queuedBytes -= answer.byteCount();
        if (reservedBytes > queuedBytes) {
            host.releaseBytes(reservedBytes - queuedBytes);
            reservedBytes = queuedBytes;
        }
        answer.bodyWriter().accept(host.beginMessage(answer.msgType()));
        host.sendMessage();
    }
}
