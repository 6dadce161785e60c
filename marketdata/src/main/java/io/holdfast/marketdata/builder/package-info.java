/** Owns the visible orders, and turns the engine's book events into numbered messages and snapshots. Depends on {@code wire}. */
package io.holdfast.marketdata.builder;
