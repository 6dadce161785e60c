/**
 * Broker connections from accept until their Logon is committed: authentication, limits and the hand-over to {@code
 * gateway.session}. Depends on that package, {@code gateway.broker} and {@code gateway.cluster}.
 */
package io.holdfast.gateway.logon;
