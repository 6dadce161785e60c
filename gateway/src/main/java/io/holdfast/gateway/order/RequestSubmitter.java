package io.holdfast.gateway.order;

import org.agrona.DirectBuffer;

/** Takes a request from a {@link RequestQueue} on its way to the cluster. */
public interface RequestSubmitter {
    /** Returns the request's number. */
    long submit(DirectBuffer buffer, int offset, int length);
}
