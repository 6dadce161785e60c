/**
 * A gateway node: one event loop that terminates FIX sessions and is a client of the matcher cluster. This package only
 * wires its sub-packages together. An order passes {@code broker}, {@code session} and {@code cluster}, in that order.
 */
package io.holdfast.gateway;
