/** Runs a recorded order flow on exchange-core. It depends on no module of the product. */
package io.holdfast.benchmarks.exchangecore;
