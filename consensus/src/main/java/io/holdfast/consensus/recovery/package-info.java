/** The recovery gate: when a restarted replica may vote and acknowledge. It sees {@code raft} only through two interfaces. */
package io.holdfast.consensus.recovery;
