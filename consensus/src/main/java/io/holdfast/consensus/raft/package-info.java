/**
 * The Raft protocol: election, replication, failure detection and the recovery gate. {@link
 * io.holdfast.consensus.raft.RaftLog} is the entry point. The protocol classes do no I/O and take time as {@code nowNs}:
 * they change the log through storage and send through wire, which own the disk and the links.
 */
package io.holdfast.consensus.raft;
