/**
 * The instruments and their books: prices, quantities and time priority. It knows nothing of ClOrdIDs, of the state of
 * a session or of outages.
 */
package io.holdfast.engine.matching.book;
