package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.gateway.broker.BrokerSocket;
import io.holdfast.gateway.broker.SocketListener;
import java.util.function.Predicate;

/**
 * Reads on from a broker that was disconnected while it was behind. Its engine still works through the socket's buffers, and only its
 * Reject tells that it has discarded a message there for its SendingTime. Nothing else of that input has an effect.
 */
final class LateRejectReader implements SocketListener {
    /** More than the Heartbeats of the 120 s after which stock engines discard a message. */
    private static final int MAX_MESSAGE_COUNT = 256;

    private final BrokerSocket socket;
    private final Predicate<FixMessage> tryScheduleRepeat;
    private int messageCount;

    LateRejectReader(BrokerSocket socket, Predicate<FixMessage> tryScheduleRepeat) {
        this.socket = socket;
        this.tryScheduleRepeat = tryScheduleRepeat;
    }

    /** Half-closes the connection. Must not be called from a listener of the socket. */
    void startReading() {
        socket.endOutput();
        socket.setListener(this);
        socket.processInput();
    }

    /** Idempotent. */
    void closeSocket() {
        socket.close();
    }

    @Override
    public boolean canAcceptMessage() {
        return true;
    }

    @Override
    public void onMessage(FixMessage message, int offset, int length) {
        // A broker that sends a request must notice the disconnection, so that it resends the request.
        if (tryScheduleRepeat.test(message)
                || !MsgTypes.isSessionMessage(message.getMsgType())
                || ++messageCount == MAX_MESSAGE_COUNT) {
            closeSocket();
        }
    }

    @Override
    public void onGarbledInput(boolean oversized) {
        closeSocket();
    }

    @Override
    public void onInputSuspended() {}

    @Override
    public void onWritable() {}

    @Override
    public void onClosedByBroker() {
        closeSocket();
    }
}
