/**
 * SOFAJRaft behind {@code ReplicatedLog}, for comparison only: it has no recovery gate, no snapshots and no
 * authentication, and binds the loopback interface. It may depend on consensus and platform.
 */
package io.holdfast.benchmarks.jraft;
