/**
 * Owns the replicated list of closed days, and the format of their archive files. May depend on engine.memory,
 * engine.session, engine.store, engine.version, platform and protocol.
 */
package io.holdfast.engine.archive;
