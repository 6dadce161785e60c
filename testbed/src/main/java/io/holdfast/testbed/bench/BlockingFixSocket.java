package io.holdfast.testbed.bench;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.Secret;
import io.holdfast.control.CommandException;
import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import org.agrona.CloseHelper;
import org.agrona.concurrent.UnsafeBuffer;

/** One FIX connection, numbered from 1. Messages collect in a buffer, which is written before the next read. */
final class BlockingFixSocket implements AutoCloseable {
    private static final int BUFFER_LENGTH = 256 * 1024;
    private static final int READ_TIMEOUT_MS = 60_000;

    private final NodeId gateway;
    private final SessionHeader header;
    private final Socket socket;
    private final FixWriter writer = new FixWriter();
    private final FixMessage message = new FixMessage();
    private final UnsafeBuffer output = new UnsafeBuffer(new byte[BUFFER_LENGTH]);
    private final UnsafeBuffer input = new UnsafeBuffer(new byte[BUFFER_LENGTH]);
    private int outputLength;
    private int inputOffset;
    private int inputLimit;
    private long nextSeqNum = 1;

    BlockingFixSocket(ClusterConfig config, SocketFactory factory, NodeId gateway, SessionHeader header) {
        this.gateway = gateway;
        this.header = header;
        InetSocketAddress address = config.gateways().get(gateway.index()).getFixAddress();
        try {
            socket = factory.createSocket(address.getAddress(), address.getPort());
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(READ_TIMEOUT_MS);
        } catch (IOException e) {
            throw new CommandException("cannot connect to " + gateway + ": " + e);
        }
    }

    static long getEpochNs() {
        return TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis());
    }

    FixWriter beginMessage(int msgType) {
        writer.begin(output, outputLength, header, msgType, nextSeqNum++, getEpochNs());
        return writer;
    }

    /** Resets the sequence numbers. */
    void sendLogon(int heartbeatSeconds, String username, Secret password) {
        beginMessage(MsgTypes.LOGON).putLong(Tags.ENCRYPT_METHOD, 0);
        writer.putLong(Tags.HEART_BT_INT, heartbeatSeconds);
        writer.putFlag(Tags.RESET_SEQ_NUM_FLAG, true);
        writer.putText(Tags.USERNAME, username);
        writer.putText(Tags.PASSWORD, password.text());
        finishMessage();
    }

    void finishMessage() {
        outputLength += writer.finish();
    }

    /** The message is valid until the next call. */
    FixMessage readMessage() {
        int frameLength;
        while ((frameLength = FixFramer.findFrame(input, inputOffset, inputLimit)) == 0) {
            exchangeBytes();
        }
        if (frameLength < 0 || !message.parse(input, inputOffset, frameLength)) {
            throw new CommandException(gateway + " sent a malformed message");
        }
        inputOffset += frameLength;
        return message;
    }

    @Override
    public void close() {
        CloseHelper.quietClose(socket);
    }

    private void exchangeBytes() {
        inputLimit -= inputOffset;
        System.arraycopy(input.byteArray(), inputOffset, input.byteArray(), 0, inputLimit);
        inputOffset = 0;
        try {
            socket.getOutputStream().write(output.byteArray(), 0, outputLength);
            outputLength = 0;
            int readCount = socket.getInputStream().read(input.byteArray(), inputLimit, BUFFER_LENGTH - inputLimit);
            if (readCount < 0) {
                throw new CommandException(gateway + " closed the connection");
            }
            inputLimit += readCount;
        } catch (IOException e) {
            throw new CommandException("the connection to " + gateway + " failed: " + e);
        }
    }
}
