/**
 * Owns the append-only files of reports and local message bodies, and their memory tail. It knows nothing of
 * sessions. May depend on engine.memory, platform and protocol.
 */
package io.holdfast.engine.store;
