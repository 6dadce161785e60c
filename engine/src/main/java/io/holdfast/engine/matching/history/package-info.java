/**
 * Moves the day's finished orders and their ClOrdIDs from the state to the report store, and back when a request names one. See
 * journal/decisions/order-history.md.
 */
package io.holdfast.engine.matching.history;
