/**
 * Authenticated, framed message links between nodes. Without TLS the handshake authenticates the connection, but later
 * bytes are neither encrypted nor signed. May depend on the platform interfaces and on the {@code tls} package.
 */
package io.holdfast.platform.link;
