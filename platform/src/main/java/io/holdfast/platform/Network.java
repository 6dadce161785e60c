package io.holdfast.platform;

import java.net.InetSocketAddress;
import java.util.function.Function;

/** Non-blocking TCP with TCP_NODELAY. Handlers run on the event loop, never inside a call to these interfaces. */
public interface Network {
    /** Binds {@code address} and passes each accepted connection to {@code acceptor}, which returns its handler. */
    ListeningSocket listen(InetSocketAddress address, Function<Connection, ConnectionHandler> acceptor);

    /** Starts to connect. Success gives {@code onConnected}; failure gives {@code onReadable} and a read of -1. */
    Connection connect(InetSocketAddress address, ConnectionHandler handler);
}
