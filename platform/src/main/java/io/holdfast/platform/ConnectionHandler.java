package io.holdfast.platform;

/** Receives the events of one {@link Connection}. */
public interface ConnectionHandler {
    /** Called once for an outbound connection. */
    default void onConnected() {}

    void onReadable();

    void onWritable();
}
