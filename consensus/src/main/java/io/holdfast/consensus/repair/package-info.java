/**
 * Owns the repair of a replica's log and snapshot from its peers, with or without a leader. Depends on storage, snapshot
 * and wire, and knows nothing about elections. See journal/decisions/log-repair.md.
 */
package io.holdfast.consensus.repair;
