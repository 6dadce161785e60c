package io.holdfast.marketdata.port;

import io.holdfast.platform.Clock;
import io.holdfast.platform.Connection;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** A {@link SubscriberSocket} over a connection that accepts a set number of bytes, and never reports that it is writable. */
public final class FakeConnection implements Connection {
    public final SubscriberSocket socket;
    public final StringBuilder writtenText = new StringBuilder();
    public int writableBytes;

    int readResult;
    boolean isOutputEnded;
    boolean isClosed;

    public FakeConnection(Clock clock) {
        socket = new SubscriberSocket(this, clock, 1024);
        socket.setLoggedIn("SUBSCRIBER");
    }

    @Override
    public int read(MutableDirectBuffer buffer, int offset, int length) {
        return readResult;
    }

    @Override
    public int write(DirectBuffer buffer, int offset, int length) {
        int byteCount = Math.min(length, writableBytes);
        writableBytes -= byteCount;
        buffer.getStringWithoutLengthAscii(offset, byteCount, writtenText);
        return byteCount;
    }

    @Override
    public void setReadEnabled(boolean enabled) {}

    @Override
    public void setSendBufferSize(int byteCount) {}

    @Override
    public String getRemoteHost() {
        return "host";
    }

    @Override
    public void sendEndOfStream() {
        isOutputEnded = true;
    }

    @Override
    public void close() {
        isClosed = true;
    }
}
