/**
 * The ordered stream of sequence records, and the journal that makes it durable while no leader commits it. Depends on
 * the platform, the protocol and {@code gateway.buffer}.
 */
package io.holdfast.gateway.journal;
