/** Owns a learner's market data service, which wires the builder and both ports to event loops. Depends on the packages below it. */
package io.holdfast.marketdata;
