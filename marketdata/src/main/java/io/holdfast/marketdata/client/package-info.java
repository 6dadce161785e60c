/** Owns the subscriber of the order-by-order feed that Holdfast's own tools use. Depends on {@code wire}. */
package io.holdfast.marketdata.client;
