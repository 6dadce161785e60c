package io.holdfast.gateway.broker;

import io.holdfast.fix.codec.FixMessage;

/** The current user of a {@link BrokerSocket}: first its pending Logon, then its session. */
public interface SocketListener {
    /** Returns false to leave input unconsumed until {@link BrokerSocket#processInput} is called. */
    boolean canAcceptMessage();

    /** Handles {@code message}, parsed from the {@code length} bytes at {@code offset} of its buffer. */
    void onMessage(FixMessage message, int offset, int length);

    /** Bytes that are no valid message have been skipped. */
    void onGarbledInput(boolean oversized);

    /** Reads have stopped because {@link #canAcceptMessage} returned false with input waiting. */
    void onInputSuspended();

    void onWritable();

    void onClosedByBroker();
}
