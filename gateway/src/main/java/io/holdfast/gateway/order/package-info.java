/**
 * What a gateway keeps about one session's orders: the queue of unanswered requests and the last reported quantities.
 * Depends on the protocol and {@code gateway.buffer}.
 */
package io.holdfast.gateway.order;
