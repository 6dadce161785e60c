/** The resolver and its tables, which tell which order a request names, by ClOrdID or by the OrderID of a pending notice. */
package io.holdfast.engine.matching.clordid;
