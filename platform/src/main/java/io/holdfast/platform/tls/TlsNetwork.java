package io.holdfast.platform.tls;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.DetachedConnection;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ListeningSocket;
import io.holdfast.platform.Network;
import io.holdfast.platform.RefusalLog;
import io.holdfast.platform.Worker;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * TLS over an environment's network. A connection is handed out before its handshake: until that ends, reads and
 * writes return 0, so the caller's own logon timeout bounds it. A failed handshake gives a read of -1. A client
 * accepts any certificate that the context trusts, whatever its host name.
 */
public final class TlsNetwork implements Network {
    private final Network network;
    private final Clock clock;
    private final SSLContext sslContext;
    private final boolean requiresClientCertificate;
    private final Worker handshakeWorker;
    private final Worker notificationWorker;
    private final RefusalLog refusalLog;
    private final List<Runnable> deferredCallbacks = new ArrayList<>();
    private final Worker.Task notificationTask = new CallbackTask(() -> {}, this::runDeferredCallbacks);
    private final TlsBuffers.Pool bufferPool = new TlsBuffers.Pool();
    private int pendingHandshakeStepCount;

    public TlsNetwork(Environment environment, SSLContext sslContext, boolean requiresClientCertificate) {
        this.network = environment.getNetwork();
        this.clock = environment.getClock();
        this.sslContext = sslContext;
        this.requiresClientCertificate = requiresClientCertificate;
        this.handshakeWorker = environment.createWorker("tls-handshake");
        this.notificationWorker = environment.createWorker("tls-notification");
        this.refusalLog = new RefusalLog(environment.getClock());
    }

    /** Returns TLS without client certificates, or the environment's own network if {@code sslContext} is null. */
    public static Network selectNetwork(Environment environment, @Nullable SSLContext sslContext) {
        return sslContext == null ? environment.getNetwork() : new TlsNetwork(environment, sslContext, false);
    }

    @Override
    public ListeningSocket listen(InetSocketAddress address, Function<Connection, ConnectionHandler> acceptor) {
        return network.listen(address, socket -> {
            TlsConnection connection = createConnection(false);
            connection.setSocket(socket);
            connection.setHandler(acceptor.apply(connection));
            return connection;
        });
    }

    @Override
    public Connection connect(InetSocketAddress address, ConnectionHandler handler) {
        TlsConnection connection = createConnection(true);
        connection.setHandler(handler);
        connection.setSocket(network.connect(address, connection));
        return connection;
    }

    /** Creates the connection that continues another loop's {@code socket} and {@code codec}. */
    TlsConnection adoptSocket(DetachedConnection socket, TlsCodec codec) {
        codec.setBufferPool(bufferPool);
        TlsConnection connection = new TlsConnection(this, codec);
        socket.attachTo(network, attachedSocket -> {
            connection.setSocket(attachedSocket);
            return connection;
        });
        return connection;
    }

    /** Runs {@code step} off the loop and then {@code completion} on it. Returns false if too many steps wait. */
    boolean submitHandshakeStep(Runnable step, Runnable completion) {
        if (pendingHandshakeStepCount == Worker.MAX_PENDING_TASKS) {
            return false;
        }
        pendingHandshakeStepCount++;
        handshakeWorker.submit(new CallbackTask(step, () -> {
            pendingHandshakeStepCount--;
            completion.run();
        }));
        return true;
    }

    /**
     * Runs {@code callback} in a later iteration, for decrypted input that no socket event will announce. It has its
     * own worker, so that it does not wait behind a burst of handshakes.
     */
    void deferCallback(Runnable callback) {
        if (deferredCallbacks.isEmpty()) {
            notificationWorker.submit(notificationTask);
        }
        deferredCallbacks.add(callback);
    }

    long getNanoTime() {
        return clock.getNanoTime();
    }

    void logFailure(String remoteHost, String reason) {
        refusalLog.logRefusal(remoteHost, reason);
    }

    private void runDeferredCallbacks() {
        List<Runnable> callbacks = List.copyOf(deferredCallbacks);
        deferredCallbacks.clear();
        callbacks.forEach(Runnable::run);
    }

    private TlsConnection createConnection(boolean isClient) {
        return new TlsConnection(this, new TlsCodec(sslContext, isClient, requiresClientCertificate, bufferPool));
    }
}
