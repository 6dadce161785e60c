/**
 * Makes a held request outlive its gateway: sends a copy to the matchers and the backup gateway, keeps the copies of
 * another gateway, keeps its own on a full disk, and finds out when a Logon need not wait for them any longer.
 * Depends on the {@code cancel} module, {@code gateway.buffer}, {@code gateway.cluster} and {@code gateway.journal}.
 */
package io.holdfast.gateway.cancel;
