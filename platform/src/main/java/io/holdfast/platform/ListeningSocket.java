package io.holdfast.platform;

/** An address that {@link Network#listen} has bound. */
public interface ListeningSocket {
    /** Refuses connection attempts from the loop's next iteration on. Accepted connections stay open. */
    void close();
}
