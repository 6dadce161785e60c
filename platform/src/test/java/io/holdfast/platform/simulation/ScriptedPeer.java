package io.holdfast.platform.simulation;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One end of a connection, which sends the bytes that a test gives it and records all that it receives. */
public final class ScriptedPeer implements ConnectionHandler {
    private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
    private final ByteArrayOutputStream input = new ByteArrayOutputStream();
    private final UnsafeBuffer chunk = new UnsafeBuffer(new byte[4096]);
    private Connection connection;
    private int queuedBytes;
    private int sentBytes;
    private boolean shouldCloseAfterSending;
    private volatile boolean hasReachedEnd;

    /** Starts a node of its own that connects to {@code address}. */
    public static ScriptedPeer connect(Simulator simulator, InetSocketAddress address) {
        ScriptedPeer peer = new ScriptedPeer();
        simulator
                .addNode("peer-" + simulator.getNodes().size(), environment -> {
                    peer.attachConnection(environment.getNetwork().connect(address, peer));
                    return _ -> 0;
                })
                .start();
        return peer;
    }

    /** Returns this peer, so that the method can serve as an acceptor. */
    public ScriptedPeer attachConnection(Connection newConnection) {
        connection = newConnection;
        onWritable();
        return this;
    }

    public void sendBytes(byte[] bytes) {
        output.putBytes(queuedBytes, bytes);
        queuedBytes += bytes.length;
        onWritable();
    }

    public void sendBytesAndClose(byte[] bytes) {
        shouldCloseAfterSending = true;
        sendBytes(bytes);
    }

    public byte[] getReceivedBytes() {
        return input.toByteArray();
    }

    public int getReceivedByteCount() {
        return input.size();
    }

    /** Returns true after a read of -1. */
    public boolean hasReachedEnd() {
        return hasReachedEnd;
    }

    @Override
    public void onReadable() {
        int byteCount = connection.read(chunk, 0, chunk.capacity());
        if (byteCount < 0) {
            connection.close();
            hasReachedEnd = true;
        } else {
            input.write(chunk.byteArray(), 0, byteCount);
        }
    }

    @Override
    public void onWritable() {
        if (connection != null && sentBytes < queuedBytes) {
            sentBytes += Math.max(0, connection.write(output, sentBytes, queuedBytes - sentBytes));
            if (shouldCloseAfterSending && sentBytes == queuedBytes) {
                connection.close();
            }
        }
    }
}
