/**
 * A broker's socket: framing of its input, and the ordered, back-pressured queue of its output. Depends on the platform,
 * {@code fix} and {@code gateway.buffer}.
 */
package io.holdfast.gateway.broker;
