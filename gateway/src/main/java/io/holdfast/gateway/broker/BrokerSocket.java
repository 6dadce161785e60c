package io.holdfast.gateway.broker;

import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import org.agrona.DirectBuffer;

/** Reads one broker connection and hands whole messages to its listener. Input stays unconsumed under back pressure. */
public final class BrokerSocket implements ConnectionHandler {
    private static final int MIN_READ_LENGTH = 1024;

    /** Bounds one connection's share of an event loop iteration. */
    private static final int MAX_READ_LENGTH = 32 * 1024;

    private static final int SEND_BUFFER_SIZE = 256 * 1024;

    private final Connection connection;
    private final FixMessage message;
    private final ByteQueue input = new ByteQueue(MIN_READ_LENGTH);
    private SocketListener listener;
    private int readLength = MIN_READ_LENGTH;
    private boolean suspended;
    private boolean closed;

    /** Creates the socket. {@code message} is scratch space that all sockets of an event loop share. */
    public BrokerSocket(Connection connection, FixMessage message, SocketListener listener) {
        this.connection = connection;
        this.message = message;
        this.listener = listener;
        connection.setSendBufferSize(SEND_BUFFER_SIZE);
    }

    public void setListener(SocketListener listener) {
        this.listener = listener;
    }

    public String getRemoteHost() {
        return connection.getRemoteHost();
    }

    public boolean isInputSuspended() {
        return suspended;
    }

    @Override
    public void onReadable() {
        if (closed || suspended) {
            return;
        }
        int offset = input.reserve(readLength);
        int byteCount = connection.read(input.getBuffer(), offset, readLength);
        if (byteCount < 0) {
            listener.onClosedByBroker();
            return;
        }
        if (byteCount == readLength) {
            readLength = Math.min(readLength * 4, MAX_READ_LENGTH);
        }
        input.commit(byteCount);
        processInput();
    }

    @Override
    public void onWritable() {
        listener.onWritable();
    }

    /** Hands buffered messages to the listener for as long as it accepts them. */
    public void processInput() {
        boolean progressed = true;
        while (progressed && !closed && !input.isEmpty()) {
            if (!listener.canAcceptMessage()) {
                setSuspended(true);
                return;
            }
            progressed = processFrame();
        }
        setSuspended(false);
    }

    /** Returns the byte count accepted, or -1 if the connection has failed or is closed. */
    int write(DirectBuffer buffer, int offset, int length) {
        return closed ? -1 : connection.write(buffer, offset, length);
    }

    public void close() {
        closed = true;
        suspended = false;
        connection.close();
    }

    private boolean processFrame() {
        int offset = input.getHeadOffset();
        int result = FixFramer.findFrame(input.getBuffer(), offset, offset + input.getSize());
        if (result == 0) {
            return false;
        }
        input.consume(result == FixFramer.OVERSIZED ? 1 : Math.abs(result));
        if (result > 0 && message.parse(input.getBuffer(), offset, result)) {
            listener.onMessage(message, offset, result);
        } else {
            listener.onGarbledInput(result == FixFramer.OVERSIZED);
        }
        return true;
    }

    private void setSuspended(boolean value) {
        if (suspended != value && !closed) {
            suspended = value;
            connection.setReadEnabled(!value);
        }
        if (suspended) {
            listener.onInputSuspended();
        }
    }
}
