package io.holdfast.platform;

import java.util.function.Function;

/** An open connection that belongs to no event loop. */
public interface DetachedConnection {
    /**
     * Continues the byte stream on the loop of {@code network}, which must make this call. The network must be of the same
     * kind as the one that opened the connection. {@code acceptor} returns the handler, from inside this call.
     */
    void attachTo(Network network, Function<Connection, ConnectionHandler> acceptor);
}
