/** The echo service on a tuned Aeron Cluster. It may depend on the harness and on Aeron, and on no product module. */
package io.holdfast.benchmarks.aeron;
