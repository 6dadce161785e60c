package io.holdfast.matcher.channel;

import io.holdfast.platform.Environment;
import io.holdfast.platform.ring.MessageQueue;
import io.holdfast.platform.ring.MessageRing;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Carries the gateways' validated commands and statuses from the I/O loop to the consensus loop. */
public final class CommandChannel {
    private static final int COMMAND_TYPE = 1;

    // These two start with the gateway's clientId.
    private static final int STATUS_TYPE = 2;
    private static final int LINK_CLOSED_TYPE = 3;

    /** Runs on the consensus loop. It takes every message at once, so no status waits behind commands. */
    public interface Handler {
        void onCommand(DirectBuffer buffer, int offset, int length);

        void onGatewayStatus(int clientId, DirectBuffer buffer, int offset);

        void onLinkClosed(int clientId);
    }

    private final UnsafeBuffer header = new UnsafeBuffer(new byte[Integer.BYTES]);
    private final MessageRing ring;
    private final long maxPendingBytes;
    private final AtomicLong releasedBytes = new AtomicLong();
    private long sentBytes;

    /** {@code maxPendingBytes} bounds the commands that the consensus loop has neither proposed nor dropped. */
    public CommandChannel(Environment ioLoop, Environment consensusLoop, int ringBytes, long maxPendingBytes) {
        this.maxPendingBytes = maxPendingBytes;
        ring = new MessageRing(ioLoop, consensusLoop, ringBytes);
    }

    public boolean hasCapacity() {
        return sentBytes - releasedBytes.get() < maxPendingBytes;
    }

    public void sendCommand(DirectBuffer buffer, int offset, int length) {
        sentBytes += MessageQueue.PREFIX_LENGTH + length;
        ring.writeMessage(COMMAND_TYPE, MessageRing.NO_BYTES, buffer, offset, length);
    }

    public void sendGatewayStatus(int clientId, DirectBuffer buffer, int offset, int length) {
        header.putInt(0, clientId);
        ring.writeMessage(STATUS_TYPE, header, buffer, offset, length);
    }

    public void sendLinkClosed(int clientId) {
        header.putInt(0, clientId);
        ring.writeMessage(LINK_CLOSED_TYPE, header, MessageRing.NO_BYTES, 0, 0);
    }

    /** The I/O loop calls it in every iteration. */
    public void flush() {
        ring.flush();
    }

    public MessageRing.Reader createReader(Handler handler) {
        return ring.createReader((type, buffer, offset, length) -> {
            if (type == COMMAND_TYPE) {
                handler.onCommand(buffer, offset, length);
            } else if (type == STATUS_TYPE) {
                handler.onGatewayStatus(buffer.getInt(offset), buffer, offset + Integer.BYTES);
            } else {
                handler.onLinkClosed(buffer.getInt(offset));
            }
        });
    }

    /** The consensus loop has proposed or dropped commands of {@code byteCount} bytes, with their length prefixes. */
    public void releaseBytes(int byteCount) {
        releasedBytes.setRelease(releasedBytes.getPlain() + byteCount);
    }
}
