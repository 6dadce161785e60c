/**
 * What a gateway keeps about one session's orders: the queue of unanswered requests, the rate limits and the last
 * reported quantities. Depends on the protocol, {@code gateway.buffer} and {@code gateway.cluster}.
 */
package io.holdfast.gateway.order;
