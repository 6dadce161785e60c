/** Owns the order-by-order port: logins, replay and snapshots. Depends on {@code builder}, {@code port} and {@code wire}. */
package io.holdfast.marketdata.binary;
