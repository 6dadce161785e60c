/**
 * Makes a held request outlive its gateway: sends a copy to every other node, and keeps the copies of other gateways.
 * Depends on the {@code cancel} module, {@code gateway.buffer}, {@code gateway.cluster} and {@code gateway.journal}.
 */
package io.holdfast.gateway.cancel;
