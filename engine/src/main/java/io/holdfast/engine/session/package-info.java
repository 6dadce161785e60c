/**
 * Owns the replicated state of FIX sessions: definitions, report streams and the numbering of
 * docs/sequence-numbers.md. May depend on engine.memory, engine.store and protocol.
 */
package io.holdfast.engine.session;
