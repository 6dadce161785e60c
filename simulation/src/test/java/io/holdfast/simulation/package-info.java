/**
 * Runs the production matchers and gateways and the load generator's brokers in virtual time, under seeded faults. It
 * may depend on every module but the cli. See docs/simulation.md.
 */
package io.holdfast.simulation;
