/** Owns the simulated subscribers of both market data feeds, and their record. Depends on {@code broker} and {@code options}. */
package io.holdfast.loadgen.feed;
