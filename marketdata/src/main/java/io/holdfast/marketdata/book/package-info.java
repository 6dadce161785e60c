/** Owns the price levels that follow from the order-by-order messages. Depends on {@code wire}. */
package io.holdfast.marketdata.book;
