/**
 * The gateway's client of the matcher cluster: links to every matcher, leader following, request numbers and the
 * settling of in-doubt requests. It knows nothing of FIX. Depends on the platform, the protocol, {@code gateway.buffer}
 * and {@code gateway.journal}.
 */
package io.holdfast.gateway.cluster;
