/**
 * Owns the snapshot file, which is the image of a state memory, and the removal of files that no snapshot needs. May
 * depend on engine.memory, engine.store and platform.
 */
package io.holdfast.engine.snapshot;
