/**
 * Order matching: books, orders, the day's ClOrdIDs and the reports that they produce. {@link
 * io.holdfast.engine.matching.MatchingEngine} is the entry point. It is deterministic, does no I/O, and depends only on
 * the protocol and on {@code engine.memory}, which holds all of its state.
 */
package io.holdfast.engine.matching;
