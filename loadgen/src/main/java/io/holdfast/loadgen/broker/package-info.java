/**
 * Owns the simulated brokers: the initiator side of FIX and the phases of a run. Depends on the FIX codec, and on the
 * workload, history and options packages. It touches the machine only through an Environment.
 */
package io.holdfast.loadgen.broker;
