/** Owns the FIX port: sessions, subscriptions and conflation. Depends on {@code book}, {@code port} and {@code wire}. */
package io.holdfast.marketdata.fix;
