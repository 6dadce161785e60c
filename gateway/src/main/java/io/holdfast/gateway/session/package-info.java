/**
 * The logged-on FIX sessions of a gateway: the order's path from socket to cluster client and back, outbound numbering,
 * resends and the responses given without a majority. Depends on every gateway package except {@code gateway.logon}.
 */
package io.holdfast.gateway.session;
