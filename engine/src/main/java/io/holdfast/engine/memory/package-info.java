/**
 * Owns the memory that holds all replicated state, and its copy-on-write capture for snapshots. May depend on
 * platform only.
 */
package io.holdfast.engine.memory;
