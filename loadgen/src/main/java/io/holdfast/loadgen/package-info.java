/** Runs the simulated brokers on real threads and sockets. Depends on its subpackages, and on no node's code. */
package io.holdfast.loadgen;
