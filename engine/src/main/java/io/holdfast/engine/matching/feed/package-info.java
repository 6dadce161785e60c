/**
 * Owns the book events from which learners build market data, and the replicated session and count that number its messages.
 * Depends on {@code book}, {@code order} and {@code table}.
 */
package io.holdfast.engine.matching.feed;
