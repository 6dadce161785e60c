/** The echo service on any {@code ReplicatedLog}. It may depend on the harness, consensus, platform and the JRaft log. */
package io.holdfast.benchmarks.log;
