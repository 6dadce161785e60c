/**
 * Owns the state machine's life cycle: applying entries, taking snapshots, and serving and installing them. Depends on
 * storage and wire, and knows nothing about elections.
 */
package io.holdfast.consensus.snapshot;
