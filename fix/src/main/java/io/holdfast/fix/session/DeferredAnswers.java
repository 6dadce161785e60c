package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixWriter;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/** Keeps session messages unnumbered and in order while the broker may have a gap, so that other messages can precede them. */
final class DeferredAnswers {
    private static final int MAX_QUEUED_BYTES = 64 * 1024;
    private static final int OVERHEAD_BYTES = 256;

    private final SessionHost host;
    private final ArrayDeque<Answer> answers = new ArrayDeque<>(0);
    private int queuedBytes;

    private record Answer(int msgType, Consumer<FixWriter> bodyWriter) {}

    DeferredAnswers(SessionHost host) {
        this.host = host;
    }

    boolean isEmpty() {
        return answers.isEmpty();
    }

    boolean isFull() {
        return queuedBytes >= MAX_QUEUED_BYTES;
    }

    /** {@code copiedBytes} is the length of the input that {@code bodyWriter} retains. */
    void sendOrDefer(int msgType, int copiedBytes, Consumer<FixWriter> bodyWriter) {
        answers.add(new Answer(msgType, bodyWriter));
        queuedBytes += OVERHEAD_BYTES + copiedBytes;
        sendAllIfDue();
    }

    void sendAllIfDue() {
        if (!isEmpty() && !host.mayBrokerHaveGap()) {
            sendAll();
        }
    }

    void sendAll() {
        while (!answers.isEmpty()) {
            Answer answer = answers.remove();
            answer.bodyWriter().accept(host.beginMessage(answer.msgType()));
            host.sendMessage();
        }
        queuedBytes = 0;
    }
}
