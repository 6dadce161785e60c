package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.marketdata.port.CloseReason;
import io.holdfast.marketdata.port.SubscriberSocket;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Frames the input of one connection, and passes it to the connection's session once it has one. */
final class FixConnection implements SubscriberSocket.InputHandler {
    /** Decides Logons. */
    interface LogonHandler {
        /** While this is false, a Logon stays in the input buffer. */
        boolean canHandleLogon();

        /** Returns null if it has closed {@code socket}. */
        @Nullable
        SubscriberSession handleLogon(SubscriberSocket socket, FixMessage logon);
    }

    final SubscriberSocket socket;

    private final FixMessage message;
    private final LogonHandler logonHandler;
    private @Nullable SubscriberSession session;

    /** All connections of a loop share {@code message}. */
    FixConnection(SubscriberSocket socket, FixMessage message, LogonHandler logonHandler) {
        this.socket = socket;
        this.message = message;
        this.logonHandler = logonHandler;
    }

    @Override
    public int onInput(DirectBuffer buffer, int length) {
        int offset = 0;
        while (socket.isOpen() && (session != null || logonHandler.canHandleLogon())) {
            int frameLength = FixFramer.findFrame(buffer, offset, length);
            if (frameLength == 0) {
                break;
            }
            if (frameLength == FixFramer.OVERSIZED) {
                if (session != null) {
                    session.onOversizedMessage();
                }
                socket.closeAfterOutput(CloseReason.PROTOCOL_ERROR);
                return length;
            }
            handleFrame(buffer, offset, frameLength);
            offset += Math.abs(frameLength);
        }
        return offset;
    }

    /** A negative {@code length} stands for garbled bytes, which a session ignores. */
    private void handleFrame(DirectBuffer buffer, int offset, int length) {
        boolean isWellFormed = length > 0 && message.parse(buffer, offset, length);
        if (session == null) {
            if (isWellFormed && message.getMsgType() == MsgTypes.LOGON) {
                session = logonHandler.handleLogon(socket, message);
            } else {
                socket.closeNow(CloseReason.PROTOCOL_ERROR);
            }
        } else if (isWellFormed) {
            session.onMessage(message, offset, length);
            byte[] resetLogon = session.getResetLogon();
            if (resetLogon != null) {
                session = null;
                handleFrame(new UnsafeBuffer(resetLogon), 0, resetLogon.length);
            }
        }
    }
}
